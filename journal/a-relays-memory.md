# A relay's memory

The aim is 192 MiB for the largest relay of the siege, where 0.4.0's held 411.

## Method

One cascade on the lab's lines of 250 Mbit/s and 80 ms, offered 5,500 packets a second. That is 22,000 a round, as when three lanes share a cascade at the spike, and more than the lines carry.
A small preloaded library sampled allocations by their stacks, and wrote out the live ones at each new peak.

## What was there

| Held | Where | Change |
| --- | --- | --- |
| Twelve lists of each batch for seven rounds, 384 bytes a packet | Every hop | They are read from the disk once it has them |
| Three rounds of output, 102 MiB, in case the next hop restarted | A middle hop | Past 16 MiB, those that the next hop has signed for wait on the disk |
| Slices until their whole batch was answered, 75 MiB | The exit | Each is freed at its delivery |
| Holes in the heap, 60 to 70 MiB | Every hop | See below |
| A round's packets both as they came and peeled, 65 MiB, and 35 of answers | The entry | None |

| One run each, MiB | The largest | All five |
| --- | --- | --- |
| Before | 257 | |
| Lists and output on the disk | 210 | 896 |
| That, with blocks of 8 MiB mapped by themselves | 210 | 834 |
| That, with blocks of 2 MiB so | 185 | 742 |
| That, with the heap trimmed each second | 189 | 812 |
| Trimmed, and blocks of 8 MiB mapped | 181 | 789 |
| Slices freed; trimmed, and blocks of 1 MiB mapped, only while the process has over 112 MiB | 195 | 743 |

The first row carried 75% of the load and the others about 60%, since grants changed between them. So a part of that step is a smaller round.
We kept the last, because a relay at the steady load has 60 MiB and should take no page faults. The gaps among the last four are within what one run varies by.

## What is left

In the full siege on separate machines, before the last row, the median relay peaked at 192 MiB, the ninetieth percentile at 245 and the largest at 325. After its first 190 s, the eight largest had all been entries.
A second siege, with the last row, gave 156, 211 and 268. It had faster hosts and fewer stalls, so not all of that gain is the row's.

An entry must peel a packet to give its token, and must sync it as it came before it signs. Two ways out were worked through, and neither built:

- Dropping the peeled copy and peeling again gains nothing. A door's signal holds packets of every part, so none is freed until the whole round's output exists.
- Writing packets as they come would gain 35 MiB, but the file would show their order of arrival.

## Holding a packet once

Both of those keep the packet as it came. But a layer's cipher is deterministic, so the peeled packet with its key and ephemeral value, 76 bytes, gives it back. The files' worker now seals 170 at a time as it writes them, in place of the copy that
it made anyway. Nothing that is signed rests on that: after a restart, the file is used only if it hashes to the receipt's input.

These runs had lines of 330 Mbit/s, and a spike from 2,000 to 6,000 packets a second. All confirmed 99.96% or more.

| The entry, MiB | Live at its peak | Resident |
| --- | --- | --- |
| Before | 166 | 205 |
| Packets held once (37 less); answers spilled as they come, not once a round (14); an ended batch keeps only its trees' leaves (4 or more) | 112 | 151 |
| A busy round's answers spilled at once, since all went within three rounds anyway; the heap left alone up to 144 MiB, not 112 | 96, 98 | 155, 155 |

The heap is now also swept after any job that finds it 8 MiB larger, so the last row is that threshold and one burst. Sweeping is dear: at 40,000 packets a round, it and the page faults that follow took 24 µs a packet.
Leaving large blocks in the heap, to spare some of those, changed neither the peak nor a batch's trip in two runs of each.

What an entry still holds is one round's output, which the line takes over a second to carry, and a part that is being mixed. When links fall behind, each hop's queue is added to that:
offered more than its lines carry, the largest relay had 171 MiB before and 174 after.

The full siege then had a largest relay of 204 MiB, where it had 268. That build lacked the last row's spilling, and had its threshold of 144. We kept the spilling and went back to 112.
