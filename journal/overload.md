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

## What we changed

- **The entry times its hops** (`a58b647`). It takes no more than its slowest link carried in 60% of a round, and
  never under a quarter of `max_batch`. That is the last row. It softened the collapse and did not prevent it.
- **Phones wait longer for a large batch** (`de54911`). One cascade at 20,000 packets a second showed the second
  cause. A batch of 40,000 takes over two rounds to go through five hops and back, phones tried again after 1.75,
  and the next batch doubled. On a busy machine the change took that run from 7,600 confirmed a second and a cut
  link to 13,700 and none. It came too late for the siege.
- **Repairs** (`fd2920d`). An early epoch fills the places of relays that have left; see [repairs.md](repairs.md).

## Not tried

- Peeling while a batch arrives, and several TCP streams on a link. Either would shorten a hop.
- Telling a phone which cascades are closed, to spare the tries. We rejected it: an entry could then steer phones.

## Left: an entry with more phones than connections

With 20,000 descriptors an entry holds 12,000 connections, and tells further phones to come back and collect. One
cascade at 10,000 packets a second, each on its own connection, confirmed 5%. The log shows the port full and
shedding. From reading the code, we think that collecting multiplies the connections, and that a phone whose
connection is shed sends its packet again. We have not fixed it. The third siege run logged the same line.
