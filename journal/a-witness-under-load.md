# Keeping a witness's duties under any load

## The problem

In the full-size siege ([overload.md](overload.md)) witnesses fell behind, stopped answering their slices, gave no verdicts and
reported sound relays. We couldn't run the siege again, so the causes below come from reading the code against its numbers.

| Work | What it cost with batches of 32,000 |
| --- | --- |
| A loop that was not back in 3 rounds | Its batch's trail, 12 MB from each of up to five relays, outside any budget. A healthy batch of that size takes 3 to 4 rounds |
| A stalled batch | 70 MB, asked for by every witness, for every batch of the cascade at once, and again every two rounds |
| A finding of "never arrived" or "another answer" | One or two Merkle trees over a whole list, built afresh |
| A slice | Opened in order of arrival, ahead of pings, even if its exit had given up |
| A question about a finished batch | It waited at the relay behind trails, each of which took 3 s of that witness's allowance |

The second and the last turn slowness into blame: eight rounds of patience ran while the answer was on its way.

## What we chose

[isolation.md](../docs/spec/isolation.md#under-load) has the rules. They are in `b00458e`, `19a27a5` and `f9f9b27`.

- **Priority, but not strict.** Complaints come in packets, so under strict priority a flood of them would keep any from being
  examined. Each later duty keeps one turn in 2 to 16.
- **Patience stands still, and doesn't start again,** while the witness is behind. It does so for 24 rounds at most, since a hostile
  exit can keep a witness behind. Pings that are read two rounds late stop it without limit, since only the witness's own
  slowness can make most of them so.
- **Mailboxes open the newest slices first.** In order of arrival, every slice of an overloaded mailbox is late, and the exit has by
  then sent it to the other two replicas. Replicas also tell each other what they have opened. A peer's copy then goes last, and is
  not dropped, in case the first replica dies before it answers.

## Wrong guesses

- We first modelled each link as a queue with a slowest speed, and took a timely ping to show that it was clear. Links then began
  to let short messages overtake long ones, and to say when a long one moves, so we replaced the model with that before it landed.
- We expected a starved witness to see its own queue grow. On a shared core it mostly doesn't: messages wait in the kernel. With
  `b00458e` alone, a 50 s `flood-5000` confirmed 58%, and one witness sent the public 544 MB of trails while exits gave up on its
  slices. Slowing that work whenever the witness is woken late brought it to 59 MB at about the same point, and that run
  confirmed 99.996%. Other work took 31% of the cores in the first run and 24% in the second.

## Nine witnesses on one core

20 relays, 1 s rounds, 6,000 packets a second, `max_batch = 8000`, a false notice, and 5,000 false requests a second, for 60 s. The
other nodes had five cores, and other work shared all six. One run each, and the second build has other changes too.

| Build | Confirmed | Tries that named a sound link | Trails fetched | Silences reported |
| --- | --- | --- | --- | --- |
| `abb40e4` | 69.8% | 101,570 | 5,974 | 0 |
| `19a27a5` | 99.3% | 0 | 3,846 | 0 |

Neither run reported a sound relay, so only the simulated tests in `crates/roles/witness/tests/witness/overload.rs` show that part.

## A newsroom with 70% of the tips

`scenarios/hot-newsroom.toml`, and the same with an even spread, on six busy cores. Each wrote about 36,000 tips in 30 s.

| Spread | Confirmed | p50 and p99, rounds | Mailbox, µs a packet | Largest mailbox, MiB |
| --- | --- | --- | --- | --- |
| Even | 100% | 0.91, 1.35 | 121 | 20 |
| 70% to one | 100% | 0.83, 1.19 | 115 | 50 |

A profile of those mailboxes is flat: 37% in the kernel, about 17% in ML-KEM and its hash, 5% in X25519 and 4% in SHA-256. Their
slices held about 70 packets, and each commit wakes and syncs three replicas. We found nothing to cut.

## Left

- A witness takes five rounds to slow down fully, and on shared cores a few slices are late meanwhile ([floods.md](floods.md#on-six-cores)).
- One slice is opened without a break. A hostile exit's largest would take over a second.
- A complaint fetches all twelve lists, and needs three to six.
- Kept trails are searched one by one in each turn, which took about 7% of a witness's time under a flood.
