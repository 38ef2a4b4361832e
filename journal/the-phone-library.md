# A library that a phone can run

## The problem

`Source` ran from its opening until it was dropped. Its driver woke four times a second, and nothing stopped a slot from beginning just before the system froze the app.

## The design

A second driver would have repeated calls, proxies and look-ups. So the one driver got `sleeps`, and a wrapper, `Hosted`, decides when the phone is on the network. Servers still tick, since they
measure pauses by that. `Hosted` hangs up on leaving, and tells the phone only on its return: told at once, it would call the next door.

A run returns early once no slot fits, which depends on the phone's phase and on no message. Events come from comparing what the app could ask for, so no new kind of change can be left out.

## A month's data

`tests/phone/month.rs` in the client's crate starts a phone afresh 27 times a day, for 32 seconds. With 300 relays, and one newsroom of 40 that had no keys, it used **462 MB a month**.
Of a day's 14.9 MB, 13.9 were keys: every start took the network for one that was just starting, and fetched the whole ring again and again. Now only a first start does.

That first run allowed 170 bytes of framing for every message. The test now takes the transport's own sizes, which are smaller for responses. What remains is mostly the survey of seven relays at each
start, and the hourly draws. Asking fewer relays would make a false time easier, so we didn't.

## Checking without a device

No NDK or Xcode was to be had. Prebuilt standard libraries for phones were older than the workspace's Rust, so `.ci/phones` builds them from source. All of the library's tests passed once on emulated
aarch64, which took 69 minutes of CPU with the build, so CI leaves out the longest simulations.
