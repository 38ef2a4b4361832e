# When a phone sends, and when it tries again

**The problem.** The figure that matters most is the slowest 1% of waits, from a slot to its answer. A batch closes at
the end of its round, so a packet's wait is mostly decided by the phone: when in the round it sends, and how long it
waits on a cascade that has gone quiet. The same code has to run one real phone and a lab's 100,000.

## One machine for many phones

Phones in one process share what is public (time, directories, keys, checked signatures, batch verdicts), and keep 12
bytes each. They don't share which entries are closed or which mailboxes are down. Sharing those would save the lab
work and flatter its figures, since a real phone has to find out for itself.

## Timers

| Choice | Why |
| --- | --- |
| Slots fall between 20% and 80% of a round | The longest healthy wait is 0.8 rounds plus the trip, with room for clock error and for walking past closed entries |
| Try elsewhere at 1.75 rounds without a receipt, and at 2.75 without an answer | A verdict can take 12 rounds. Both moments outlast a pause of half a round and still make the batch then open. The first try stays open, and the first answer wins |
| At most 16 tries in the first round, then 6 | With four cascades in five closed, 16 tries fail 3% of the time. Without a limit, an outage would have every phone try all 60 in every round |

These were reasoned out, and not tuned. In the simulator, the siege thinned to 60 relays and 150 packets a second gave a
p99 of 2.75 rounds, with 99.98% confirmed.

## The order of cascades

A random order for each lane would pile several cohorts on one open cascade. In the order that we use, all lanes take
the same random steps round a ring, so each step puts at most one more lane on any cascade when there are as many
lanes as cascades.

## What we got wrong

- **Fetching.** The first version downloaded the directory whenever it suspected a new one, from up to seven servers.
  Measuring a phone's data showed seven copies of 35 KB before its first packet, and the 140 KB of keys again at each
  restart. Suspicion now leads to 26-byte statuses, and a directory is asked for by number.
- **Keys.** To save data, we refetched keys at most four times a key period. A witness that lost its disk then cost
  40% of packets in one simulated run. A delay that doubles would let a lying entry hold up a real change, so what
  doubles is the run of differing statuses that a fetch takes.
- **Dead mailboxes.** We sent cover to every mailbox, dead or not. Sending only cover elsewhere would have made every
  packet to that mailbox a real one, so a cohort now holds all kinds alike. One slot period is still lost after a
  mailbox dies: the run that confirmed 82% of packets confirms 94%.
- **Back-off for each fragment, and none after an unlock.** A mailbox that confirmed nothing got a linkable packet in
  every slot. Back-off now belongs to the conversation, and asking buys two quick packets.
- **Using every slot.** Gaps between a tip's fragments showed when its phone had slept. A phone now leaves half its
  slots to cover, and long tips take twice as long.
- **Trusting a checked verdict.** An entry could drop one packet and show its sender a notice that nobody else saw.
  Phones now hand such evidence to a witness. We considered asking the witness for its own verdict, but after a false
  notice that verdict can be "returned", and every phone in the batch would then complain.
