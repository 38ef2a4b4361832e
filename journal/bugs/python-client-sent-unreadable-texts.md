# The Python client sent texts that the program refuses

- **Found by** a model tester of the clients.
- **How it showed.** It took UTF-16 with no byte order mark, and a text of zero-width characters alone.
- **Cause.** The first is valid UTF-8, with NULs, and Python doesn't call the second white space.
- **Fix.** It refuses a NUL, and a text with nothing but spaces, marks, and control and format characters. It still sends a lone Hangul filler, which the program calls blank.
- **Test.** `test_mistakes_are_named`.
