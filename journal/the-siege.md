# The siege with doors

`siege.toml` as written, with a connection for each packet and `--settle-s 240`, on virtual machines in one site. The released
version confirmed 74.0%, and named sound links for 689,150 tries. The target is 99.99%, a p99 of 2.5 rounds and every promise. **No run met it.**

## Every run

All had 8 hosts for authorities, mailboxes and desks, and 9 for witnesses. Hosts had 2 to 4 cores.

| Run | Code | Relays' and phones' hosts | Confirmed | p50, p99 | Tries that named sound links | Notes |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Doors, before the last [limits on retries](retries-under-load.md) | 75, 44 | 81.0% | 1.14, never | 7,951 | A third of the phones' hosts saturated. 121 tries had no verdict, 18 verdicts were late, one confirmed reply was never shown and 3 sound links were cut. We suspect those hosts, and didn't show it |
| 2 | `bf2f731` | 120, 110 | 98.76% | 1.05, never | 0 | No other loss. 4 sound links were cut. 1.06 uploads a packet, a median batch of 2,897, and 472 MiB a relay |
| 3 | With earlier doubts, and proofs repeated to the entry | The same | | | 0 | We stopped it at 200 s to try run 4 |
| 4 | As 3, with one more try after a crowded round | The same | | | Over a million | Collapsed at the kill and stayed at a third of the load. We stopped it at 510 s |
| 5 | As 3 | The same | | | Over a million | The same collapse. We stopped it at 520 s |
| 6 | `44da21d`, without either change | The same | | | Over 800,000, and 17,625 before the kill | The same collapse, to a sixth of the load. We stopped it at 385 s |

All but run 1 have more hosts than the released version's run had.

## Where run 2's tail came from

- **The kill.** Cheats had closed a quarter of the cascades, and the kill left 16 to 18 open for four rounds. Those filled, bulletins said "crowded",
  and phones gave up 750,000 packets: 97% of all that were unconfirmed. The repair then came, and 99% were confirmed from the second round after it.
- **Each document's first round.** Relays that withhold or file false notices are placed again at every repair, and each stalls one full batch.
  Those phones waited for a notice, and so missed the next close.
- **Waits of 7 rounds.** We think that entries asked for more time for batches that had not moved. They now ask only once a later hop has signed.

The 4 cuts are probably the fault of seeds 2768, 4488 and 7451: a hop that lacks a proof sends a batch to one that has it, which refuses. Proofs are now repeated upstream.

## Two changes that we took out

- **Doubting a missing receipt sooner than missing answers**, so that a stalled batch's phones make the next close. Where a round's p99 was known
  before the kill, it was 1.8 to 3. But both runs that reached the kill with it collapsed there. We blamed it and took it out (`44da21d`).
  Run 6 collapsed without it, so that guess was wrong too.
- **One more try, four rounds after a crowded round.** We first blamed this for run 4's collapse. Run 5 didn't have it, and collapsed too.

So **the present code collapses at the kill**, and we don't know why run 2 didn't. It may have been lucky, the hosts may have slowed,
or the cause came in after it: escorts from a suspect's first round, phones' signed time and early slots, or proofs that are repeated.

## What to try next

1. Run `bf2f731` again and bisect from there. Then open a cascade that holds a relay with several standing cuts only once a probe returns, so that its first stall holds no phones.
2. Let a cascade's room grow beyond 50% of a round when bulletins list many as closed. The cluster's lines had room to spare.
3. Make the repair after a mass failure sooner than five rounds.

## Seeds

Of the simulator's first 10,000 seeds, run just before `44da21d`, six fail.

| Seed | What breaks |
| --- | --- |
| 4072 | A stonewalling entry harms 95 packets and is not expelled, while its mates' disks fail. Not traced |
| 5936, 6059 | An honest relay restored from an old disk lacks its mix key for a term, refuses each probe, and is charged more lapses than it had faults |
| 4821 | A relay that harms one packet of a chosen source is not expelled. Not traced |
| 5967 | An expulsion is a document late. Not traced |
| 9767 | A sound link is cut. Not traced |
