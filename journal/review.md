# A review of the code against what it relies on

A model that wrote none of the code fuzzed it, and read it against its dependencies' sources.

## Fuzzing

Eight targets ran for 90 seconds each on one core of a busy machine: 39 million inputs, and no finding.

| Target | Inputs, in millions | Edges covered |
| --- | --- | --- |
| `wire` | 4.2 | 4,959 |
| `private` | 7.6 | 2,156 |
| `document` | 4.5 | 3,314 |
| `payload` | 3.7 | 872 |
| `storage` | 5.9 | 392 |
| `scenario` | 0.7 | 4,093 |
| `exhibit` | 5.4 | 1,861 |
| `chain` | 7.0 | 3,850 |

That is a short run. Inputs stop at 64 KiB, so it could not find the faults of size below: reading did. Checksums
keep `storage` from the roles' own records. Nothing fuzzes whole machines, `Chain::take_answers` or `examine`.

## Found and fixed

| Fault | How it was shown | Fix |
| --- | --- | --- |
| After a wipe, the answer to a packet in flight marked the next tip as stored, and it was not sent | A test, which failed first | Open packets stop speaking for the phone's mail. Counting ids on would show that conversations came before |
| Any admitted relay could fill a mailbox's queue with slices of an unknown epoch, and honest exits were refused for two rounds | A test, which failed first | A separate bound for those, and the sender is checked before queueing |
| A list of empty digest lists took six times its size in memory | Reading | Over six lists don't decode |
| A signed return could hold millions of failed mailboxes. A witness would keep it, and a fork with it was too long for the judge | Reading | Over 512 don't decode |
| A witness, or a relay fetching a copy, hashed lists of any length | Reading | `Chain` checks lengths first |
| After a kill between a rename and its folder's sync, the next process acted on a snapshot that was not durable | Reading; no test, as it takes a real power cut | `FileDisk::open` syncs the folder |

## Read, and found sound

- **HPKE.** The key schedule matches the text of RFC 9180, and tests compare both directions with another
  implementation. Refusing the low-order points stands in for the check for an all-zero secret.
- **rustls 0.23.49.** Client authentication is mandatory by default, the handshake's signature is checked against the
  key that `peer_of` names, only Ed25519 keys pass, and resumption is off at both ends.
- **Malachite 0.8.2.** `is_met` is a strict inequality, so the two thresholds come to the quorum and to one more than
  the liars. Its assertions on a proposal's earlier round sit behind its own checks, so a hostile `prevoted` can't
  reach them. It trusts certificates and proposers unchecked, and the tally and `take_ballot` check both.
- **Replacing files.** The store, the desk's pages, the vault and key files all write a draft, sync, rename and sync the folder.

## Left

- A message is still decoded, and some are hashed, before its sender's allowance is looked at. That costs time in
  proportion to bytes that the sender had to send. Relays, witnesses and mailboxes count messages a round, not bytes.
- A hostile relay can still crowd out slices of an epoch that a mailbox has yet to hear of, and a hostile exit can fill the
  other queue while the mailbox is catching up.
- If a sync fails and the process restarts without a reboot, a journal reads the unwritten pages from the cache and
  takes them as durable. Within one process it writes them again.
- `Home::create` doesn't sync the folder above a new home.

## The work on overload

A model that wrote none of it read the changes from `abb40e4` to `86a7758`: long messages, the relays' and witnesses' timers and
budgets, the mailbox's backlog, repairs, a phone's visits and stored complaints, the cache of signatures, AVX2, the relay's
queries, and every changed test. It fuzzed nothing, and ran nothing at full size.

### Found and fixed

| Fault | How it was shown | Fix |
| --- | --- | --- |
| Past the bound on half-received messages, the peer that held the most was cut off. Every server admits every placed relay, so 100 of them parking 2.2 MB each could stop any usual batch, and cut any link between honest relays unblamed. The rule was older than these changes | `many_small_unfinished_messages_cannot_crowd_out_a_large_one`, which failed first | `1eff21a`: the oldest unfinished message goes. An enemy must now send the whole bound while the batch crosses |
| The same when sending. Peers that asked for trails and never read them made a full batch the longest queue. It reached neither the next hop nor the witnesses, who would report its honest holder | `many_small_unread_messages_cannot_push_a_large_one_out_of_the_queue`, which failed first. The report was only reasoned | `1ad9d79`: the queue that has waited longest loses |
| The same for all queued bytes. Peers that asked for keys and never read them made a link that had just been handed a batch the fullest | `peers_that_have_stopped_reading_lose_their_links_before_one_that_has_just_been_sent_more`, which failed first | `6d5a550`: the link that has been behind for longest is closed |
| After one lying witness said "convicted", a dropper could sit out one repair, and the phone dropped its complaint. Before repairs that cost it an hour | Reading, then `a_relay_that_sits_out_a_repair_ends_no_complaint` | `fcbbe75`: only a draw ends a waiting complaint |
| The checker's excuse for a load without answers held where packets could be answered | A sweep of seeds 0 to 699: it held in 48 and 402, with 357 and 274 of 480 answered | `3d2b546`, below |
| The promises said one round for a lost link, where a slow reader gets up to four | Reading | The page says so |

### Rulings on changed tests

