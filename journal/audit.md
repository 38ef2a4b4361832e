# The audit

The lab's checker calls the product's own judge and client, so a mistake in either could pass both. The audit
checked the promises a second way, with [its own phones and judge](../docs/outside-audit.md), and read the code that
expels and suspends. It was done by a model that wrote none of that code.

## The records

All on loopback, in the dev profile, on a busy 32-core machine. None broke a promise.

| Run | The audit's loops accepted | Delivered in 10 rounds | Named | Lost | Confirmed messages, each shown once | Expelled |
| --- | --- | --- | --- | --- | --- | --- |
| `mixed.toml`: 45 relays, 9 of them hostile, 2 hostile authorities, 8 kinds of fault, 1,000 packets a second | 1,734 | 1,625 | 109 | 0 | 10,421 | The 5 liars |
| `short.toml` | 66 | 62 | 4 | 0 | 138 | The dropper |
| `users`, seeds 1 to 3: 405 s, 147 faults | 2,040 | 1,932 | 108 | 0 | 785 | None |

Of the 109, 78 were named by a notice, 13 by an omission in signed lists, 12 by a refusal and 6 by a failed slice.
No loop of the audit's ended in a verdict of silence or of doubled receipts, so its checks of those were not
exercised. It was not run at the full size, or across machines.

A cut cascade in `mixed.toml` opened again twice within an epoch, after growing gaps, and failed each time.
That matches the rule for outages, but it makes `rounds_to_closed_cascade` count to the last closing.

## Found by reading

No way to expel an honest relay was found. There were three ways to suspend one that was running and reachable.
The simulator reproduced each. The runs above met none.

| How | Needs | Fixed in |
| --- | --- | --- |
| An exit restarts just after a slice has failed. It can't produce the slice, and its return kept it from refusing | No adversary | d62b7a8 |
| A relay crashes between its return and its trail, which held its only copy of the next hop's receipt | The other four hide theirs | d62b7a8 |
| The same with no restart: the disk has room for the return and not for the trail | The same | e807545 |

The cause was shared. A return doesn't void a report of silence about a batch or a slice, but the relay took its
own return as the end of what it owed a witness. It now signs a refusal, and loses only the link. The first two
were also found separately, in work on the witness.

Reading the mailbox's commits and catch-up, the desk's cursors and marks, and the phone's handling of replies found
no way to lose or repeat a message beyond the limits in `docs/promises.md`.

## The lab's checker

| It was too kind | Now (386d070) |
| --- | --- |
| Any outage since the run began excused a suspension | Only one in the last four epochs |
| A node that crashed by itself left only a note | It fails the run |
| A mailbox's signature counted as delivery in 10 rounds, though mailboxes take slices for 20 | Still counted, but reported as `delivered_untimed` |
| One replica's outage excused a failed slice | Still excused, but reported as `unmasked_replica_faults`. The audit needs two out |
| A late expulsion passed, and this wasn't stated | Stated and noted. It fails only under `[at_most]` |

## Tests that were changed after a failure

| Change | Judgement |
| --- | --- |
| A desk's showing and its first mark became one simulated step | Too kind, and not needed. Undone in a348bec |
| A relay that restarts as a run ends gets ten rounds to answer | Right. It is bounded, and clears no finding of a second signature |
| Phones' calls to witnesses were compared by count and size only | Too kind: a late call would have passed. They must now be within four rounds (8cbd2ca) |
| Waits were doubled when half of a busy phone's slots went to cover | Right |
| Resends to a dead mailbox: at most 12 for ten fragments, not 9 for one | Stricter than before |
| Rates and waits leave out the settling | Stricter than before |
| Replies are waived when fewer than five relays are left | Right, since no phone can poll. It also waives replies that could have been fetched earlier |
| `colluders.toml` went from 30 rounds an epoch to 60 | It fits the test to a real limit. The complaint took 19 rounds with a slot every 4, so at the default 12 it would take about 60. A lie that only a phone sees, in about the last 7% of an epoch, is expelled one document later. That figure is scaled, not measured |
| An outage up to 16 rounds after a batch excuses a verdict, if its cascade holds a hostile relay | Right: such a relay can keep a batch open until an honest one fails. The audit's own checker still allows only 10 |
| The lab's desk commits each showing to its disk, and a repeat after a crash counts once | True to the shipped desk. But the lab no longer sees the inbox offer a tip twice on a kept disk |

