# Opening a cascade with a knock

## The problem

The design has the entry send a batch in every round from the epoch's first, and has a relay file a notice one round
after a batch goes unanswered. A relay that hears late of the new directory can't answer, and its neighbour isn't even
admitted to its links. So an honest relay files against an honest neighbour, and the cascade is closed for the epoch
before it has carried a packet. The same question comes up after an outage: how does an entry know that all five relays
answer again?

## Options

Only the last was built. The others were set aside on paper.

| Option | Why not |
| --- | --- |
| Longer patience in an epoch's first rounds | Phones in a cascade with a dead relay wait out that patience, and the wait is the figure that matters most |
| A signed empty batch as a probe, before any real one | A probe is a batch, so it can't be sent before the epoch's first round, and every cascade would be shut for that round. A probe that stalls must also end in a notice, so probing through a partition would cut link after link |
| An unsigned knock, down to the exit and back | Chosen |

A knock costs no signature and no write, blames nobody, and can be sent as soon as the directory is known, which is
usually some rounds before the epoch starts. It also opens the TLS links ahead of the first batch. Until it has come
back the entry declines packets, so phones move on in the same round.

A knock alone would let a relay keep its cascade shut for free, by ignoring it. So after four rounds the entry does send
probes, which return or name the link. The `shirk` adversary tests this.

## What it gave besides

- Reopening after an outage, after a drain and after an entry's restart are the same code.
- Closures need not be stored. A restarted entry knocks, and a hop that knows why the cascade is closed answers with the
  evidence.
- A relay that restarts must refuse the round in which it started, and at first that cut a link at every restart. It now
  sends the entry a drain for that round. If that arrives before the batch closes, the entry declines its phones, knocks,
  and is open again a round later.

Across 20 boundaries with half the relays hearing up to three rounds late, no link is cut and no packet is lost
(`nothing_is_lost_across_twenty_boundaries_when_half_the_relays_hear_late`).
