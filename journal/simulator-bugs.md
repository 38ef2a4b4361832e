# Bugs that the simulator found

One bullet for each: the seed or test, the symptom, the cause and the fix. A seed draws the same scenario only at
the commit that found it, since any change to a machine moves the run.

