# Staying level when the lines are full

[one-call.md](one-call.md) bounds what phones ask. This is the other half: what an entry lets in, and why a full line no longer names sound links.

## The problem

An entry learnt its room from how slowly batches crossed, so it needed two bad rounds to find out, and by then the lines had lost
receipts. `collapse.toml` and `overload-third.toml` confirmed next to nothing in their spikes and did not recover.

## Each change by itself

All runs are simulated, one each, and each row includes those above it. A change that moves one digest moves goodput by up to 5%.

| Change | `collapse`: confirmed in all | In the spike, a second | Tries wrongly named | `overload-third`: in the spike | Wrongly named |
| --- | --- | --- | --- | --- | --- |
| Room from the charter's least line, with the old doors | 49% | | 7,699 | 5.6% in all | 43,934 |
| One call a slot, with journeys of 3 rounds | 68% | | 1,806 | | |
| A link's first rate from the least line, and journeys of 5 | 79% | | 1,658 | 1,100 to 1,400 | |
| Journeys of 6, and fewer loops while crowded | 95% | 576 | 307 | 1,626 | 2,360 |
| Merkle paths sent without their shared tops, with the room recounted | 94% | 566 | 1,219 | 1,631 | 3,014 |
| An exit's last slice gets the time of all of them | 98% | 620 | 0 | 1,631 | 3,014 |
| Acceptances paced, and a longer wait for a receipt while refusing phones | | | | 1,692 | 0 |
| The slowest link may take 85% of a round, not 75% | 99% | 625 | 0 | 1,781 | 0 |

The two changes in the seventh row were not run apart at full length. In a spike of 32 s, pacing alone took the drops in a round's first tenth from
8,043 to 1,885, and the link segments that were lost three times running from 70 to 46. The longer wait changes nothing but when a notice is filed.

Raising the packets' part of the line from 58% to 60%, in place of the last row, gave 609 and 1,602. That is within the noise, so it stayed at 58%.

## What we got wrong

- **We expected the room alone to stop the collapse.** It did not: phones made 5 calls a slot, and 45 in the worst round, and those filled the lines.
- **We took a journey to last 3 rounds.** Five links that each carry a full round, out and back, need 4 to 6. Phones then collected
  answers that were only on their way, at the worst moment.
- **We blamed the entry's bytes for the false notices.** Shorter paths save about 550 of its 4,750 bytes a packet, and cured none.
  One cause was the exit. Its patience was counted from the slices still missing, so it shrank as others were signed for. The exit then sent
  the rest again, doubled its own load, and its receipt to the hop before came too late.
- **We blamed the order of the entry's queue for the rest.** A count of drops showed one segment lost four times running, which TCP takes
  just over a round to mend. The drops come when doors write a whole round's acceptances at once, and when uploads fill the entry's way in.

With later changes elsewhere, `collapse` confirms 631 and `overload-third` 1,731.

## An entry that falls behind

With kept calls, `overload` rested an honest entry and its second hop as a pair in about one run of three. We inferred that witnesses had found the entry
neglectful, and one change was made on that guess. A print of each dispute's cause showed otherwise. The entry's batches were two rounds late at the second hop
for six rounds running, and each counted as lost. They stayed late because the room leaves out time spent in line.

| Change (seeds 11 to 16; each row includes the one above) | Runs with a dispute | Honest pairs | Runs with a sound link cut | Confirmed a second |
| --- | --- | --- | --- | --- |
| A disputed entry pleads the rounds in which it was hindered | 2 of 6 | 0 | 1 | 5,267 to 5,375, in the four that we let finish |
| An entry offers ⅝ of its room while a batch is late on its own link | 0 of 5 | 0 | 0 | 5,117 to 5,283 |

Slow rounds still add up. After the spike's 30 rounds, entries had 26 to 28 of the 48 points at which they dispute, and second hops up to 23 of 40.

## What remains

These were the figures before [calls were kept](kept-calls.md).
The whole of `overload.toml` confirms 4,292 a second, not three times its third. At ten times capacity, `overload-tenfold` confirms 63: each door gets over 3,000 connections a second
while slots fall, which fill its line whatever it says to them. No room can mend that. Phones must call less often after a full round, or keep their calls.

Slots fall in 60% of a round, so an entry's way in is full for that time at about 3,500 packets on 50 Mbit/s. A wider window would help, and would leave
less time for a second door. The longer wait has since given way to [a measured one](a-hindered-relay.md). Under overload a packet waits 4 to 7 rounds for its answer.

## Room for three lanes, and for faster lines

A mass failure leaves each open cascade about three lanes, or 24,000 packets a round. At 58% of the line the room was 21,400. And since it came from the charter's line alone, no cascade could use a faster one:
with rounds of 2 s that was 5,300 packets a second.

### The usual room

68% gives 25,000. That alone hurt under overload, where the entry's own door takes much more of its line than a fifth of each packet's call. All of these are simulated.

| Confirmed a second in the spike | `overload-third`, one run | One cascade of it, the mean of 3 to 6 seeds |
| --- | --- | --- |
| 58%, as it was | 1,914 | 995; 932 on later code |
| 68% | 1,504 | |
| 68%, less the refusals, down to 58% | 1,758 | |
| Instead, the entry holds back a sixth of a crowded round (`losing-designs/easing.patch`) | 1,634 | 914 |
| 68% less the refusals, with the running round's counted too | 1,647 | 898; 843 on later code |
| **That, and [no copies of bulk](bugs/copies-kept-a-full-line-full.md)** | 1,743; 1,650 on later code | **1,160** |
| No copies, and a plain 68% | | 1,098 |
| **No copies, 68% less the refusals, and 58% for a single lane** | **2,102** | |

Those two figures of `overload-third` with no copies also have the rule that halves an overloaded relay's grant after late links. One late link then costs several rounds at half of the room.

We spent four tries on the room, and the larger fault was in the transport. Seeds differ by 10%, so single runs had ranked those tries by chance. Holding back a sixth lost because it also came on top of the cuts for a late batch.

At 3.1 lanes on 250 Mbit/s, one simulated cascade confirms 99.97%. Its lines are about 70% full, and its p99 is 2.3 to 3.1 rounds. In an earlier run it closed one round, which we did not trace, and confirmed 88%. The one change
between them lets a single peer's rate count for all the others, up to the charter's line.

### Loans to doors, which gained nothing

On separate machines, doors turned away a million phones, a few hundred at a time even in rounds that were half empty. We guessed that rides came in bursts, through doors that each had a sliver of the room. So we let each door borrow a 16th
of what was spare (`losing-designs/loans.patch`). In three simulations with withholders, it raised the rides taken by 5, 12 and 8, of 19,000 to 96,000. With a kill on thin lines it confirmed 98.0%, against 98.1%.
Four fifths of the real refusals came after the kill, when five to eight cascades had twelve lanes and their rides. The small early ones are untraced.

### More than the usual

| A relay could grant by | Why not, or why |
| --- | --- |
| The largest round that it has carried | Not built. A sudden load loses two rounds before any grant has grown |
| Its line's rate, as two peers have shown it | Not built. Two liars could make it overfill its link to an honest neighbour, and the path or that neighbour's way in may be slower |
| **The slower of its two links** | Padding measures each before the first batch. A neighbour that lies overfills only its own link |

Hops used to check a round against a constant. Checking it against the grants that they held would have let a later hop promise the entry more than it told the second hop, and so have an honest batch refused. They go by the largest
grant that each has signed.
