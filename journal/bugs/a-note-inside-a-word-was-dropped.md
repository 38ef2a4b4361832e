# A note was dropped if it was part of a word in the new one

**Found by** a model tester of the clients.

**How it showed.** A colleague's note "verified" gave way to "unverified" with no `--replace`, and so did "paid 100" to "paid 1000". Joining two threads dropped such a note for good.

**Cause.** Three places took a substring for the whole text.

**Fix.** They share one test: no word or number may run on at either end. Whole lines would be simpler, but would refuse "hers, and his".

**Cost.** In a script with no spaces, carrying on a colleague's line now needs a mark or a space between, or `--replace`.

**Tests.** `notes_replace_your_own_but_not_a_colleagues` and `joining_threads_keeps_a_note_that_is_only_part_of_a_word_in_the_other`.
