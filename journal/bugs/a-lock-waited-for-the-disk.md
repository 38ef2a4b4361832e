# Lock left the vault open until a long text was on disk

- **Found by** a model tester of the pages, at the default timing.
- **How it showed.** After 55,000 characters and Lock, a new tab showed the open vault for 19 s more, or 80 s after a Send.
- **Cause.** The script locked only after its draft and any waiting Send had been answered, and an answer waits for the disk.
- **Fix.** One request carries the text, any waiting press and the lock. The program takes them, closes the vault, and only then waits. That request may overtake a draft's, so each has its count of edits, and an older one is ignored.
- **Rejected.** Locking first and handing the text in afterwards, which leaves it only in memory until the next unlock.
- **Cost.** None. The keys also leave memory sooner than [they did](a-lock-overtook-the-work-of-a-send.md).
- **Tests.** `test_a_lock_shuts_every_tab_out_before_…` and `test_a_draft_that_a_lock_has_overtaken_replaces_nothing`.
