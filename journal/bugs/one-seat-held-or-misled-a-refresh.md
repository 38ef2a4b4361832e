# One seat could hold a refresh, or answer in an honest one's name

**Found by** a model reviewer, by reading.

**Cause.** A seat could name a directory that doesn't exist and trickle it for 300 s. Its stand-ins declined and were used up, and no other seat was called meanwhile.
Also, any bundle from a stand-in counted as the named object. So two hostile seats could be counted as three, and old cards became current.

**Fix.** A slow answer is given up once a server has answered without the object and no other is left to ask. A seat for which another stood in counts only if the phone then holds all that it named.
Comparing the bundle's name would not do, since that covers only the signatures, and not what they sign.

**Left.** A silent stand-in keeps its turn, as it must on a slow line, so the trickle then goes on. It is a [known issue](../../docs/known-issues.md#stalls).

**Tests.** `a_seat_that_trickles_a_false_object_costs_only_its_turn`, `a_stand_in_that_sends_something_else_does_not_make_old_cards_current`.
