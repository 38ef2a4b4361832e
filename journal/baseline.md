# The baseline

Commit `3720bf6`, tagged `baseline`, is the first version that carries a tip end to end. Every key exchange in it
is the library's. `demo --once` passed in 4.6 s.

We timed it against `a58b647` with `lanternwire-lab run scenarios/small.toml`, alternately, three times each, on an
otherwise idle 32-core AMD EPYC (Zen 3). That processor has no AVX-512, so the batched X25519 did not run. All six
runs kept every promise and confirmed every packet.

| | Baseline | `a58b647` |
| --- | --- | --- |
| p99 wait, rounds | 2.05, 1.90, 1.90 | 1.24, 1.21, 1.23 |
| Entry, µs a packet | 124, 125, 122 | 122, 127, 129 |
| Middle | 67, 68, 65 | 64, 65, 66 |
| Mailbox | 185, 191, 186 | 174, 176, 183 |
| Phone | 392, 388, 379 | 410, 412, 430 |
| Largest relay, MiB | 21.2, 20.9, 21.5 | 17.8, 17.9, 18.0 |

Without AVX-512, then, waits fell by a third, a relay's cost is a tie, and a phone's is 6% worse. With it, one hop's
computing went from 31 µs to 11 (`batched-x25519.md`). We have no alternating timing of whole processes on a
processor that has it.

## Faults and cheats on 0.1.0

Zen 5 and Zen 3 are 32 virtual cores of an AMD EPYC, with and without AVX-512. A cluster's machines had 2 to 8 such cores.

Measured on version 0.1.0, on one cluster machine of 4 cores unless marked. Each run lost nothing in silence, showed nothing twice and expelled no honest relay.

| Scenario | Result |
| --- | --- |
| `dropper` (Zen 5) | Only the dropper expelled. Its cascade closed in 2 rounds, after 14 packets |
| `one-percent` (Zen 5) | Four cheats' cascades closed in 1, 1, 1 and 2 rounds, after 5 to 9 packets. In the simulator, 494 of 500 met the aim of 3, and the rest took 4. Four cores are too few for it, and it exits 1 there |
| `one-loop`, `colluders` | One harmed packet expels its relay |
| `pauses`, `rolling-upgrade` | No link cut, and every packet confirmed |
| `long-pauses`, `disks` | Links cut, and nobody expelled or suspended |
| `hostile-third` | Over 23 epochs 11 liars were expelled, and none escaped. p99 3.3 |
| `churn` (Zen 5, 7 cores) | Every message arrived, and 90% of packets were confirmed. 16 killed relays were suspended. On four cores nodes waited seconds for CPU, 615 tries named sound links, and it exits 1 |
| `half-partition` | 99% confirmed again within 10 rounds of healing |
| `directory-*` | One document an epoch with two liars, three down, five down, and all restarting |
| `three-sites`, on nine machines with six power cuts and two partitions of 15 rounds | Every promise held and every message arrived. 99% of packets were confirmed again from the round of healing |
| `long`, in the simulator | 300 relays kept every promise for over 100 epochs |

About one drawn seed in 150 fails. Most have four seats, of which one is silent while another restarts, so that an epoch runs over. [The journal](bugs/seeds-that-passed-by-luck.md) lists those that are known.
