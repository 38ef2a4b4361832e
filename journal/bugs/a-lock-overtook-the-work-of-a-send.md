# A lock during the newsroom's work dropped a Send

- **Found by** a model tester of the clients, who set out to break [the earlier fix](a-lock-dropped-a-pressed-send.md).
- **How it showed.** A source pressed Send, and Lock a third of a second later. The tip stayed a draft, and the lock screen said nothing. It happened to 2 presses of 4.
- **Cause.** The earlier fix covered only a form that the script was still holding. One that the program already had was doing the newsroom's work, for about a second, and then found the vault locked.
- **Fix.** The page's lock signs every browser out at once, and closes the vault when the press in hand is through. That covers a lock from another tab too.
- **Rejected.** Having the script post the form again before it locks. The first answer could have shown the conversation meanwhile, and another tab's lock would still have won.
- **Cost.** The vault's keys stay in memory until that work is done and the tip is on disk. No page can reach them, and a wipe doesn't wait.
- **Test.** `test_a_lock_during_the_newsrooms_work_drops_no_tip`.
