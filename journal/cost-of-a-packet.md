# What a packet costs the whole network

Costs are `cpu_us_per_packet` from `lanternwire-lab run`, in µs. "Total" is a phone, an entry, three
middles, an exit and the mailboxes. There were two 32-vCPU AMD EPYC machines: a quiet one, and a Zen 5
that had other work at a load of 25 to 150.

## The problem, and our wrong guess

On the quiet machine `steady` used every core, and its p99 was 4.3 rounds against a target of 1.5. A
packet cost 2.5 times what it cost on a tenth of the network on the Zen 5. We blamed saturation: shared
hardware threads, cold caches, and 300,000 sockets in the kernel.

The cause was the processor. The quiet machine is a Zen 3 with no AVX-512, so every key exchange there
went to the library. We should have read `/proc/cpuinfo` first. What finally pointed to it was that the
extra time was nearly all user time, and the same 33 µs at every hop.

| Machine | Network | Entry | Middle | Exit | Mailbox | Phone |
| --- | --- | --- | --- | --- | --- | --- |
| Zen 3 | `steady`, saturated | 109 | 53 | 52 | 75 | 458 |
| Zen 3 | `steady` at half the rate, median of three | 112 | 54 | 58 | 86 | 435 |
| Zen 5 | `steady`, saturated by other work | 62 | 17 | 19 | 41 | 135 |
| Zen 5 | A tenth | 59 | 15 | 16 | 59 | 125 |
| Zen 5 | A tenth, built with `no-ifma` | 81 | 32 | 32 | 75 | 295 |

All rows have the changes below. `steady` ran for 20 s with short tips. A tenth is 30 relays, 4
authorities and 40 newsrooms, at 4,000 packets a second for 16 s.

## What we changed

| Change | Commit | Why |
| --- | --- | --- |
| Senders keep 64 tables, and a process of phones keeps to a few lanes | a8c7743 | Ladders were 12% of a phone. With one lane a process, a stalled cascade could use up its descriptors, so each has at least three |
| A packet's layers are sealed in one buffer | 19282e5 | The allocator was about 7% of a phone |
| A finished call ends with a reset | afc9d49 | It spares the entry TIME_WAIT and the update of `tcp_metrics` |
| The lab's nodes are batch jobs, and phones are nicer than servers | 4d6b8ff | A short host should delay its load before its servers |
| Thin LTO and one code unit | f8b4a20 | Some of ML-KEM's intrinsics were calls |

The first four were measured only together. Each pair ran at the same moment, on a tenth, on the Zen 5.

| Pair | Entry | Phone | Total |
| --- | --- | --- | --- |
| Before, and with the first four | 64 → 62, 70 → 72, 67 → 65 | 150 → 129, 152 → 141, 162 → 141 | 333 → 311, 370 → 367, 358 → 338 |
| Without LTO, and with | 70 → 68, 69 → 68, 66 → 66 | 146 → 146, 145 → 140, 143 → 141 | 364 → 357, 355 → 347, 346 → 342 |

So phones gained about 12%, the entry is a tie, and LTO is worth 2%. It takes a clean build of the lab from
54 s to 100 s. Only the first and fourth changes concern the lab more than the product.

## Waits

These are p99 in rounds on the Zen 3, alternating between 8cbd2ca and f8b4a20.

| `steady` | Before | After |
| --- | --- | --- |
| As it is, one run | 4.22 | 3.10 |
| With huge pages for the heap, one run | 3.42 | 3.20 |
| With the disks in memory, one run, to see what they cost | 2.48 | 2.38 |
| At half the rate, three runs | 1.76, 1.30, 1.30 | 1.26, 1.38, 1.30 |

The target is missed on that machine, with or without the changes. On the Zen 5 a total of 308 µs comes to
12 cores, but we never had it idle. Other work left the lab about ten cores, and p99 was 4.8 and 5.0 after
the changes and 3.5 before, at different moments. So on a host that is far too small, nicer phones may
lengthen waits. Every promise held in all of these runs.

## What didn't help

| Idea | Result |
| --- | --- |
| Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | A tenth of the page faults, and the same cost: a phone 455 against 458. Not kept, and it needed no commit |
| Looking for hashes computed twice | We found none worth removing. A hop hashes each packet and answer once in and once out, and its receipts need all four |

## An entry's connections

In a tenth of `steady`, 64% of an entry's samples are in system calls: closing 26%, writing 21%, accepting 8% and reading
3%. On loopback the first two include the phone's side of receiving. There are five calls a connection and no
registration with the poller, so there was little to remove. The driver alone (`--example cost`) takes about 50 µs, and
the target for a whole entry is 56.7.

