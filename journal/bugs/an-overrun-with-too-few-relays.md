# An epoch ran over while too few relays offered themselves

- **Found by** the simulator, in seed 102001694.
- **How it showed.** With four seats, of which one equivocated and one had an old disk, an epoch ran over by 19 rounds. We had put that down to the seats, and were wrong.
- **Cause.** Traced on 0.5.0, every seat was waiting for relays of five operators throughout. Of 15, two were expelled, one was paused, five had failing disks, and the rest drained in turn, so at most four were live. The checker counted a draining relay as ready to serve.
- **Fix.** None in the product, which rightly kept the old epoch. The checker leaves a relay out from the start of its drain until it runs again.
- **Test.** `every_seed_that_has_been_mended_still_passes` runs `seeds/102001694.toml` as it was drawn, with no waiver.
- **Cost.** None.
