# A server that kept a lost epoch leads the network back to it

- **Found by** a model tester of the roll-back rules, on real programs. 0.5.0 has it too.
- **How it shows.** Every server is put back five epochs, but for a relay, a replica and a witness, which are off. They return after the seats have signed a new epoch 5. Within five seconds every server but the authorities holds the lost epoch 9, and no tip gets through. With a lost `rekey`, one witness is enough, and the authorities stop too.
- **Cause.** There are two. `Roster::outlives` knows only of a lost charter or key, so a higher epoch wins though it starts earlier. And it needs a quorum of the lost directory's keys, while a certificate has just a quorum's signatures. One of those is usually the replaced key's.
- **First attempt.** A later directory with no higher epoch outlived the other too, on the same quorum. A holder also stayed with a later directory that was behind in no more seats' keys than there can be liars. Both of the tester's cases then passed.
- **How that failed.** Our wrong guess was that of two chains the one that starts later is live. Another model tester broke it twice in twenty minutes.
  1. Too old a backup was put back, the seats signed one epoch, and then the right backup was put back everywhere but on one replica. Every follower went to the mistaken epoch, and the network stayed down.
  2. A lone seat lost its disk, and a petition made it sign a new epoch 1 while the relays were off. They then all deleted the true directories for one with no cascade. Emptying the seat again, which used to bring the chain back from the relays, no longer did.
- **Second attempt.** A server changed chains, in either direction, only when most witnesses were in the other's epoch. That cured the first. We didn't run it on the second, but there the witness is on the wrong chain, so it would agree.
- **Why it was undone.** The outage can be mended by hand, and the attempt could destroy the last copies of the true directories after one lost disk. Its code is [`change-of-chain.patch`](../losing-designs/change-of-chain.patch). Left to try: set directories aside and never delete them, and let none without cascades displace one that has some.
- **Still open.** The expected failures are `servers_that_return_with_a_lost_higher_epoch_…` and `servers_that_return_with_a_seats_lost_keys_…`. `a_network_that_was_led_back_goes_on_…` tests the way out. Any later fix must keep `a_roll_back_can_be_undone_…` and `an_emptied_seat_that_signs_…`.
- **Later.** [A renewal of the charter](../the-recovery-charter.md) now settles it, and those tests pass with one.
- **Cost.** None, since nothing has changed.
