# A long overload in which relays fail names sound links

- **Found by** a model developer, in the simulator: four times what lines of 3 Mbit/s carry, for 150 s, while relays die, restart and cheat.
- **How it showed.** About a tenth of accepted tries had verdicts that named sound links, mostly as `TooLate`.
- **Cause.** When one cascade closes, its phones leave their kept calls and greet two doors a slot. Their handshakes then take half of every line, or all of it, and no shaper can hold them back.
  The other cascades have up to six full rounds on their way by then, and each link needs two or three rounds for a batch. Their entries went on offering all their room.
- **Partly fixed.** An entry offers less while a batch is overdue at any link, where it looked only at the first. A door counts the phones that a closed cascade turned away against its room, as it did those that a full one had.
- **Tests.** `an_entry_offers_less_only_while_a_batch_is_late_at_some_link_…`, `phones_that_a_closed_cascade_turns_away_…`. `a_long_overload_names_no_sound_link_…` failed until [the causes below](#three-ways-in-which-trouble-fed-itself) were found.
- **Cost.** `overload-third` confirms 1,835 a second, against 1,822. But `overload-tenfold` fell from 1,185 to 909, under the 945 that it asks for. That is one run each, with other changes between. We blamed these two rules, and then measured them.
  Without the first it confirms 834, and without the second 961. Another seed confirms 1,028, with or without the second. So the deal moves the figure by more than either rule, and both stay.
  The second did cost the first seed a round: an entry that had closed because it was held up counted its phones twice, and opened with the least room.

| Tried, on three seeds, one run each | Tries wrongly named | Sound links cut |
| --- | --- | --- |
| Nothing | 7,324 | 15 |
| Less room while any link is late | 7,839 | 13 |
| Counting a closed cascade's phones | 8,349 | 15 |
| Both, with a first fix of the gauge that changed no estimate that we looked at | 2,385 | 6 |
| Both, with the shaper told its line's true rate | 3,829 | 7 |
| That, and phones stay at home when a cascade is closed | 5,250 | 6 |
| Both, and messages go in pieces from 32 KiB, not 256 | 1,685 | 4 |
| That, and the gauge believes no trial of under 50 ms | 1,335 | 5 |

One seed's figure varies tenfold from deal to deal, so only the step from one change to both is clear. No combination named nobody on all three.

`siege-fifth` with a 25th of its load and of its lines shows the same kind. Simulated once after the fix, it didn't collapse at the kill, but 16,007 of 568,424 tries named sound links, and 17 were cut.

## What we left out at first

- **Smaller pieces.** On so thin a line a whole batch or trail is a short message. It overtakes older batches, and is sent again for each reminder. On the 250 Mbit/s that the charter asks by default it takes 8 ms, so
  we didn't change the wire for it.
- **The gauge.** It took these lines for two to seven times as fast as they are. We think that a link which is dialled while the line is full learns too long an empty path. Knowing the true rate cut no fewer links.
- **Phones that stay at home.** A hostile home could then keep a phone from sending for eight slots, by showing a closed placard.

No rule at the entry can save a batch that it has already accepted. That needs room kept for the worst crowd of calls, which would be most of the line, or more than ten rounds for a batch.

## Three ways in which trouble fed itself

We expected to need tighter grants. But a print of each line's bytes, by kind and by round, showed that a late link seldom carried mostly batches. A line carries 1,500 KB in a round, and a full batch is 450.

| Cause | What the print showed | Fix |
| --- | --- | --- |
| A phone that is shown a closed round calls a second door, and begins its next slot at a third | The crowd's handshakes rose from 1 or 2 MB a round to 9 while cascades were closed | An entry that was last full gives doors a full placard with the closed one. A phone that sees that keeps its call |
| Answers of 240 KB counted as a short message, which goes whole and is sent again at each reminder | One link took 4.5 rounds for a batch, while its sender put out 650 KB a round | Cargo goes in pieces from 32 KiB, and the exit allows for its slices from that size |
| Every witness fetches the trail of an overdue or lost batch, and each might have 4 MiB a second on any line | Trails took a third of the line or more. They have the last turn, but get it whenever losses stall the batch's connection | An overloaded relay gives witnesses no lists of an open batch, and an eighth of the line between them |

Each row is the test's four seeds, one run each. Other changes were merged between the last three rows, so those are different deals.

| Change | Tries that name an untimely link | Such links cut |
| --- | --- | --- |
| None | 3,373 | 4 |
| The full placard alone | 1,455 | 2 |
| Smaller pieces alone | 2,044 | 4 |
| Both, and an overloaded relay closes at once for any notice | 0 | 0 |
| Both, and it closes [only when it must](../waivers-and-detours.md#a-dropper-beside-a-strained-relay) | 634 | 1 |
| That, and no lists of open batches | 295, and none on eight more seeds | 0 |
| **Chosen:** that, and the eighth of the line | 0 | 0 |

In the last row one seed still rested a sound relay alone: its link was late in two spells, and it pleaded its full line. So lateness adds to no spell while a relay's door is turning phones away.
A dropper in a crowded network is then disputed when its batch is lost, two to five rounds later than otherwise.

### What lost

| Confirmed a second in the spike, one run each | `overload-third` | `collapse` | Two surges on 18 Mbit/s |
| --- | --- | --- | --- |
| Before | 2,293 | 640 | 1,144 |
| Closing at once for any notice | 2,139 | 626 | 1,064 |
| That, and at most 3½ full rounds short of the exit (`losing-designs/window.patch`) | 1,959 | 626 | 926 |
| Closing only when it must | 2,294 | 640 | 1,066 |

The window cost a tenth of the goodput, and there was nothing left for it to save in the runs that had it. Cutting the room for the time that a batch had stood at one link changed almost nothing.
A link went from 0.7 rounds a batch to 2.7 with no warning, after the next two rounds had been offered, so no rule for the room could have been in time.

A line that carries nothing for long enough still loses its batch, and is then named. The promise of ten rounds requires that.

## Open again, and why

Once replies from a table, noise and rides were merged, two of the four seeds named sound links. We suspected rides, and found none among the calls. The fixes above had passed by their deal.
A count of new connections by round showed about 800 while cascades were open, and 3,000 to 7,000 after a closing or a new epoch.

| Cause | Fix |
| --- | --- |
| Only an unbroken run of `Full` kept a phone at home. `Busy`, silence or a closed round sent it to another door and back, and after a new epoch a full door says `Busy` to everyone | One backoff for every kind of failure, which a receipt only halves |
| A wary phone still called a second door after a closed placard | It makes one call |
| A kept call that met a full line was taken for a path that forgets, so its phone dialled anew all term | A wary phone draws no such lesson |
| A trip in an overload takes about seven rounds, which is when phones collect at two more doors. An entry sent 620 KB of responses a round, and its batch waited seven rounds behind them | A wary phone collects only if its call breaks |
| The room went back to the full as soon as a late batch had crossed | An overloaded relay whose link was lately late grants less |

Whether a link is named is too rare to measure by, so we also counted the slow crossings of batches, of about 470 a run. Other changes were merged between the groups of rows.

| Change | Seeds | Over 1.5 rounds, a run | Over 2.5 | Seeds that name a link | `overload-third`, a second |
| --- | --- | --- | --- | --- | --- |
| None | 4 | 20 | 5.3 | 2 | |
| The first three | 4 | 17 | 3.8 | 0 | |
| Those, and half the room for 6 rounds after any lateness | 8 | 3.1 | 0.6 | 1 | |
| That, and the fourth | 6 | 4.2 | 0.5 | 0 | 1,594, against 1,879 with none |
| The first four alone | 8 | 20 | 2.0 | 1 | 1,648 |
| Those, and half once a notice has stood half a round | 6 | 9.3 | 1.2 | 0 | 1,230 |
| Those, and half from a second spell | 6 | 5.8 | 0.5 | 0 | 1,333 |
| With a cap on the transport's second copies, and a 12th less for each late round in 32 | 4 | 8.0 | 1.8 | 0 | 2,236 |
| **Chosen:** that cap, and a quarter less for each in 16, down to half | 4 | 3.8 | 0.8 | 0 | |

The phones' rules halved the calls, and were not enough. Every rule for the room cost `overload-third` its floor while the start of a spike made links late. The cap ended most of that lateness.

### Copies for a dead relay

Later changes to the room and to phones' calls dealt the seeds anew. Of eight, one names a link for 328 tries, and it is cut. Crossings of over 1.5 rounds stayed at 4.4 a run, so we think that the four had passed partly by luck.
In that seed a relay's next hop dies, and it sends three batches round by three mates each. Its door is swamped too. Its next two batches, for a sound neighbour in the new epoch, then take twelve rounds.
A print of that deal (`682892e9`, seed 14000100) showed why. It gave its line all three batches again in every round, 1,460 KB where the line carries 1,300, and went on for nine rounds after they were lost.
Only strain stopped a detour, and a full way out brings none. Its new neighbour had been one of the mates, so the new batches waited behind those older rounds.

Unasked copies now end with the step's limit, and wait while two mates' copies are leaving. On the same deal no link is named, and the spike confirms 63 a second where it had 43.
Waiting for any one mate did as well, but would let a hostile mate stop a detour by reading slowly.

**Test.** `copies_for_a_dead_hop_end_with_the_steps_limit_and_never_queue`.
