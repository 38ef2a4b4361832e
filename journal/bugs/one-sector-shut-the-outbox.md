# One sector shut the outbox

- **Found by** a model tester of that fix.
- **How it showed.** With the outbox's eighth sector overwritten, a locked phone's tip waited for an unlock.
- **Cause.** [Sealing the states](the-outbox-proved-a-tip.md) had put both copies of their key there.
- **Fix.** Off the screen the second page has the key too, and a save ends with two readable states. That copy is erased before any new key is written.
- **Cost.** Three more small writes for each time on screen.
- **Test.** `a_saved_tip_outlasts_the_loss_of_any_sector_of_the_states`.
