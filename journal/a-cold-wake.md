# A cold wake on one connection

## The problem

A phone that started afresh asked five seats the time, on five connections. It then asked a sixth for the directory and a seventh for keys, and its slot opened an eighth.
Twenty-seven starts a day took 45.1 MB a month. A new phone fetched 300 KB, nearly all of it X-Wing keys of which a packet uses the last 32 bytes of 1,216.

## The choice

A phone asks one seat for the present, which names the directory, the keys and each card. It fetches what it lacks side by side on that connection, and its slot follows.
Witnesses' bulletins must bear out the device's date, the epoch and the keys. [The specification](../docs/spec/phones.md#refreshes) has the rules.

It is ready after two exchanges, or one if nothing has changed. With TCP and TLS that is four round trips, or three. A silent seat adds a second.

| Question | Chosen | Rejected, and why. None of these was built |
| --- | --- | --- |
| Whose time, within the bulletins' two rounds? | The device's, if the gateway's own agrees to an eighth of a round and a cache's second | The gateway's: it could choose the phone's round. The device's unchecked: a date that is 2 s slow misses many of its slots |
| When are the cards current? | When *f* + 1 bulletins name them, for 8 bytes each | When the gateway does. Two seats in nine could then hide a stolen desk's successor, or every mailbox's key but their own |
| How does it fetch only what changed? | A name for each card, in the present: 8 bytes a newsroom | "What has come since this round", as before. It depends on when each gateway got each key, so a restart sent the whole ring, and no cache could keep it |
| Fetch before the present has come? | No | It saves a round trip, but the answers have no name, so caches keep them for a second |
| How do keys shrink, when desks have signed 60 days of them? | A short key begins with two bytes that no X-Wing key can. Both forms verify, and no file changes | A new statement, with a migration of four files and a wait for every desk |

A phone that took the clock as soon as the present came could begin a slot on its old directory, and fetch the new one twice. So nothing is concluded until a seat has sent all that it named.

## What each lever gains

Totals are from the tests `bytes` and `month` of the client, with nine seats and 40 newsrooms, scaled to 300 relays. The levers were built together, so each one's share is worked out from sizes, and not from a run without it.

| Lever | Gains |
| --- | --- |
| One connection for eight | 3.5 KB for each that is spared, and four answers with bulletins: up to 27 KB a wake |
| Keys of 32 bytes | 1,358 bytes become 176, for each mailbox and period: 58 KB a day |
| One period's keys for three, but in a period's last 256 rounds | 17 KB at a first start |
| A delta from the genesis in place of the whole directory | The seats and newsrooms, about 6 KB, at a first start or after 16 terms |
| The directory's name in the present | A phone that wakes after a roll-back, in an epoch with the number of its lost one, no longer waits for the next |

| With TLS, both ways | Before | Now | The aim |
| --- | --- | --- | --- |
| A wake of 25 s after a draw, with six packets | | 44.0 KB | 60 |
| A first start, with six packets | 300 KB | 129.4 KB | 130 |
| A month of four visits of 3 minutes and four runs a day | | 29.6 MB: **missed** | 28 |
| A month of 27 starts a day off screen, with IP headers | 45.1 MB | 18.3 MB | 30 |

A visit's packet takes 4,727 bytes: 1,687 up, 1,397 for its answer, 730 for its receipt, 783 for its placard and 130 for the rest. Three bulletins are 384 of that.
Leaving them out for a slot's second and third packets would save 1.2 MB a month, and for all but a wake's first slot 1.8 MB, which would just meet the aim. Neither was built.

## The lab's wakes

A wake took about 290 KB. Each phone still fetches and checks everything itself, and only then gives its copy up for an equal one.

| Change | Spares each wake, at 20 relays and one newsroom |
| --- | --- |
| A phone with no outbox file writes no empty file of complaints, and equal files are held once | About 70 KB, and its saved directories and keys. By their sizes |
| Equal directories are held once | 24 KB, which grows with the relays and newsrooms |
| Equal key rings are | 5 KB, which grows with the mailboxes |
| Large values in nearly empty B-trees are boxed | 14 KB |

The last three took a wake from 76 KB to 36 KB, by heaptrack at the peak of a simulation with 3,534 wakes. Its processor time was not measured again.

A phone that had slept for over 16 terms used to hold no directory, so 43% of wakes went to the witnesses first. It now holds one, and its request names a base that servers don't know.

Wakes are no longer all that stands in the simulator's way. With 40 newsrooms it takes 7.3 GB before the first wake, and a smaller run shows most of that in the replicas' copies of their tables.

## What is left

- A present has no nonce, so that caches can keep it. One seat could therefore replay an old one to a phone whose date was slow by as much. [Timestamps](timestamps.md) have since closed that.
- A newsroom that keeps changing its card keeps bulletins from agreeing. Every wake then asks *f* + 1 seats.
- A survey used to take the middle of each reading's span, which set the clock ahead on a path that is slow only on the way up. The device's clock has no such error. A waking's first slot allows for that path, and later ones don't.
- Keys that a desk signed before 0.7.0 stay long, for up to 60 days.
- The Python client stores no correction, asks seats one after another, and hands no keys back.
