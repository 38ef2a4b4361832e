# Seeds that passed by luck

A change to any digest deals every seed anew, so a kept seed can pass with its cause still there. A model reviewer listed these. Each cause now has a test that doesn't depend on the deal.

| Seed | Cause | Can it be mended? | Test |
| --- | --- | --- | --- |
| 9405253 | An equivocator's second receipt reached only a dead relay | [No](cheats-that-leave-no-proof.md) | `an_equivocator_is_expelled_though_its_second_receipt_reaches_nobody`, expected to fail |
| 9404721 | Both copies of a confirmed tip were lost before the desk had fetched it | No server has it. A third copy would stop all tips while one replica is down, and three disks can be lost too. But [its phone can be told](tips-lost-with-the-replicas-disks.md) | `tips_are_shown_though_every_replica_that_held_them_loses_its_disk_while_the_desk_is_away` |
| 9601794 | All three replicas lost the key that phones sealed to, while the desk was away | Only the desk can sign another. If a replica could, whoever broke into one could keep a key for ever. The verdicts that name them are true | `replicas_that_get_their_old_disks_back_store_tips_though_their_desk_is_away`, expected to fail |
| 9 of the witness's test of false convictions | The phone met both lying witnesses first, which takes about 30 rounds, and the epoch had just that many left | No. A drop can come in an epoch's last round, and a complaint that went faster than the phone's slots would give it away | `a_drop_that_only_a_phone_sees_late_in_an_epoch_is_expelled_at_the_next`, expected to fail |
| 12000913, 12001169, 12001649 | See below | It has been | `a_cascade_that_hears_long_afterwards_that_its_epoch_has_ended_carries_its_last_batch` |

The test of false convictions was itself wrong: one deal in 36 failed it on sound code, and it makes twelve. Its epoch is now 60 rounds, so that only a phone that waits for a document misses one. It also asks
that ten of the twelve proofs come within the old 30 rounds, and all within 36.

The first three seeds are not counted as mended. They are kept in `seeds/chancy`, where each may break the promise that it once broke, and no other. So are these:

| Seed | Known issue |
| --- | --- |
| 13002189 | A hop sent four batches at once, two of them again for a hostile exit. Its connection to the hop before then stood still for a round, with receipts in it, and that sound link was named. We take it for loss on a full line. No test shows it without luck |
| 16002358 | An entry [kept its lists](cheats-that-leave-no-proof.md), and the second hop was down |
| 16005805 | Two witnesses of four keep restarting, so relays plead again and again [against false disputes](false-dispute-after-a-setback.md) |
| 16004908 | No fault of the product's: so many relays kept draining that for ten rounds hardly five offered themselves. The next epoch was agreed seven rounds after five stayed. The checker counts a draining relay as ready to serve |
| 91000571 | One seat of four was put back, and the others then restarted by turns every three rounds. No epoch was agreed meanwhile, and the next came just after the checker's twelve rounds. It has not been traced further |
| 101000141 | A relay began to drain while two seats of four were paused. Two of the next document's four reports still held its offer, so it was charged, placed, and charged again for declining. Having a woken witness see no relay for a round changed nothing, so we suspect the authority's own copy of that list |
| 101000708 | Two seats of four restarted, and came back just after a third had stopped. They sat out until it returned, which is a [limit](../../docs/limits.md#seats). The checker counts three running seats as a quorum |
| 16001340, 16002846, 16004043 | As 9601794 |
| 21008372 | No fault of the product's: a dropper harmed one packet, whose digest shows that a hostile client sent it. Nobody honest missed it, and the checker can't tell it from an honest one |
| 13004057 | [Garbled answers went to a dead relay](cheats-that-leave-no-proof.md) |

Seeds 13002189 and 16005805 now have no waiver, and each passes on 48 other deals. On the commit that kept it, 16005805 rests three sound relays alone. They are hostile relays' neighbours,
and two witnesses of four restart four times. That fits [the witnesses' absence](witnesses-absence-rested-sound-relays.md), which was mended later and has its own tests, but we did not find their pleas in the trace.
13002189 passes on the commit that kept it and on 0.5.0, so we could not trace it again.

Seeds 12000913, 12001169 and 12001649 ended in `TooLate` at the second hop. In each the authorities' disks failed or they restarted, and the refusal came seven rounds or more after the start of the next epoch.
In 0.3.0 a second hop that heard of an epoch long after its start counted the old one's end from that start, and refused the batch that the entry had already begun. It now counts from the newest batch that it holds.
