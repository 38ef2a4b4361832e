# A relay that had restarted never looked for its loops

- **Found by** the simulator, in seed 9200606.
- **How it showed.** A hop dropped two relays' loops and nothing else. Both senders stopped a moment later, and it was never expelled.
- **Cause.** A relay examined only the loops that it had in memory. It derived them again only if it came back in time to mix the batch again.
- **Fix.** When it takes a neighbour's copy of a trail that never returned, it derives its loops from its mix key and its receipt, and follows them.
- **Test.** `a_relays_own_loop_convicts_though_that_relay_stopped_while_it_was_out`, and the seed.
- **Cost.** Building those loops once more for each such copy.
- **Guessed wrongly.** We had called this impossible, since the senders "lost their disks". They had gone back to old ones, which still held the mix key. Only the loss of that key leaves no proof.
