# A picture took a shell loop's input for its text

- **Found by** a model tester of the clients.
- **How it showed.** In `ls | while read f; do … reply 1 --picture $f; done`, the other files' names were sent as the first picture's text, and their pictures were skipped.
- **Cause.** [An earlier fix](a-picture-dropped-the-piped-text.md) read any pipe unasked.
- **Fix.** With a picture, standard input is read only for `-`. So that the earlier bug doesn't return in silence, the command says when it has left a pipe or a file unread.
- **Cost.** A script that pipes a text with a picture must add `-`.
- **Test.** `test_a_picture_takes_a_piped_text_only_when_asked_and_says_so`.
