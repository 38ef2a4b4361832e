# Obstruction without a lie

## The problem

Only a signed lie expels. A relay that signs nothing false can still keep sources from being heard, so we wrote each way
that we knew as a behaviour ([lab.md](../docs/development/lab.md#adversaries)), and measured it before changing anything.

## What each did to cascades with one entry

`lanternwire-lab simulate scenarios/obstruction-third.toml --settle-s 400`, with its `behaviour` changed, on the protocol of
`7d10781`. A third of 60 relays are hostile, for 16 draws. For `refuse_exits`, the three replicas of the busiest newsroom are. Each row is one run.

| Behaviour | Cascades carrying, of 12 | `tip_slots` p50 | p99 | Uploads a packet | Messages shown | Links cut |
| --- | --- | --- | --- | --- | --- | --- |
| None | 12.0 | 1.8 | 4.3 | 1.05 | 668 | 0 |
| `drain_and_stay` | 1.4 | 1.8 | 9.0 | 12.7 | 584 | 0 |
| `witnesses_only` | 1.8 | 2.0 | 8.5 | 12.2 | 564 | 425 |
| `refuse_slice` | 8.3 | 1.9 | 7.5 | 1.48 | 603 | 66 |
| `keep_answers` | 12.0 | 8.2 | 45 | 1.46 | 210 | 0 |
| `fail_slice` | 12.0 | 2.0 | 25 | 1.05 | 403 | 0 |
| `refuse_exits` | 12.0 | 2.0 | 42 | 1.05 | 331 | 0 |
| `lie_about_time` | 12.0 | 2.0 | never | 1.08 | 286 | 0 |
| `shut_door` | 12.0 | 1.8 | 5.0 | 1.47 | 660 | 0 |
| `swallow` | 12.0 | 1.8 | 4.5 | 1.48 | 672 | 0 |
| `obstruct` | 2.0 | never | never | 7.8 | 10 | 0 |

Nobody was suspended or expelled in any run. `shut_door` and `swallow` cost only retries, since a phone moves to the next
cascade: `swallow` took a packet's p99 wait from 0.9 rounds to 4.4. The false time is the one harm that outlasts the cheating,
and it fails the run, with confirmed replies never shown.

`obstruction.toml`, cut to ten draws and one loop a witness, left 21.9 of 60 cascades carrying, and `tip_slots` was 7.0 and never.
We have not run it whole. Its first 700 s of 17,280 took nine minutes of processor time, most of it in key exchanges.

## Choosing `obstruct`

Every mix also lied about the time. The first four ran a few commits earlier, when a short tip was one fragment and the
run without enemies showed 915 messages.

| Mix | Carrying | `tip_slots` p50 | Messages shown |
| --- | --- | --- | --- |
| Always drain | 1.4 | 2.0 | 124 |
| Keep phones' answers where the entry is hostile, and otherwise drain | 4.9 | never | 35 |
| The same, but fail slices where the exit is hostile | 7.5 | never | 49 |
| Keep answers only where a second relay is hostile too | 4.2 | never | 32 |
| As the second, and keep witnesses' answers too. Chosen | 2.0 | never | 10 |

Draining alone leaves mostly honest cascades, which at this light load carry every tip. Keeping answers stops tips, but needs
the cascade open. We expected an entry to be reported for keeping witnesses' answers as well, and none was suspended.

## What they cost tips with doors

The same scenario cut to 2,400 s, with `--settle-s 200`, after doors, escorts, [signed time](a-phones-clock.md) and the changes below. Each row is one run. The mix has four relays of each kind.

| Behaviour | `tip_slots` p50 | p99 | Uploads a packet | Messages shown |
| --- | --- | --- | --- | --- |
| `keep_answers` | 2.0 | 5.5 | 1.19 | 373 |
| `shut_door` | 1.7 | 4.7 | 1.00 | 442 |
| `swallow` | 1.8 | 5.5 | 1.47 | 423 |
| `fail_slice` | 2.0 | 7.5 | 1.00 | 367 |
| `lie_about_time` | 1.7 | 4.0 | 1.00 | 445 |
| Mixed | 2.0 | 4.5 | 1.13 | 413 |

`sim/tests/tip-slots.rs` holds a network of 15 relays to 3 and 12, with `shift_time` and `replay_time` as well. `keep_answers` is back in it, at 2.81 and 8.0, since an entry that keeps answers now [rests](disputes.md). Before that it had no margin there:
three seeds gave medians of 3.01, 2.5 and 2.4, and p99s of 9.5, 7.5 and 6.0, and the first gave 3.01 and 11.0 over twice the time. If a third of the entries keep answers for good, the
coin alone makes the expected median 2.75, and at 40% it makes 3.1. The larger run does better because keepers are suspended. Sending a fragment again without the coin would give 2.35, but a mailbox that
refuses fragments could then see when a source falls asleep, so we kept it.

Complaints used to go first, and an entry gets one for each answer that it keeps. Letting them have whatever the mail leaves would show a witness which complainers have a tip waiting, so their share
never depends on the mail. A flat half was too slow: two lying witnesses made a cheat miss a document in 3 seeds of 12. So complaints may also borrow twelve slots. For kept answers they may borrow three: with none, a dropped packet behind a private notice took 25 rounds to prove, where its test allows 20.
A first version gave complaints every slot while the lab hurried its phones at the end of a run, and that alone made the mix's p99 18.

A payload that never left took the next slot without a coin. An enemy who blocked a suspect and then let it through gained a bit from that each time, so it [no longer does](bugs/blocking-gives-a-bit.md).

## Reading these figures

- A real phone begins a tip only when the last is stored, so quick phones write more tips, and a stuck one counts once. Cheating
  also ends with the load, and that tip is then stored. `tip_slots` therefore understates the harm; read it with the messages shown.
- The crowd shares one clock, so one false time stops all of it. Under `lie_about_time`, only 1,929 of 7,680 packets were offered.
- A cascade whose entry keeps every answer doesn't count as carrying, though its packets reach their mailboxes.
