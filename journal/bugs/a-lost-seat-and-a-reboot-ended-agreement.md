# One lost seat of four and one reboot ended agreement for good

**Found by** a model tester of the fix for the fork at four seats. The rebooted authority waited for the lost one's answer, and the `rekey` that would replace that one needed a document.

**Cause.** The fix made the wait unconditional, and nothing could answer for a key whose server was gone. With three of nine lost, it had always been so.

**Fix.** `coalition stand-in` makes a folder with the lost authority's key and a mark. It answers that it remembers nothing and will never vote. The waiting authority's status names it.

The tester proposed that a waiting `rekey` count as that answer. But a sound seat asks for new keys too, and it may be the one honest holder of a lock, so that would bring the fork back.
Only its operator knows that a server is gone, so the step can't be automatic.

We first left the mark out, since an authority without a witness never votes. But a peer that rebooted during an agreement must also hear that it will stay out of those views.

**Tests.** `a_stand_in_for_a_lost_seat_frees_one_that_rebooted_even_during_an_agreement`. The guide's test on real processes loses one seat, reboots another, and replaces the first.
