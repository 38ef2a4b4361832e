# Making CI quick

`.ci/run` took 15 to 32 minutes on 32 cores, and sometimes failed good work. The aim is 12.

## What was wrong

- The tests on real clocks began while the mutants, the emulator's build, the lints and the fuzz targets were still compiling.
- All unit tests counted as timed. So the source's 184 simulated tests, of up to 95 s each, ran at full priority beside the real ones.
- Each folder of Python tests ran in one process. `acts` has 40 tests of about 24 s each, which is 16 minutes on any number of cores.
- The bindings' generator was a feature of the source's library. It changed the features of `serde` and others, so the library was built twice.

## What each part costs

Measured on 4 cores of a machine whose other 28 were busy, with incremental builds. Simulated tests ran under the timed ones, as in CI.
Seven of them used 19% less CPU in sum when they were run again at normal priority, so a quieter machine may do better.

| Part | Core-minutes | Longest piece | How it was counted |
| --- | --- | --- | --- |
| Building the Rust tests | 43 | 102 s for all, on 32 cores | Measured |
| The bindings and the Python linters | about 13 | | 17.5 measured, before the generator was parted from the library |
| Clippy, rustdoc, the fuzz targets, `cargo deny` | about 22 | | Clippy 5.7, rustdoc 1.8, the fuzz targets over 7. `bench` and `cargo deny` are guesses |
| Timed Rust tests | 6 | 155 s | All 334 |
| Browser tests | about 50 | 46 s | 82 of 229 |
| `acts` | about 17 | 68 s | 20 of 40 |
| Other Python tests | 23 | 181 s | 496 of 514 |
| The anonymity experiments, in one test | 26 | At least 3.3 minutes, on its 8 threads | Measured |
| 300 drawn seeds | 40 | | 40 seeds |
| Other simulated tests | 145 to 180 | 159 s on one thread | 289 of 1,892, most of them drawn at random. A few tests cost most, so this is the weakest figure |

On 32 cores that is 2.5 to 3 minutes of building and then 9.5 to 10.5 of tests: **12 to 13.5 minutes by this count.** No single piece
is near that long, so the limit is now the CPU in all, and a better order would gain little.

## What was done

| Change | Gain |
| --- | --- |
| The mutants, `.ci/phones` and the Debian package moved to `.ci/full` | 29 core-minutes for the phones' targets, and the mutants' builds, which were not measured |
| The Python tests use the program that the Rust tests built. `.ci/full` gives them the package's | One build of the program and all that it depends on |
| The generator is a crate of its own, built without optimisation | About 5 core-minutes, in the longest chain of the build. Its output is the same, byte for byte |
| nextest and xdist share out the tests, the longest first | The longest piece went from 16 minutes to about 3.5 |
| No test starts before the last build has ended, and simulated tests give way | No compiler beside a timed test |

The ten longest simulated tests run at nice 19, and the others in the idle class. Both give way to a timed test, but the first has five times the
weight of the second. Without that, a test of one thread would get no more than each of the 32 threads of a test of many seeds, and would end alone.

A demo takes 8 s and 7 CPU seconds to start, and 0.55 of a core while it idles. One demo for each worker would start fewest, but then a test's
neighbours would differ from run to run. One for each test would cost about an hour of CPU. So each file has one, and slow files are cut into runs that have one each.

## What failed, and what was left

- **A wrapper in `sh`** broke the lab's tests. Dash drops `CARGO_BIN_EXE_lanternwire-lab` from the environment, because of its hyphen.
- **Choosing the timed tests by who depends on the driver** took in nearly all of them, since nextest follows the dependencies of tests too.
- **Tuning `malloc`,** which is about 11% of a simulation's time. On seven tests, a larger cache and huge pages gave from 16% less to 26% more, and nothing in sum.
- **Profiles, the linker and the number of test programs** are as they were. The Rust tests' build is a ninth of the whole, and the simulations need its optimisation.
- **A process for each test** repeats a run that tests once shared: about 5 core-minutes for the checker's 47 tests, and 1.4 for one overload.
- **Pages against a simulated mailbox** were not built. In 30 s of the page tests the demo's servers had half of the CPU, Chromium 29%, and desks and phones 20%.
  So it would save about 25 core-minutes, or 50 s of the run. That is the next gain, once the mailbox's protocol has settled.

## Measured

The count above was too hopeful. With gateways, a clean clone took 19 minutes 18 seconds on 32 cores: 4 minutes of building, and then 15 for the Rust tests.
The Python tests took 8.5 of those, with half of the CPU in their demos, and the simulations got only what was left. **The aim of 12 is missed.**
