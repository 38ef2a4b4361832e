# The hop that resent to an obstructor pleaded, and freed it

**Found by** the test of a full-size obstructor, once the new path and the smaller packets were merged. It failed on two deals.

**Cause.** A hop sent two batches of 6.6 MB to a deaf exit again in every round, on 250 Mbit/s. That made one round of its pongs slow. When a batch was then lost, it pleaded that round as
its own setback. A plea now rests the pleader alone, so the sound relay rested and the obstructor kept its place.

**Fix.** If the link was already late, the relay was not strained, and it has faltered in fewer than three rounds since, it doesn't plead. A batch is sent again every round, so two bad ones can't have lost it.

**Not tried.** Resending less often to a link that is late, which would remove the cause of the slow round too.

**Test.** `the_worst_obstructor_stops_no_full_size_batches_and_rests_no_sound_relay_alone`.

## It came back by another way

The same test later left 1.59 cascades carrying, and that figure hid the real failure: a sound relay had rested alone again. The exception covered a lost batch, but the slow round was also pleaded when a closed round was judged.
The relay's line was 6% used. Its ping merely left just behind 5.7 MB.

One round trip can't tell a burst from a full line. A line now counts as full only when the queue stands, so that every pong is slow for about a round. The exception is gone.

**Test.** `a_relay_pleads_a_queue_in_its_line_only_if_that_stands`.
