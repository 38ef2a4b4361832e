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
