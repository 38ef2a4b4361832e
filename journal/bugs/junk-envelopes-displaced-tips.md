# Junk envelopes displaced confirmed tips at the desk

- **Found by** reading the desk's code, to state a bound on floods. No test had ever filled the store of unfinished envelopes.
- **Cause.** An opener costs no work, and nothing tells one that will never be finished from a slow source's. Past 64 MiB the desk dropped envelopes at random, and tried another choice once a day.
  A flood at the mailbox's ration brings 44 million openers a day, of which 250,000 fit. So by calculation a tip had one chance in 200 a day, until it expired.
- **How it showed.** 1,100 long envelopes, two minutes of the ration, left three of ten confirmed tips unshown.
- **Fix.** Nothing is dropped. What outgrows memory is written to files that never change, and each pool's second pass goes through them. `a_flood_of_envelopes_that_never_end_…` tests that, with a crash and with the files lost.

| Rejected, on paper | Why |
| --- | --- |
| Work for each opener, keeping those with most | A phone can spare about 2¹⁶ hashes, and one graphics card outbids that for the whole ration |
| Drop the oldest | A locked phone may take days, and a day's pool has no order |
| Fetch everything again each day, into one spool | The work grows with the square of the flood's length |
| Check the files only against days' pools | It needs a second fetch, and delays tips by two days. A desk that falls behind comes to read hours' and days' pools anyway |

A flood of days was not run. On a disk in memory, 1,100 to 4,400 long envelopes took 80 to 296 MB, and 133 to 360 ms for each later pool against 4 ms with none.
At 1.2 ms for each MB, a day at the ration adds 64 s to a pool. After three such days a desk would fall back on hours' pools.
