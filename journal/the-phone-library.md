# A library that a phone can run

## The problem

`Source` ran from its opening until it was dropped. Its driver woke four times a second, and nothing stopped a slot from beginning just before the system froze the app.

## The design

A second driver would have repeated calls, proxies and look-ups. So the one driver got `sleeps`, and a wrapper, `Hosted`, decides when the phone is on the network. Servers still tick, since they
measure pauses by that. `Hosted` hangs up on leaving, and tells the phone only on its return: told at once, it would call the next door.

A run returns early once no slot fits, which depends on the phone's phase and on no message. Events come from comparing what the app could ask for, so no new kind of change can be left out.

## Waking only for work

Off screen, a running phone wakes about eight times a slot, with or without a tip, and spends 92% of its time in sleeps of over a round.

The test that a suspended phone never wakes counted the kernel's switches for two seconds, and passed. But the thread that blurs files' times ran every minute. Stopping it whenever nothing was written
would have let a desk's files date its last tip, so it rests only when the phone says so, and starts again at the next use of a file. The test now watches for over a minute.

We feared that an hourly timer, which is just 75 slots, would miss some phones' slots every time. From cold starts at 24 points of a slot, all runs of 60 s carried a packet, and so did 9 of the runs of 27 s.

## A month's data

`tests/phone/month.rs` in the client's crate starts a phone afresh 27 times a day, for 32 seconds. With 300 relays, and one newsroom of 40 that had no keys, it used **462 MB a month**.
Of a day's 14.9 MB, 13.9 were keys: every start took the network for one that was just starting, and fetched the whole ring again and again. Now only a first start does.

That first run allowed 170 bytes of framing for every message. The test now takes the transport's own sizes, which are smaller for responses. What remains is mostly the survey of seven relays at each
start, and the hourly draws. Asking fewer relays would make a false time easier, so we didn't.

That gave 25.1 MB, but the day happened to have no fetch of keys. With a midnight and two new cards in it, it is **28.0 MB**: a day's 903 KB are 312 of draws, 209 of connections, 166 of surveys, 138 of packets and 78 of keys.

## Checking without a device

No NDK or Xcode was to be had. Prebuilt standard libraries for phones were older than the workspace's Rust, so `.ci/phones` builds them from source. All of the library's tests passed once on emulated
aarch64, which took 69 minutes of CPU with the build. Without the long simulations it takes 23, and the two type-checks take 6.

The first type-check for iOS failed: `nix` 0.30 names constants that `libc` has since dropped there. So the library could never have been built for an iPhone. Version 0.32 compiles.

Debian 13 has a Swift compiler, with which the bindings sent a tip from Linux. CI's Debian has none, and fetching it would take over 2 GB a run, so that step is run by hand.
The background samples compile against declarations of our own. That checks their use of the library, and nothing about the systems.
