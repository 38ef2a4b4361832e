# Where the promises stop short of the brief

The brief has four promises and a load. [The reference](../docs/reference/promises.md) makes exceptions to them in seven places. For each, this says whether a fix is impossible, was tried and lost, or is only not built.
We took the figures from the entries that are linked, and measured nothing again. Each test that is named is an expected failure, unless it says otherwise.

## 1. Delivered within ten rounds, or a link is named

| Gap | Verdict | Evidence |
| --- | --- | --- |
| It holds for packets, and a long tip is many | No fix | An entry's receipt covers what it was handed. One for a whole tip would tell it which packets are a tip |
| Delivery means that a mailbox signed | No fix | A desk may be shut for days, which is no link's fault. The phone sends again until two replicas have the tip |
| A verdict may take twelve rounds | No fix | A batch may still arrive in the tenth, so nobody can sign that it didn't until that has ended, and three witnesses must then hear each other |
| Some packets get no verdict | Open bugs | [Known issues](../docs/known-issues.md) lists each with its test |

## 2. No honest relay is expelled

None is. But one can be named, rested or suspended.

| Gap | Verdict | Evidence |
| --- | --- | --- |
| It rests with a hostile neighbour | No fix | A sender that withholds a batch and a receiver that denies it leave the same statements: `an_obstructor_takes_no_honest_neighbour_out_with_it`. [Escorts that tried to tell them apart](rests.md) suspended honest relays 84 times in 24 draws |
| It is suspended for stopping too often | No fix | A feigned crash leaves the same statements as a real one. Three are free |
| An overloaded link is named and cut | Naming is owed. The cut is a choice | It did lose the batch, and any dropper could plead overload: `a_batch_that_stands_for_eight_rounds_while_every_hop_is_hindered_costs_no_link` |

## 3. A receipt or a notice for every packet

Receipts are kept for 30 days, and the lists that place one packet in its batch for two hours. That is a choice of cost, and `keep_rounds` and `list_rounds` set it at the founding. At the brief's 667 packets a second in a cascade, one list of 32-byte digests
grows by 1.8 GB a day, and a relay keeps several. No finite disk keeps them for ever. The phone's own receipt has the path to its packet, and never lapses.

## 4. A majority agrees, or the old epoch goes on

| Gap | Verdict | Evidence |
| --- | --- | --- |
| It takes six of nine | No fix | Two sets of five can share one seat. If that one lies, four honest seats publish one document and four another, which the same promise forbids |
| With three down, one restart can stop documents | No fix | [Two rules that went on](vote-recovery.md) were built, and both forked. That entry proves that any would: `six_seats_go_on_when_one_of_them_restarts_both_its_servers` |
| Four seats that restart in turn agree on nothing | Tried, and lost | [A shorter wait forked](bugs/seats-that-restart-in-turn.md) |
| A liar could complete a second document after an upgrade | Fixed | [No seat signs two drafts](bugs/upgrade-split-the-drafts.md) |

## 5. A relay that acknowledges and drops is expelled at the next epoch

| Gap | Verdict | Evidence |
| --- | --- | --- |
| Dropping a whole batch only suspends | No fix | An honest relay that loses its disk just after its receipt does the same, and may not be expelled: `a_relay_that_signs_for_a_batch_and_drops_all_of_it_is_expelled` |
| A late lie is expelled one document later | No fix for the last rounds, and a choice before them | The reports are fixed before the epoch ends. And a complaint waits for its phone's ordinary slots, or it would mark a source: `a_drop_that_only_a_phone_sees_late_in_an_epoch_is_expelled_at_the_next` |
| Five colluders, or a damaged answer, can escape | No fix | Nobody honest holds statements that contradict each other, and the same silence can come from crashes: `a_garbler_is_expelled_though_the_hop_before_it_passes_no_answer_on` |
| A small drop in a stalled batch can escape | Not built | Only a sample of the phones look. If all did, each stall would bring a flood of traces. We have not tried a larger sample |

## 6. Dropping without acknowledging costs the link within one round

| Gap | Verdict | Evidence |
| --- | --- | --- |
| A dropper can lose two batches | A choice | The second leaves before the first's round has run out. Holding it for the receipt would make each pause of two seconds cost a round |
| The cut waits for the draw | Tried, and lost | The link carries nothing meanwhile. Cutting in repairs let a third of the relays reach both ends of a cascade [3.7 times as often as chance](cuts-at-draws.md) |
| An entry takes 5 to 18 rounds | No fix to one round | No link comes before it, and a phone's word is free, so only witnesses' loops count. One round's are too few to tell it from a lossy line: `an_entry_that_keeps_a_tenth_of_its_answers_loses_its_place` |
| An entry with a hostile second hop keeps its place | Not built | Only that hop judges it. Witnesses or later hops might |

## 7. 40,000 packets a second, with spikes to 120,000

The brief gives 300 relays up to 1,000 machines, and on 129 the spike had [99.8% confirmed](the-siege-with-rides.md). With everything on one host's 32 cores, 40,000 a second had 59% to 65%, and every core was full.
By [the measured costs](../docs/performance.md#a-packets-cost), relays and phones alone take 22 cores at that rate, before any mailbox, witness or retry. [This packet format](the-floor.md) could at best save about two fifths of the relays' part.
So it is a shortage of cores, which only work on speed would ease. We did none for this release.
