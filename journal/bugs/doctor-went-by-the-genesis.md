# `doctor` blamed a right clock before the start, and tried addresses that had been left

- **Found by** two model testers, of the operators' tools and of a witness's pongs.
- **How it showed.** Before a network's start, `doctor` warned that the clock was off by the time still to go. For a replica or a seat that had been admitted, moved or rekeyed, it said that there was no address, or tried the old one.
- **Cause.** A witness's time stands at zero until the start, and was taken for a reading. Addresses came from the genesis.
- **Fix.** A time of zero is no reading while our own clock is before the start. Addresses come from the newest directory that a witness holds.
- **Tests.** `doctor_blames_no_clock_before_the_start`, and the move of the replicas in `a_coalition_founded_by_the_guide_…`.
- **Cost.** None.