## Left open

The lab met one escape that the audit's runs did not. A relay delayed two packets in a batch that the next hop then
refused for a full disk. Phones retried without complaining, so it lost only a link. A lie in a batch that fails
was proved only if it hit a relay's loop. Since 13c817f, witnesses and phones search such a batch too.

## The second round

Another model, which also wrote none of the code, audited the fixes above and the changes up to a58b647: the search of
stalled batches, late reports of silence, the authorities' time and the entry's throttle. The machine was as busy.
No run broke a promise.

| Run | The audit's loops accepted | Delivered in 10 rounds | Named | Lost | Confirmed messages, each shown once | Expelled |
| --- | --- | --- | --- | --- | --- | --- |
| `silence.toml`, twice: 6 relays withhold, 5 are killed, 2 witnesses try to frame | 1,553 | 1,155 | 398 | 0 | 8,970 | None |
| `mixed.toml` | 1,262 | 1,186 | 76 | 0 | 10,449 | The 5 liars |
| `users`, seed 4: 45 s, 16 faults | 234 | 216 | 18 | 0 | 146 | None |

28 loops ended in a verdict of silence. Only hostile and killed relays were suspended. The audit's check of doubled
receipts is still not exercised. `lanternwire-lab anonymity` passed every bound and control. No defence's figure
moved beyond its sampling error; two others did, and the threat model now has that run's figures.

A first `users` run with the same seed gave no record. One replica ended without a word in its log, in the second
for which it was paused. The shell that had started the run in the background exited in that second, which we suspect
and did not prove to be the cause. The replica lived through the same pause in the foreground run. The audit now
names a server that ends by itself, with its exit code.

### Found by reading

| Finding | Outcome |
| --- | --- |
| A witness reported a relay that was slow to answer about an old batch, unless it had answered about 16 others in 8 rounds. With full batches a relay reads only about 11 trails in that time, so inquiries about many old ones could get an honest entry suspended | Fixed: a few large answers count too. The test gives a witness such answers; the whole flood was not run |
| Four hostile relays and a witness can show a small stalled batch's trail to one phone alone, and so know whose complaint follows | Stated in the threat model, not measured |
| A hostile hop can hold an honest entry at a quarter of `max_batch` | Stated there too |
| A hostile entry can ignore the throttle, and overload a slow link between two honest relays | Stated in the promises |

We found no way to expel an honest relay or to lose or repeat a message. Whether and when a phone searches doesn't
depend on what its packet held. Seeds 30403 and 30461 fail with "nothing arrived". Both wipe five relays' disks every
few rounds, which is a stated limit, and every message arrives once that stops.

### Tests that were changed after a failure

| Change | Judgement |
| --- | --- |
| 16 rounds of excuse in a cascade with a hostile relay | No longer needed. It is 10 again, and seeds 0 to 299 pass |
| A garbler is excused if the hop before it garbled the same answers | Right. That hop must be expelled, and must have garbled every answer of as many batches |
| An entry that withholds only its first batches needn't lose a link | Right. It must still be suspended |
| 99% of messages needn't arrive when fewer than five relays are left | Right. Every confirmed tip must still be shown |
| The private notice's test counts failed tries at the proof, not at the epoch's end | Stricter: it now demands the expulsion, one notice and one refusal |
| A notice's earliest time is taken from the hop's own clock | Right. That clock must be within 2 ms, and the latest time is unchanged |
| Two of the lab's tests take their ports from separate ranges | Right. No check changed |
