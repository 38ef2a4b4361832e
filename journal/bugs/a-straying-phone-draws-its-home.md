# A phone that left a hostile home could draw that home again

**Found by** a fault test, once other changes had moved its random draws.

**How it showed.** A home that showed only its entry's full placard let its phone send in 4 slots of 70, where one in nine was meant.

**Cause.** After eight such slots the phone began at a random door, and one time in five that was the home.

**Fix.** It draws from the other doors, in the Python client too.

**Test.** `a_home_that_shows_only_its_entrys_full_placard_cant_shut_its_phone_out`, unchanged.
