# An entry with more phones than connections

## The problem

With 20,000 descriptors an entry holds 12,000 connections. It tells further phones `Taken`, and they collect later. One
cascade at 10,000 packets a second, each on its own connection, confirmed 5% in one run and about 2% in another. In
the second the entry held 15,400 descriptors, its listen queue was full, and it logged shedding 33 times.

We found four causes by reading the code, and fixed them together, so we can't say how much each one cost.

| Cause | Change |
| --- | --- |
| A turn accepted 256 connections and served 256, but each needs serving twice. Unanswered ones piled up until the port shed phones, which resent | A turn reads what it accepts, answers it in the next, and finishes up to 512 |
| All of a batch's phones collected within a fifth of a round, usually too early, and again up to six times | `Taken` says when, from the cascade's recent journeys, spread over a round |
| A phone that had been told `Taken` still resent at 1.75 rounds, and stopped collecting at 4 | Both times move with the visit |
| A witness's `Returned` ended a try whose answer was on its way, and the phone complained | The entry gets a last call |

That is `fd12a39`. The port stopped shedding, and goodput stayed level at about 4,200 a second on a starved host.

## Past capacity

A refusal costs an entry a connection, which is about a third of what a packet costs it. So what matters is how often a
refused phone comes back.

| Change | Commit | Why |
| --- | --- | --- |
| A second thread closes connections in a rush | `40f21d8` | Closing and writing were half of the entry's profile. In a later one that thread had a third of the samples |
| A packet rests after a few `Busy` | `01ebb46` | It could make 70 tries. Full entries now see about 12 |
| A phone stops connecting when its round ends | `01ebb46`, `f37634a` | The kernel repeats a dropped attempt for seconds, and the entry could only refuse it |
| Uncollected answers are held for 10 rounds | `01ebb46` | 895 accepted tries got no answer in 10 s. We took it that their visits came too late |

## What lost: refusing when the port is behind

We expected that an entry whose listen queue stayed non-empty should answer `Busy`, to keep its time for the phones that
it already owed. `01ebb46` did that, and `e68d909` took it out. We gave an entry a quarter of a core and 4,000
descriptors, and offered it packets for 40 s. Each row is one run, in the development profile.

| Rule | Offered a second | Confirmed a second, in each 10 s |
| --- | --- | --- |
| Refuse when behind | 3,000 | 1,100, 1,607, 1,283, 993 |
| Take what it reads | 3,000 | 1,765, 2,516, 2,266, 2,417 |
| The same | 5,000 | 1,105, 1,436, 1,161, 1,293 |

A served phone goes away and a refused one comes back, so refusing made more connections than it saved. The only free
refusal is the kernel's, when the listen queue is full.

## Where it stands

`one-cascade` with short tips and a connection a packet, for 24 s (32 s with rounds of 4 s, and batches of at most 32,000).
Each row is one run of a release build, with the whole lab on 8 cores of a busy Zen 5 and 40 s allowed for settling.

| Round | Offered a second | Confirmed | p99, rounds | Accepted tries that got no answer |
| --- | --- | --- | --- | --- |
| 4 s | 7,500 | 100%, with no packet sent twice | 2.75 | None |
| 4 s | 15,000 | 82% | | 0.4% |
| 2 s | 7,500 | 100%, with no packet sent twice | 2.19 | None |
| 2 s | 10,000 | 100% | 3.87 | None |
| 2 s | 12,500 | 98.6%, about 10,000 a second | | 0.2% |
| 2 s | 20,000 | 35%, about 4,000 a second | | 9%, and most of their traces had not ended when we stopped the run |

In the three runs that failed, the phones' processes were short of CPU too.

## What is left

- At twice its capacity an entry's goodput is steady, but about half of its best. The phones' processes had few
  descriptors in that run too.
- A full listen queue drops visits and new packets alike. With the whole host starved, and phones paused for up to 4 s,
  0.9% of accepted tries had no answer by their tenth round, and the table has worse. Such a phone complains. Keeping
  some connections for phones that already hold a receipt is the next thing to try.
- An entry can now hold a packet up for under six rounds without signing anything. We accepted that, since the
  alternative is a second packet for every slow batch.
