# A roll-back that was undone stopped the network

- **Found by** a model tester of [the fix for a lost epoch](a-lost-epoch-led-the-network-back.md), which had brought it in. No release has it.
- **How it showed.** Too old a backup was put back, and the seats signed one epoch. Then the right one was put back everywhere but on one replica. Every server but the authorities went to the replica's directory, and no document followed.
- **Cause.** Our wrong guess was that of two chains the one that starts later is always live. It is the same pair of directories as after a plain roll-back, with the seats on the other side.
- **Fix.** The directories can't tell, so the seats do. Between chains with the same keys a server moves, in either direction, only when most witnesses are in the other's epoch. An authority or a witness sets documents aside only when most authorities are elsewhere. Both still need a quorum of the keys that they hold.
- **Tests.** `a_roll_back_can_be_undone_though_…` and `so_it_can_though_a_seat_keeps_that`. The tester's case failed before, and passes.
- **Cost.** A server that returns with a lost epoch waits for most witnesses' pongs. If its epoch has the live one's number, it waits for the next.
- **Still open.** A seat that keeps the mistaken epoch stays out, as it did before, since the document that it asks for starts earlier than its own. `and_that_seat_takes_part_again` is the expected failure. An empty data folder brings it back.
