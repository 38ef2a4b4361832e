# A replica that lacked mail still counted as caught up

Model testers suspected the first three. A model developer reproduced all four, and each test failed before its fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A replica fell ever further behind, and stayed ready | Only a failed copy ended that | Three rounds without some of its peers' mail end it | `a_replica_that_is_slow_to_copy_…` |
| An empty replica on a slow clock was ready without a tip | Pools that seemed dated ahead weren't counted | They count as lacking | `an_empty_replica_on_a_slow_clock_…` |
| A move passed just after a peer was killed | A ping counts for three rounds | `submit` waits seven before it looks | `no_replica_moves_on_the_word_of_one_…` |
| A peer died, and a tip stayed on one replica until its period's end | No listing shows cells that aren't pooled | A peer's silence has the other pool them | `a_replica_fetches_what_one_peer_alone_holds_…` |

**A wrong guess.** Our first slow line queued its pages, so copies timed out, which was handled already.

**Cost.** A move takes 28 s longer. A failure after `submit` can still come before the move, so the guide has the old folder kept until the new replica is ready.
