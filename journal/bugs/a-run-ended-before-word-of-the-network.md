# A background run ended before word of the network came

**How it showed.** `run_for` returned at once, with no packet, if `network_changed(true)` came 50 ms after it.

**Cause.** Any run ended while the last word was "no network". A system starts a waiting job just as the network returns,
and tells the app of that on another thread.

**Fix.** A run without a network sleeps until it has one, or until its deadline. So it also outlasts the gap between Wi-Fi
and mobile data. Ordering the samples' calls would have mended neither that gap nor other apps.

**Tests.** Two in `crates/apps/source/src/handset/online/wakings.rs`.
