# An epoch ran over after two seats had come back amid drains

This is open, and untraced.

- **Found by** a model tester of the path's fixes, in 1 of 255 simulated scenarios.
- **How it showed.** Two authorities of four were down for 23 rounds, while the ten relays froze, paused and drained in turn. The epoch ended 26 rounds late. The build before the latest fixes passes the same scenario, but deals it differently.
- **A guess.** Two seats that start together listen for eight rounds, and then wait for most placed relays. The checker may allow too little for that, or the drains may prolong it.
- **Test.** `an_epoch_ends_in_time_once_two_seats_are_back_though_relays_keep_draining` is expected to fail.
