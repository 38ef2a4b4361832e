# A thousand relays

The question was what gives first at 1,000 relays and 400,000 packets a second. One machine can't carry that, so we measured what grows with the relays apart from what grows with the packets.
`scenarios/thousand.toml` itself has not been run.

## With the relays

`thousand-thin.toml` has every server and every witness's loop of the full size, with 4,000 packets a second. It ran three times for 28 s on 32 idle cores without AVX-512. Each run confirmed every packet and kept
every promise, with a p99 of 1.35 to 1.39 rounds.

| Role | CPU-seconds in a run of about 65 s | Each | Memory |
| --- | --- | --- | --- |
| 1,000 relays | 440 to 540 | Under 1% of a core | 25 MiB |
| 9 witnesses | 105 to 128 | A quarter to a third of a core | 90 MiB |
| 120 replicas | 73 to 85 | 1% | |
| 9 authorities | 4 | Under 1% | |

A witness sends 1,200 loops a second, at about 320 µs each on a Zen 5. A fifth of that was building them, and 9% making tables of multiples for keys whose tables were gone by the next round.
A key now earns its table by 64 offers among the last 32 keys. We reckon that saves a witness 5%, and did not measure it.

## With the packets

A cascade carries 2,000 a second, as at the brief's spike, so a relay takes a tenth of a core. Each mailbox gets about 10,500 packets a second with noise, and 110 Mbit/s.

Opening a packet takes 4 µs, or 11 to 21 without AVX-512. That was up to a fifth of a witness's one thread, in bursts, since all slices come at the same moment of a round. The pool now does it, in runs of 128.
The slice stays in the backlog meanwhile, so repeats, turns and limits work as they did. A short slice that comes alone is still opened at once, since waking a thread costs as much as a dozen packets.
Checking, answering and sealing stay on the machine's thread. From the profiles we put those at 3 µs a packet for a witness and 10 for a replica.

## What gives

By these sums no role's thread does: a witness's is the fullest, at about two fifths. The runs of the siege on separate machines showed two things that one machine hides.

- **Mailboxes' hosts.** All slices come at once, so replicas that share a few cores finish together, and late: 1.2 s where the lines allow 0.4. A replica needs a core in that moment, not on average.
- **A witness's line under a flood.** One took in 833 MB in ten seconds, against its usual 140, while it began 33 fetches of trails. When an entry's trail is slow, a witness asks the other four relays
  for theirs, and its budget is not charged for copies that come after the first. So a slow line is given five times as much. We read that from the code. The copies have since been charged, as they are asked for.
