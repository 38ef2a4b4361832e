# Volunteers were asked for too thin a line

**Found by** a model reviewer who compared the documents. The guide asked for 100 Mbit/s and gave 200 as a sample cap, while entries fill 250.

**Cause.** The guide was older than the charter's `least_line`. So was `doctor`, which passed any cap from 100 up.

**Fix.** Both go by `least_line`. The same reading corrected what the documents said of the monthly cap, lapses, an old `data/`, expulsion and a verdict's time.

**Test.** `a_cap_below_the_networks_least_line_is_warned_of`.
