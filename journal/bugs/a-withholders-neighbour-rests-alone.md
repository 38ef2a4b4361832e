# A withholder's neighbour rests alone

- **Found by** a model developer, in one run of `siege-fifth.toml` on 87 machines.
- **What the logs show.** The relay was second in a cascade whose entry withheld batches. It filed twelve notices, but signed no dispute. About fifteen rounds after the first, the third hop disputed it.
  The next document suspended the entry, and rested this relay alone. It had no pauses and no strain, heard all nine witnesses, and carried no batch in those rounds.
- **Likely cause.** That is how a relay behaves once it has pleaded a setback. With no pause, that would come from its witnesses' pongs, which crossed the hosts' tunnels. Its status doesn't show its setback, so we can't confirm it.
- **Fix.** A relay [answers only for what it can have caused](../lesser-troubles.md). One late pong in 23 reproduced it in the simulator.
- **Test.** `rough_hosts::nor_does_one_whose_pongs_are_sometimes_late`.
