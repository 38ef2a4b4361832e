# The phone library and pictures

`library-and-pictures.patch` has both, with their guides and journal entries. Apply it with `git apply --3way`. It was not landed because it met the new replies and rides too late to be tested with them.

**The released phone has the data fault that this patch mends.** Awake for 1% of the time in short runs, with one newsroom that has no keys, it used 462 MB a month in simulation. The target is 30.

## What has passed, before replies, rides and charters

- Pictures: 5 tests in a browser and 15 by commands. The library: 7 of its lifecycle, and the installed wheel's sample, through the Python bindings.
- On emulated aarch64: the tests of the source's, the pictures' and the cryptography's crates.

## What is left

- A picture with no text was dropped by the desk. That is mended, and the bindings' picture test must confirm it.
- `month.rs` has not run since the fix for keys, so 30 MB is not shown. Put its figure in docs/performance.md, to which the guide points.
- `.ci/phones targets` has never passed: its stand-in for AWS-LC lacked a setting, which is added but untried. `.ci/phones packages`, the Kotlin sample and `.ci/phones install` have never run.
- Not run: the desk's test of hostile pictures, `Body`'s own test, the picture fuzzer, and the older browser and command tests. No test counts a running phone's wakings between slots.
- Nothing has been linked for, or run on, Android or iOS.
