# The phone library and pictures

`library-and-pictures.patch` has both, with their guides and journal entries. Apply it with `git apply --3way`. It met the new replies and rides too late to be tested whole with them.
It also mends the known issue of a phone's monthly data, and removes that row.

## What has passed

- With replies and rides: clippy, 13 of the 16 tests of pictures by commands, and `month.rs`, at 25.1 MB against 459 without the patch.
- Before replies, rides and charters: the other three, 5 tests of pictures in a browser, 7 of the library's lifecycle, and the installed wheel's sample. On emulated aarch64, the tests of the source's, the pictures' and the cryptography's crates.

## What is left

- `.ci/phones targets` has never passed: its stand-in for AWS-LC lacked a setting, which is added but untried. Its `packages` and `install`, the Android and Swift scripts and the Kotlin sample have never run. The patch's docs/apps.md says that CI checks these, so run them first.
- The day that `month.rs` measures had no fetch of keys, though a real day has one. That should add 2 to 6 MB a month. Make the test include it, and put the figure in docs/performance.md and the journal.
- The bindings' picture test failed, because the desk dropped a picture with no text. That is mended and passes by commands, but this test has not run again.
- Not run: the desk's test of hostile pictures, `Body`'s own test, the picture fuzzer, mypy, `cargo deny`, and the older Rust, browser and command tests. No test counts a running phone's wakings between slots.
- Nothing has been linked for, or run on, Android or iOS. The photographs are synthetic.
