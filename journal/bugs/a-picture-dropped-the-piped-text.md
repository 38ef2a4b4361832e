# A picture dropped the text that was piped in with it

- **Found by** a model tester's record of faults, whose phones piped in every text and attached a picture to some.
- **How it showed.** `source send --picture FILE < tip.txt` said that the message was stored. The desk had the picture and no text.
- **Cause.** A picture needs no text, so standard input was read only if an argument asked for it. Without a picture it is read unasked.
- **Fix.** A pipe or a file is read in both cases, unless it held the passphrase. Only a terminal is not asked.
- **Test.** `test_a_piped_text_goes_with_its_picture`.
