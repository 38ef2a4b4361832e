# The audit

The lab's checker calls the product's own judge and client, so a mistake in either could pass both. The audit
checked the promises a second way, with [its own phones and judge](../docs/development/outside-audit.md), and read the code that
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
no way to lose or repeat a message beyond the limits in `docs/reference/promises.md`.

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

## The third round

A third model, which wrote none of the code, audited the work on overload, from `abb40e4` to `7564f9f`. All runs were on
loopback in the release profile, with 16 cores of a busy machine shared among them. Most were short of CPU at times.

### The checker had fallen behind

Its phones gave up when a crowded entry told them to come back, so nothing that such an entry accepted was checked. It
never checked that a document's lists were the signed ones, and knew nothing of cuts or repairs. A lost disk excused a relay for two
whole terms. All of these are mended, and all but the first and last have a doctored record that must fail.

### The records

The first four ran on `fd5aef6`, the next two on `ef7865d`, and the rest on `f389cfd`, which has every fix below.

| Run | The audit's loops accepted | Delivered in 10 rounds | Named | Slowest verdict, in rounds | Confirmed messages, each shown once | Expelled | Repairs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `siege.toml`, crowded: 12,000 packets a second, batches of up to 8,072 | 1,310 | 1,261 | 49 | 7 | 14,790 | The 6 liars | 4 |
| `repairs.toml` | 1,438 | 1,313 | 125 | 4 | 14,942 | The 2 | 9 |
| `heavy.toml`: batches of up to 24,072 | 271 | 236 | 35 | 10 | 14,304 | The 1 | 1 |
| `starved.toml` with 30 relays and 2 withholders, twice | 1,500 | 683 | 812, and **5 not in 40 rounds** | 34 | 13,207 | 1, then 2 | 2 |
| `starved.toml` | 873 | 333 | 540 | **115** | 6,604 | The 2 | 3 |
| The same at 2,500 packets a second, with no pauses and nine witnesses on one core | 1,112 | 985 | 127 | 17 | 10,937 | The 2 | 4 |
| The same, with a busy loop on that core and the witnesses at nice 15 | 459 | 190 | 269, **150 of them wrongly** | 5 | 10,793 | The 2 | 1 |
| `siege.toml`, crowded | 1,281 | 1,259 | 22 | 7 | 14,788 | The 6 | 4 |
| `repairs.toml` | 1,444 | 1,329 | 115 | 5 | 14,919 | The 2 | 9 |
| `mixed.toml` | 1,152 | 1,077 | 75 | 4 | 10,486 | The 5 | 0 |
| `users`, seed 5, 120 s | 786 | 739 | 47 | 5 | 315 | None | 6 |

No honest relay was expelled, no two documents named one epoch, and no repair broke a rule. In the first siege, the notice
against a relay that ignored batches reached our phones 1.06 to 1.67 rounds after the batch had closed. Three liars were
expelled by the second document after their first lie, which in each case came one or two rounds before a repair began.
No loop ended in doubled receipts, so that check has still never run. Nothing ran at full size or across machines.

**Starved witnesses cost time, and one suspension.** Those runs broke what follows, and we changed none of it.

- Witnesses and authorities that were paused for two rounds in three had no quorum, and reported no silence. Batches that an
  entry withheld got their verdicts only after the pauses ended. By then the lab's phones had stopped asking about 3,877
  tries, and traces found those verdicts.
- Under the busy loop a witness waited up to 41 s for its core. Exits gave up on witnesses' slices, so 23,793 of the lab's
  326,979 tries named a sound exit and witness. No sound link between relays was named or cut.
- In that run one withholder of eight lost its link but was never suspended. A notice had given its batches a verdict. As we
  read it, that kept the witnesses from starting those cases again when they came back.

The five loops without a verdict were the first of these: the lab's record has verdicts for their batches. We first
guessed that witnesses were merely slow, and raised the audit's chase from 40 rounds to 120. Their status showed the
lost quorum, which has no bound, so we let the chase last to the run's end, which is how we measured the 115 rounds.
That loosened a test after it had failed, so the limit is 40 again, and **`starved.toml` fails the audit**. The slowest verdict is printed.

The first of those runs also lost all its authorities to SIGHUP, when the shell that had started it exited while they were
paused. That is very likely what ended the replica in the second round.

### Found and fixed

| Fault | How it was shown | Fix |
| --- | --- | --- |
| A slice of a distant round waited at a replica for a key that would never come, under the bound that honest slices share. One hostile exit could park 256 MiB there for up to three rounds at a time, and shut the replica to every other exit | Reading, then `slices_of_a_round_that_has_no_key_yet_crowd_out_no_others`, which failed first | `1e0ee2f`: it is refused on arrival |
| The test for slices of an unknown epoch sent one slice nine times. The new backlog takes a repeat once, so it filled nothing | Reading | `1e0ee2f`: its slices differ |
| A desk's server that restarted while a command had the desk open ended with an error, and stayed down | The first `users` run with seed 5, which gave no record. Then `a_server_that_starts_while_a_command_has_the_desk_open_waits_for_it`, which failed first | `f389cfd`: it waits for the command |
| The specification said that all of a proposal's reports must be fresh. Only *f* + 1 must | Reading | The page says so |

### Read, and found sound

- **Links.** A side connection has the same handshake, verifier and pinned key as the main one, carries no short message, and
  passes nothing on before its identity is admitted. rustls's plaintext is drained after every read, as it requires. `Got`
  only frees the sender's window and defers a bounded wait. The receipt is still what acknowledges a batch, after its sync.
- **Stalled batches on disk** are written, synced, renamed and their folder synced before memory lets go. No statement rests on them.
- **The backlog** is in memory and promises nothing. A delivery still waits for two replicas' syncs.
- **Complaints** are a snapshot, saved before the slot's packet leaves. A failed write leaves the old file.
- **RFC 9180.** The audit's own HPKE, written from the specification, still gets its loops answered. Only this machine's engine, IFMA, ran.
- **Malachite** was not read again. Repairs change when reports begin, and not how views run.

`lanternwire-lab anonymity` passed every bound and control on `f389cfd`. The full-size figures are unchanged, and the threat
model has this run's *running* ones. `tests/without_guards.py` caught all five on `7564f9f`.

### Tests that were changed after a failure

| Change | Judgement |
| --- | --- |
| The lab excuses a suspension from the offence that the document cites, within four draws (`4102956`) | Right, since evidence now lasts that long. Without repairs it is the same rule |
| The audit's own chase, above | Refused by a reader who didn't write it, since it was less strict. Undone |

### Left open

- A `Got` that is lost with a connection that the sender wasn't using leaves a long message stuck for up to 3 rounds. Also only reasoned.
