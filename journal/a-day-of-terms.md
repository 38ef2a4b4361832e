# Simulating a day of terms

## The problem

Rests last two terms and more, so only a long run shows what they give. A day of 300 relays is 21,600 rounds, and a round took the simulator
about a second however many threads it had. Threads shared out one millisecond at a time, which even under attack held about seven bursts of work.

## What each change gained

All are on eight virtual cores of an AMD EPYC with AVX-512, whose speed varies by a fifth from one minute to the next. The first table is
`obstruction-day-fifth` once its obstructors rest. Its second row has several changes, which were not timed apart.

| Change | A round |
| --- | --- |
| Each node works ahead by the least delay, which the seed drew as 6 ms | 600 ms |
| Every delay is 40 ms, the waste below is gone, and glibc has huge pages | 140 ms |

| Change, each against the run before it | Time saved in a short run with no obstructor |
| --- | --- |
| mimalloc | 14% |
| glibc with huge pages and larger caches | 15% |
| jemalloc with huge pages | 35% |
| Threads look for work and don't sleep | 17% |
| One queue with the busiest nodes first, together with faster hashing | 15% |
| One unit of code generation in place of sixteen | Nothing |

The allocator's rows are each against plain glibc. It stays out of the program, because the same program measures relays' memory on real processes.

A longer delay helps twice. Nodes work alone for longer, and with a fixed one the nine pongs come in one burst. 40 ms is half of the siege's round trip.

## Waste in the shipped code

| Found | Share of the work |
| --- | --- |
| Each thread checked each signature again. They now share what they remember | 10% |
| Each pong made a server walk every directory that it holds | 5% |
| Each comparison of two ids called `memcmp` | 5% |
| Authorities sent their whole pool to each witness every other second, and witnesses threw it away | 4% |
| Each poll searched every cascade for the relay's place | 3% |

## Every run

None suspended an honest relay, rested an honest pair or broke a promise. We aimed at 45 minutes a day, and the fifth misses that.

| Code | Delay | Terms | Carrying with 60 obstructors | With 100 |
| --- | --- | --- | --- | --- |
| `92fb4cd` with the first changes above, and the older `obstruct` and disputes | 40 ms | 24 | 35.8, in 62 minutes | 19.8, in 58 |
| `f9aefa6` | 40 ms | 24 | 35.9, in 57 minutes | 19.9, in 32 |
| `f9aefa6` | 6 to 24 ms, as the seed draws | 4 | 35.8 | Not run |
| `f9aefa6` | 33 to 133 ms | Half of one | 35.4 | Not run |
| `0840336` | 40 ms | 4 | 35.8 | 19.8 |

## What we didn't do

| Option | Why not |
| --- | --- |
| A longer tick | It changes every seed's result |
| Remember a signature as good when it is made | It saves about 5%, and leaves a trace of all that a desk has signed |
| One memory of signatures for the whole process | A phone's would outlive the thread that filled it |
| Share X25519 results between a sender and a relay | The shipped code would need a place that keeps secrets |

What remains is a fifth of the time in the world's own bookkeeping, on one thread, and witnesses building loops one layer after another.

## What we got wrong

We first chose a seed for its long delays, 33 to 133 ms. After 430 rounds there were still 60 cascades, a repair came every eight rounds, and 1,776 links were cut.
A relay took any pong that was 100 ms slower than the best as a sign that its own line was full, so on such paths it disputed nobody.
It now goes by the usual round trip. With `delay_ms = [33, 133]` all sixty rest within 40 rounds, and 35.4 cascades carry over half an hour.

## Two whole days in detail

Both runs kept every promise on `f9aefa6`, with a constant 40 ms, eight virtual cores of an AMD EPYC and under 14 GB of memory.

| | 60 obstructors | 100 obstructors |
| --- | --- | --- |
| Cascades carrying, on average | 35.9, with 34 wanted | 19.9, with 18 wanted |
| Hostile share of placed relays, on average | 0.10% | 0.26% |
| Wholly hostile cascades | None | One, for 48 s |
| Honest relays suspended | None | None |
| Honest pairs rested | None of 474 pairs | None of 787 |
| Most honest relays resting at once | 60 | 100 |
| Slots confirmed | 96.6% | 90.3% |
| Slots for a tip's fragment, median and p99 | 2 and 5.5 | 2 and 6.3 |
| Time to run | 57 minutes | 32 minutes |

These obstructors rest for nearly the whole day, so the runs say little about relays that behave well in order to be placed together.
