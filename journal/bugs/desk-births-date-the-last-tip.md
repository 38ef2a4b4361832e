# Two files' births dated the last tip

**Found by** a model tester of secrecy.

**How it showed.** Their distance counted the hourly files that were made between.

**Cause.** Blanks were taken in the order of their births.

**Fix.** They are drawn at random.

**Test.** `blanks_are_not_taken_in_the_order_of_their_births`.