| Commit | Change | Was the test wrong? | Is the new one as strict? |
| --- | --- | --- | --- |
| `5a0aec1` | A load without answers is excused if lost disks left no cascade | Yes: delivery may be delayed, and no cascade could carry a packet | No. It took "may be named" for "can't work", and held for a directory without cascades. Since `3d2b546` a relay must be stopped in that round, or wiped since its key was reported. The three seeds still pass, and 48 and 402 no longer qualify |
| `888f0ec` | Half of the 30-round epochs become 50, and a test places its garblers | The garblers' test leaned on one draw. No failure was hidden: the three excused seeds have epochs of 15 and 20 | The assertion is the same. An eighth of the seeds now have no draw under load, so their earlier results don't carry over |
| `322e8f4`, `709bcba` | An excuse for a withholding entry is removed | It was too lenient | Stricter |
| `482f885` | Two phone tests ask the witnesses for the proof | Yes: the finding can't return through a closed cascade | Stricter on retries. Another test still has the finding reach a phone |
| `01ebb46` | A retry is forced with `Closed`, not `Busy` | It relied on a retry that is no longer made | Yes. It still counts 14 retries |
| `4f18ce6` | Witnesses that hide evidence send no loops | Yes: their loops were counted as honest packets harmed | Yes. The checker is unchanged, and honest witnesses must find the cheat as before |
| `b87bb58` | A garbler spares batches that have stalled, and an equivocator shows its second receipt at once | Yes: it counted lies that nobody was shown | For every lie that is shown. A garbled answer in a stalled batch is now a stated limit, and is not exercised |
| `28d05f7` | Witnesses read 20 rounds late, not 10 | Yes: it passed without its fix | Stricter |
| `225d6b6` | Ten relays, not eleven | Yes: a spare has nothing to drop | Yes |
| `8289590` | The X25519 tests move, and run on every engine | It was only moved | Stricter |
| `4b017a3` | A sample has 11 records, not 10 | The sample was taken again | Yes, an exact count |
| `fd12a39` | A crowded entry's test collects when it is told to | `Taken` changed | Stricter |
| `e68d909` | The test of a swamped entry is removed | It went with its feature | Nothing is left for it to test |

### Read, and found sound

- **AVX2.** The limb bounds were worked out again: 19 times a limb fits 32 bits, and a column stays under 2^62.2. Only
  masks and shuffles depend on a secret. The unsafe calls follow a check of the processor, and every engine is compared with
  the library on low-order and non-canonical points. The compiled code was not read.
- **Signatures.** The cache's key is the signer, the digest and the whole signature. It has 1,024 places, and keeps no failure.
- **Early peeling** is used only if its digests are the signed list. **Cached trees** are keyed by a checked commitment.
- **Mailboxes** still answer only after the commit. Neither the order of slices nor `Opened` depends on a tip.
- **A witness that is kept behind** puts off a report by 24 rounds at most. It carries nothing meanwhile.
- **A phone's visits and rests** depend on what the entry says and on the batch's size, never on the packet.
- **Repairs** need a quorum like any epoch, end with their term, and shorten no sentence and no cut that a draw's link earned.

### Left by the review, and taken up afterwards

| Fault | Test | What was done |
| --- | --- | --- |
| Evidence of silence lasted four epochs, which repairs could make 30 rounds | `a_late_report_of_silence_counts_for_four_terms_however_many_repairs_they_hold` | It lasts four terms. A witness has one slot for each relay and term, so a liar's reports take no more room than before repairs |
| Servers held 16 directories, and witnesses reported nobody after eight epochs: 80 minutes with every repair taken | `short_epochs_push_out_no_directory_whose_lists_are_still_kept`, `repairs_do_not_shorten_the_time_in_which_a_batch_is_answered_for` | Both go by rounds as well. The second test covers the rule alone, and no run takes a whole network through 14 repairs to a late inquiry |
| Two quick repairs made a recent batch spend a witness's budget for old ones | None | A batch is recent for 24 rounds after its epoch's end |
| A phone's file of complaints was longer while it held one | `the_file_is_as_long_with_no_complaint_as_with_the_most_and_the_longest` | It is padded to one length. A case keeps five relay ids in place of its directory, which would have had no bound. The time to write it was not measured, and a file system that compresses would undo the padding |
| An enemy that sent a server enough while a batch crossed had that batch shed. The same went for its queue at the sender | `no_flood_of_unfinished_messages_costs_a_neighbour_its_own`, `no_flood_of_unread_messages_pushes_out_one_for_a_neighbour` | Cascade neighbours have room of their own. Witnesses and mailboxes have no neighbours, and the threat model says what that costs |
| A link that needs over a round for a batch can be cut by an earlier hop that sends late | | Not fixed, and stated in the promises. The far end could judge lateness by a batch's first byte, but then each hop could add three rounds to a delivery. Earlier deadlines for large batches would leave the first hops no time at all |
| The Python client went on connecting after its round | `test_a_phone_stops_connecting_when_its_round_ends_and_tries_again_later` | It stops, and rests as the specification says |
| Failed collects, and the retry after a withdrawn connection, had no test | `crates/client/tests/phone/connections.rs` | Collects were right. The retry was not: a second report of the same failure overrode the random wait, and all 200 phones of the test came back at one instant. They now spread over the round. No flood has been measured since |

The lab's checker excuses a suspension by an outage in the last four epochs, as before. It now looks further back only to
an offence that the document cites, if that is within four draws. The outside audit's rule is unchanged.
