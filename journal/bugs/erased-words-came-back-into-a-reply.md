# Erased words came back into a reply, and were sent

- **Found by** a model tester of the clients, through a tunnel of 100 ms each way.
- **How it showed.** About one time in ten, a reply that was typed and then erased was back in its box a moment later. What was typed next was added to it, and the source got both.
- **Cause.** An empty box follows the desk's copy, so that it shows another tab's draft. The page that it followed could have been fetched before the erasure had reached the desk.
- **Fix.** The boxes follow only a page that was asked for after the desk had the last key, with no key since. The notes had the same fault.
- **Cost.** Another tab's draft can show one update later.
- **Test.** `test_an_update_that_is_on_its_way_brings_no_erased_words_back`.
