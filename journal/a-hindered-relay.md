# A relay that can't hear

A notice is due one round after a batch has crossed. A relay that could not have heard the receipt must not file one, and the awake
clock saw to that only for long pauses.

## The problem

- **Full lines.** In `overload-third`, uploads fill an entry's way in. The next hop's acknowledgements of a long batch are lost there, so the
  batch stops moving, and the entry names a sound link.
- **Too few cores.** With `small.toml` on 4 cores, one relay waited 19 s for a core, and its awake clock left out 0.9 s of that. Most waits were shorter
  than the gap that counts as a pause.
- **Bridges.** A mate's own batch can be in line behind one that it passes on.

The first remedy was a flat wait of 1⅞ rounds for any relay that was bridging, or had refused a phone in the last round. One refused hello turned it on,
and a dropper next to such a relay kept its link for 7.5 s. It also left an eighth of a round before the previous hop's notice, so a pause of 0.3
rounds named the wrong link. It did nothing for exits or for CPU.

## The rule

The driver measures the time in which its node is **hindered**, and every wait that ends in blame leaves that out.
Pauses and hindered time together come to at most ⅞ of a round, unless the pause alone is longer. That now binds only [a wait that has been hurried](bugs/surge-of-calls-cuts-links.md). [timers.md](../docs/spec/timers.md) has the details.

| Simulated, one run each | `overload-third`: confirmed a second, links cut | `overload-tenfold` |
| --- | --- | --- |
| Nothing left out | 1,305, 2 | 479, 5 |
| The way in full, up to ⅞ of a round | 1,819, 0. With two other seeds 1,782, 0 and 1,812, 0 | 544, 3 |
| The same, up to 5 rounds | | 141, 3 |

With the rule, `collapse` confirms 635 and `overload` 5,279, and neither names a link.

A later run of `overload` did name one, between the last two hops. A long batch stood still for 4 s just short of its end, as it does when one segment is
lost three times running. The wait had stood still only while bytes moved. It now stands still from a batch's first acknowledged piece to its last, within
the same transit that a slow reader could always take. Three runs with different seeds then named no link.

| `small.toml` on 4 cores, real processes, dev profile | Runs | Runs that named a sound link |
| --- | --- | --- |
| Waits for a core count as awake | 4 | 4: slices given up in each, and in one also a relay's link |
| They are left out, up to ⅞ of a round | 8 | 1, for one slice of 9 packets |
| The same, up to 5 rounds | 2 | 0 |
| As shipped, with the mailbox's change below | 4 | 1, for one slice of 41 packets |
| The same, while the machine took three times the CPU for a packet, and 13% was confirmed | 2 | 2: a dozen slices in each, and in one 7 links cut |

A mailbox that was behind dropped a slice a round after its first copy came, and ignored the later ones. It now counts from the last.

## What we got wrong

- **We first took any late echo for a full line.** An entry's own batch fills its way out in every round, so on the least line it counted as hindered for
  much of its time at an ordinary load. Counting only the echo's way back gave no hindered time at all before the spike.
- **We first excused a mate's wait only once the bridged batch's receipt came back through it.** That receipt may go another way, and a burst
  of held batches cut a sound link. The wait is now excused until it comes, for two rounds at most.
- **The test of that burst passed by luck.** It failed on 4 seeds of 16: two bridged batches held up the mate's receipts on the same link.
  With one round's batches bridged at a time, it passes on 40 of 40.
- **More patience can't mend ten times the load.** There an entry's way in is offered up to four times what it carries, for seven rounds. Its batch had
  not crossed after five, and was then too late to take.

## What remains

- A neighbour or a mailbox that is kept from running for longer than the grace is still named. The mailbox's change showed no gain in those runs.
- Four of the last seven servers to echo can make a relay seem hindered, as can anyone who fills its line. That gains a dropper ⅞ of a round.
- A receipt whose own segment is lost three times running still comes too late, unless the way in is full meanwhile.
- Only Linux counts the waits for a core.
