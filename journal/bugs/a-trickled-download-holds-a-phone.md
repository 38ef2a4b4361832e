# A server that trickled a download held a phone for five minutes

**Found by** the model developer who mended the same fault in the survey of the time, by reading.

**Cause.** A phone asked one server at a time, and waited for as long as a line of 16 kbit/s would need. A hostile relay could send junk at that rate for 300 s in place of a directory, and a witness in place of a trail.

**Fix.** A call that outlasts its patience gets a rival at the next server, and the first good answer wins. Rivals run in windows that grow fourfold, so one finishes even on a slow line that the first server fills.
On a fast line a trickler now costs what a silent server does. All of a phone's downloads share the code.

At first only the rival's bytes earned time for the first call. But a new connection's burst can take a slow line for seconds before any of it is counted, and the first call was then given up. Now the whole window is free.

A witness could also name a directory that doesn't exist, and trickle that while every rival declined. So a waking phone doesn't wait for a last, slow server.

**Not chosen.** Two calls throughout would double every slow phone's download. A higher least rate would shut those phones out. A short trial, keeping the faster, loses to a server that fills the line.

**Cost.** A download that takes longer than its patience can take half as long again, and that many more bytes.

**Tests.** `a_server_that_trickles_costs_only_its_turn`, `a_witness_that_names_a_false_directory_and_trickles_it_does_not_hold_a_waking_phone` and `rivals_take_at_most_a_third_of_a_slow_line`.
