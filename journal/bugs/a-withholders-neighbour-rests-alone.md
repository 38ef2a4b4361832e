# A withholder's neighbour rests alone

- **Found by** a model developer, in one run of `siege-fifth.toml` on 87 machines. Still open.
- **What the logs show.** The relay was second in a cascade whose entry withheld batches. It filed twelve notices, but signed no dispute. About fifteen rounds after the first, the third hop disputed it.
  The next document suspended the entry, and rested this relay alone. It had no pauses and no strain, heard all nine witnesses, and carried no batch in those rounds.
- **Likely cause.** That is how a relay behaves once it has pleaded a setback. With no pause, that would come from its witnesses' pongs, which crossed the hosts' tunnels. Its status doesn't show its setback, so we can't confirm it.
- **Next.** Put the setback and its cause in the status, and look for it on machines again.
