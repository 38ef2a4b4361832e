# Seats that were all put back could agree before they heard of the later directory

**Found by** the model that mended the fork after an early backup, as what it left open. A model tester named stale relays as a second way in.

**Cause.** An authority looked for a later directory only while it saw too few relays. A waiting change in an epoch without cascades, or five relays that
offered themselves for the lost epoch, kept it from looking. Its own witness might hold the later directory all along, and never said so. Replicas never told a witness that was behind.

**Fix.** A server sends its directory to witnesses that are behind, unless enough are level to include an honest one. A witness passes it to its authority, which then agrees on nothing.
After a start, an authority gives them eight rounds before it votes, and looks in public meanwhile, unless over half of the listed relays are offering themselves for its next epoch.
That exception [was a mistake](restored-relays-cut-the-listening-short.md), and has gone.

**Why it is safe.** Each part only takes votes away, so no fork is new. That could have given a liar a stall: show a certificate, keep its document back, and the
seats that hear of it never sign. So a seat that holds the draft takes the certificate's signatures. Every quorum has an honest seat that signed it.

**Tests.** `a_change_that_is_handed_in_at_once_…`, `relays_that_are_put_back_too_…` and `a_directory_that_is_shown_without_its_document_…`. Each of the four parts was taken out in turn, and one of them failed.
The second test first passed with two parts out, because its stale relays caught up by themselves. They now take no directory.

**Cost.** A new network's first document, and the first after a restart with most relays away, can come eight rounds later.

**What is impossible.** If nobody who holds the later directory reaches a seat, the seats have the disks and the messages of a network that never had one: a new one, or one that has lost
its relays. That network must go on some time, so any wait has an end, and a longer partition outlasts it. `seats_that_are_all_put_back_make_no_second_…` is still expected to fail.
