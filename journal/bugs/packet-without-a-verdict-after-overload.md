# An accepted packet had no verdict when an overloaded run ended

- **Found by** a model tester, in one run of `siege-fifth` on an earlier version: one packet in two million, with the settling cut short.
- **Not reproduced.** We ran long overloads with kills, restarts and a cheat in the simulator, and `small.toml` and `mixed.toml` on starved cores. No run that was let settle left a packet without an outcome. Runs that were cut short did. `siege-fifth` itself was not run again.
- **Test.** `every_accepted_packet_has_a_delivery_or_a_verdict_once_a_long_overload_has_ended`.
