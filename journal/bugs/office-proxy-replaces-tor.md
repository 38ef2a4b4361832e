# An office's proxy took the place of Tor

**Found by** two model testers, of the clients and of secrecy.

**How it showed.** With `HTTPS_PROXY` set, a phone that remembered Tor went over to that proxy if its note was damaged, or if `proxy --off` was refused.

**Cause.** A damaged note counted as none. `--off` forgot the proxy before it looked at the environment, and looking remembers.

**Fix.** After damage only `ALL_PROXY` counts. `--off` checks the environment first, and changes nothing if it refuses.

**Test.** `test_an_offices_proxy_never_takes_the_place_of_tor`.
