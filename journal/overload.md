# What happens when the open cascades are too few

## The problem

The simulator ran `siege.toml` at a 400th of its load with a p99 of 2.9 rounds, and we expected real machines to
add a little. It also showed the open cascades falling to 16 of 55, and we didn't work out what that meant: batches
of 30,000 packets, 70 MB, over each link in each round. The simulator has no bandwidth.

## Five runs

All had 300 cores for the relays, on virtual machines in three sites 80 ms apart. Their traffic went through
user-space tunnels that use the same cores. We stopped the first four once their course was plain.

| Commit | Phones | Hosts' TCP buffers | What happened |
| --- | --- | --- | --- |
| `7ff1734` | 96 cores, a connection a packet | 4 MB | From 90 s the phones' processes vanished. We take it that they used up their descriptors and could not read their own files; with a reserve (`404e2cf`) it didn't recur |
| `404e2cf` | The same, in 240 processes | 4 MB | The phones' hosts were saturated. 75,000 of 120,000 packets a second were confirmed at 160 s |
| `404e2cf` | 240 cores | 4 MB | Worse: 15,000 a second at 200 s. More capacity to retry brought on a collapse |
| `404e2cf` | Shared connections | 32 MB | It kept up until 240 s, then fell to between 7,000 and 57,000 a second |
| `a58b647` | Shared connections | 32 MB | It kept up until 240 s, fell to 18,000 a second, and came back to about 70,000 |

In the third run nearly every relay logged notices for missing receipts, on every link. A batch that needs over a
round to cross a link cuts it. That cascade's phones move to the others, whose batches grow until they are cut too.
Cut cascades reopen, since a third are closed, and are cut again.

The last run went to its end: 75% confirmed, with packets left without verdicts, 37 sound relays suspended and two
liars not expelled. Its report showed that we had found only one cause. Confirmations fell to 16% while 34 cascades
were still open, and 22 million tries ended with "its mailbox was down". The first of those named witnesses'
mailboxes. Witnesses heard 636,000 complaints, although only 35,000 answers were damaged, and their hosts were starved.
Phones that search a stalled batch's trail, and those whose answer didn't come, are the likely complainers; we didn't
confirm it. A witness that is behind also can't give verdicts. That run shared 28 cores among 9 witnesses, 9 authorities
and 120 mailboxes, so the next should give each witness its own.

## What we changed first

- **The entry times its hops** (`a58b647`). It takes no more than its slowest link carried in 60% of a round, and
  never under a quarter of `max_batch`. That is the last row. It softened the collapse and did not prevent it.
- **Phones wait longer for a large batch** (`de54911`). One cascade at 20,000 packets a second showed the second
  cause. A batch of 40,000 takes over two rounds to go through five hops and back, phones tried again after 1.75,
  and the next batch doubled. On a busy machine the change took that run from 7,600 confirmed a second and a cut
  link to 13,700 and none. It came too late for the siege.

## The loops that fed the collapse

Each of these turned a delay into more load. We found most by reading the code against the last run's counts, and
changed them together, so we can't say which mattered most.

| Loop | Change |
| --- | --- |
| A large batch cut its link, and its phones swelled other batches | [large-batches.md](large-batches.md) |
| A slow batch made nine witnesses fetch its trail and carry it, so they missed their slices, which made more notices | [a-witness-under-load.md](a-witness-under-load.md) |
| A full entry shed connections, whose phones sent again | [crowded-entries.md](crowded-entries.md) |
| Cascades that had lost one relay stayed closed for the epoch | [repairs.md](repairs.md) |
| Verdicts waited at a relay behind trails of megabytes until their callers left. The callers then asked for trails, and the relay still served those that had gone | An allowance for each kind of answer, and none for a caller that has waited a round (`b62e7e7`). A trace backs off (`0a54b41`) |
| False complaints spent each witness's whole budget for trails on a few cascades | A limit for each cascade (`7ce3977`) |

We had blamed searches for the 636,000 complaints, and that was wrong. The figure counts findings, of which a complaint
gets about three. So it fits the 35,000 damaged answers and the 155,000 phones that heard from a witness that their
batch was back before the entry had sent their answer.

We meant to give the simulator bandwidth and computing time, and didn't. At a scale that it can run, every limit that
is stated in bytes or packets would be out of proportion, and those limits were the suspects.

## Three more runs

A fifth of the siege has a fifth of the relays, load, faults and enemies, and so batches of the full size. The hosts'
TCP buffers were left as they came.

| Commit | Run | Confirmed | p50 and p99, rounds | Without a verdict, or naming a sound link |
| --- | --- | --- | --- | --- |
| `28d05f7` | A fifth, a connection a packet, on 16 busy cores of one machine. Phones waited up to 14 s for a core | 90.4% | 5.2, never | None |
| `86a7758` | The same on 36 hosts of 4 cores in three sites | 99.887% | 1.9, 7.4 | None |
| `7564f9f` | Full size with shared connections, on 110 such hosts | 99.993% | 1.4, 4.7 | None |

The first shows what we wanted most: a network that is far short of CPU gets slow and stays right.

In the second, entries sent 8,707 bytes a packet. Each of the three witnesses that we looked at had received about 17 GB,
of which slices explain half of one. That led to the last row of the table of loops. A simulated flood then drew 6.9 MB from
one cascade for one witness, where it had drawn 36.

In the third, open cascades fell to 23 when 30 relays were killed, and a repair brought them to 39 in six rounds. That
was not the worst time for waits: p99 was 3.5 to 4.5 then. It was highest, 5 to 8, in the rounds around new documents,
when the relays that stall batches have just been placed again. So the next thing to try is a shorter wait before a phone
leaves a stalled batch, or probing a new cascade for longer.

We had no hosts for the full size with a connection for each packet. The tunnels take about 5,000 new connections a
second a host, so it needs about 145.

## Not tried

Telling a phone which cascades are closed, to spare the tries. We rejected it: an entry could then steer phones.

## The overload scenarios before 0.4.0

Simulated at `c2fe3f3`, with `lanternwire-lab simulate scenarios/NAME.toml --settle-s 300`. No run may name or cut a sound link, and each must confirm 99% again within 5 rounds of its spike.

| Scenario | Offered a second | Confirmed a second | Target | Rounds to recover | Sound links | |
| --- | --- | --- | --- | --- | --- | --- |
| `collapse` | 640 | 636 | 550 | 0 | None named | Met |
| `overload-third` | 8,000 | 1,844 | 1,700 | 0 | None named | Met |
| `overload` | 24,000 | 5,283, and 5,117 to 5,281 on four other seeds | 5,100 | 0 | None named | Met |
| `overload-tenfold` | 19,000 | 909 | 945 | 0 | None named | **Missed** |

`overload` was last run on an earlier, harsher model of TCP. In the last, new phones' first connections alone fill every line. No two honest relays rested as a pair in any of these. The spikes last 30 rounds at most,
and one that lasted twice as long could make an entry dispute its second hop as slow.
