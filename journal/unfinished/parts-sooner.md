# Dividing rounds sooner

`parts-sooner.patch` has an entry divide a round by the least load of its last two rounds, not eight. A whole round's trip takes [twice as long](../the-trip.md) as that of three parts.

In one simulated run each of that spike, the rounds with a p99 wait near 2.0 fell from nine to three. The others have 1.4. The median wait of the 22 rounds fell from 1.37 to 1.17. Other changes lay between the two runs.

It is not applied, because its cost has not been measured. After a lane has been moved here for two rounds, or a flood has lasted as long, the next two rounds' batches hold half of the usual crowd or less. Today that takes eight rounds.
What is left is to count such batches in the siege, and to run the anonymity suite on them.
