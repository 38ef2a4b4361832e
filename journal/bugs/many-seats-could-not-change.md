# From 18 seats on, none could be added or removed

**Found by** a model tester of the coalition's tools.

**How it showed.** A charter that all 19 seats had signed got "no witness took it; try again" every time.

**Cause.** It carries a sealed share for each seat from each dealer, and a witness declined any request longer than a proof, about 20 KB. The same limit declined the announcement of a large network's directory.

**Fix.** Those two requests may have the 64 KiB that the transport allows. The seeded test holds every change to that, up to 31 seats.

**Test.** `a_witness_takes_a_charter_that_is_longer_than_any_proof`.
