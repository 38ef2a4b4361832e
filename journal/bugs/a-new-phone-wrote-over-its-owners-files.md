# A new phone wrote over its owner's files

- **Found by** a model tester of the clients.
- **How it showed.** `source init` in a folder with a file named `diary`, `recent` or `outbox` exited 0 and wrote over it.
- **Cause.** It looked only for `genesis` and `vault`.
- **Fix.** It refuses a folder that has any name which a phone uses. An `init` that fails removes them all, so a second try works.
- **Cost.** None.
- **Test.** `test_a_new_phone_writes_over_no_file_that_has_the_name_of_one_of_its_own`.
