# One thread, one loop, and five system calls a packet

## The problem

Every role needs sockets, and a relay has one core for them and its cryptography together. An entry
takes a new connection for each packet, and should cost no more than 63 µs a packet in all.

## What was chosen

A plain `mio` loop with buffered `rustls`, and no async runtime. We built no Tokio version to
compare. The reason was control over order: links before the public, a bound on each part of a
turn, and reading before timers after a pause.

New public connections gather for a 200th of a round, at most 20 ms. By then a request has usually
arrived, so its connection is never registered with the poller. That left accept, read, two writes
and close, and the last write shares a segment with the close. [the-seal.md](the-seal.md) has the
longer exchange with a door.

## What it costs

All figures are from a 32-core AMD EPYC (Zen 5) with other work on it, at a load of 20 to 135. They
are good for comparing runs made side by side, and too high as absolutes.

`cargo run -p lanternwire-node --example cost -- 1500` runs the driver under machines that compute
nothing. It gave 52 µs a packet at an entry and 8.5 at a middle relay, before the allocator change
below. In a profile at 2,000 packets a second, 91% of the entry's time was in system calls. 32% was
the kernel's receive path, which on loopback does the phone's half of TCP on the sender's time.

The rest is from the lab, with one cascade, 2,000 packets a second and 4 s rounds. Each change ran
twice, at the same moment as its control.

| Change | Entry, µs | Middle, µs | Largest relay, MiB | Kept |
| --- | --- | --- | --- | --- |
| Control | 79.4, 78.8 | 27.0, 25.6 | 157, 155 | |
| glibc keeps freed blocks (`memory.rs`) | 79.0, 78.1 | 20.7, 20.1 | 162, 158 | Yes |
| Control, with that | 77.3, 74.3 | 20.6, 19.3 | 157, 160 | |
| Phones nap 1 ms between reads (25f6c90) | 79.2, 74.7 | 21.2, 19.2 | 160, 156 | No |

Page faults and `brk` had been 17% of a middle relay's samples, which is what led to the first.

The nap was a wrong guess. A spin lock's release was the top symbol at the entry, and we took it for
the cost of waking the phones' process. Removing most of those wakings changed nothing.

The entry missed 63 µs in these runs. Its four kinds of socket call were 54% of its time, and the
protocol needs all of them: acceptance and answer are two moments, so they are two writes.

## The awake clock

A stop by SIGSTOP, a swapped-out process and a stuck disk look alike from inside: a long gap between
two clock readings. So the loop never sleeps longer than a tick (an eighth of a round, at most
250 ms), and a gap counts for at most a tick and a half. Long computations are left out too. That
only ever delays blame.