| Variant, on a busy Zen 5 | The driver alone, two runs | A whole entry, three alternating runs |
| --- | --- | --- |
| Before | 50.8, 58.5 | 87.0, 82.9, 86.6 |
| Acknowledgements ride on the next bytes, and a caller's socket starts non-blocking (`40f21d8`) | 49.1, 52.7 | 87.9, 81.8, 76.9 |
| Also, the entry closes only after the phone has reset | 46.0, 49.8 | |

The whole entry's runs differ by other changes too, and a middle relay moved between 21.5 and 25.9 in them, so we call that
a tie. The last variant spares the entry `TIME_WAIT` and `tcp_metrics`. We left it out
([its patch](losing-designs/late-close.patch)): it holds each descriptor a second longer, and descriptors are what a
busy entry lacks. Sending the receipt only with the answer would save a write, and perhaps 15%. We didn't build that,
because it would delay acceptance to improve a figure.

## What is left

Without IFMA, key exchanges were about half of the total, and most of that was the load generator's. With
[an AVX2 field](batched-x25519.md) under the same tables (4368393), three runs of `steady` for 20 s on the Zen 3 cost
104 to 131 at an entry, 42 to 57 at a middle and 276 to 306 at a phone. The host was still short of CPU, and the
one p99 that we kept was 2.37. Settling was limited to 60 s, which left two replies unfetched in two of the runs.
With IFMA, three fifths of an entry is the kernel's TCP, part of it the phone's half on loopback.

`one-cascade` was not timed on an idle Zen 5 either. At a load of 55 it failed alike before and after the
changes: hops missed their deadlines, the cascade closed again and again, and about half of the packets were
confirmed after 40 s. It had not recovered two minutes after the load ended, when we stopped the longer run. We suspect
that retries refill the only cascade with batches too large for a starved hop, and did not check.

## What the work on overload cost

`steady` for 32 s with short tips, in turn on one Zen 5 with light other work, in µs a packet.

| Commit | Middle relay | Entry |
| --- | --- | --- |
| `abb40e4` | 22.5, 24.1, 24.1 | 79.6, 85.6, 86.1 |
| `7564f9f` | 24.0, 24.7, 25.0 | 78.3, 82.1, 84.3 |

A middle relay costs about 4% more, for long messages in pieces and early peeling. The earlier commit had shown 21.5 some
hours before, when `nym-outfox`'s hop took 56.7. We first took today's 25.7 in the full `steady` for a miss. Then we timed that hop again,
and it took 65.5 to 68.7: the machine itself was slower.

## Waits between 0.1.0 and 0.4.0

Zen 5 and Zen 3 are 32 virtual cores of an AMD EPYC, with and without AVX-512. A cluster's machines had 2 to 8 such cores.

These are of `c2fe3f3`, unless a row says otherwise.
`ebb0eb2` is version 0.1.0, run in turn with `c2fe3f3` on the same machine. Its lab counts a retry as confirmed, and its phones never sleep.
`steady` had 20 s to settle and `small` 8 s, so in both versions some replies were still on their way.

| Scenario | Machine | Target | Result | |
| --- | --- | --- | --- | --- |
| `steady` at `d00dc44`, three runs in turn with version 0.3.0, with `--settle-s 150` | 32 cores of an AMD EPYC, without AVX-512 | 99.99% confirmed, and p99 1.3 | 50%, 56% and 62%, short of CPU, against 28%, 38% and 61%. No link was cut, and nothing was lost in silence. One run of each version kept every promise. The other two left one or two replies unshown when settling was stopped. Those two of this version, and one of 0.3.0, named exits that gave up on a starved witness's mailbox, and one such verdict was late | **Missed** |
| `steady`, three runs | Zen 3 | The same | 94.1%, 94.9% and 97.8%, short of CPU, with no link named. p99 13. `ebb0eb2` confirms 99.99% to 100% | **Missed** |
| `steady` | Zen 5, busy | The same | 81%, short of CPU, with no link named | **Missed** |
| `small` at `6d1dc4f`, three runs in turn with version 0.3.0 | 32 cores of an AMD EPYC | 99.9% | 100% and every promise kept in each. p99 1.21 to 1.23, against 1.24 to 1.26. Five relays took 701 to 708 µs a packet, against 866 to 925 | Met |
| `small`, three runs | Cluster, 8 cores | 99.9% | 100% in each. p99 1.45 to 1.53, against `ebb0eb2`'s 1.20 to 1.31 | Met |
| `small`, two runs on each of three machines | Cluster, 4 cores | 80% | 87% to 98% on two machines, and 56% and 62% on the slowest. No link was named. `ebb0eb2` confirms all | **Missed** on one |
| `doors-shut`, `doors-swallow` | Simulated | 95% | 98.8% and 96.1% | Met |
| `doors-keep` | Simulated | 95% | 94.7%. Most is lost while two of those relays are entries | **Missed** |
| `slow-path` | Zen 5 | Tips and replies arrive over a round trip of 3 s | All 92 | Met |
