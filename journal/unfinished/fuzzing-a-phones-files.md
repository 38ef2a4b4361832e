# Fuzzing a phone's files

Apply it with `git apply journal/unfinished/fuzzing-a-phones-files.patch`. It adds the targets `vault`, `recent`, `outbox`, `diary` and `flight`.
Each gives its input a true seal or digest, so that it reaches the parser. They need a `fuzzing` feature in the `source` and `client` crates.

**It also mends four faults.** Each needs a true seal or digest, so only a bug could write such a file.

| Fault | Found by |
| --- | --- |
| A change with no pieces, in `recent`, panics | The fuzzer |
| A count of refusals out of range overflows a shift in the outbox | The fuzzer |
| A circle of changes in `recent` takes all memory | Reading |
| So does a huge length in a vault, whose decoder reads endless zeros | Reading |

**And it lets the older targets start.** Those that use the sampled network stopped at "the scenario gives other keys now" once the lab's default parameters had changed.
CI only compiles the targets, so it can't notice that. The patch compares the keys alone.

**State.** The targets pass clippy on today's code. They ran for only 20 to 30 s each, on starved cores and before rides: `flight` 64,595 inputs, `diary` 35,181,
`recent` 1,685, `outbox` 332 and `vault` 213. The two crates' own tests have not run with the patch.

**Left to do.** Run those tests, and each target for ten minutes. `vault` and `outbox` do under ten inputs a second on a busy core, and should be quicker.
A founding meeting's messages have no target, since their types are in the program's crate.
