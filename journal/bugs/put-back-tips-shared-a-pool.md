# Tips from a phone that was put back stood out of order if they shared a pool

**Found by** a model tester's script, once tips travelled in pools.

**How it showed.** The desk showed 1, 2, 4, 3.

**Cause.** Such a phone uses its numbers again, and the desk had gone by the order of arrival. A pool is sorted bytewise, and so has none.

**Fix.** A tip carries a rank: the phone's time, through a rising map that only the restore secret gives. It also orders a restored phone's tips among the lost one's.

**Rejected.** Naming the tip before. That shows two branches, and not which was written first. The time itself, which would undo the merging of pools into days for whoever gets a desk's keys.
The time with a secret offset, which still shows the exact gaps between a source's sittings. A rank inside the stamp, since two copies could then give two texts one id.

**Cost.** Eight bytes a tip. The gap between two ranks gives the time between them to within a factor of about five.

**Test.** `tips_from_a_phone_that_was_put_back_stand_in_order_though_they_share_a_pool`. It used to write all three at one instant, which nothing could order. They are now a second apart.
