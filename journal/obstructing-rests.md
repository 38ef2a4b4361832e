# Obstructing rests

## The problem

[Disputes](disputes.md) were measured against behaviours that were written with them. Four more were written afterwards, from the specification and
the code, and all four succeeded. Each needs one hostile entry, and signs none of the three lies.

```sh
lanternwire-lab simulate scenarios/starve.toml --out out --settle-s 160
```

That is `unposted`: two cascades of about 2,667 packets a batch, lines of 250 Mbit/s, and 70 rounds. The others change only the behaviour, and `stutter` also has
`seed = 2`, `relay_mbit_s = 50` and `duration_s = 240`. The seeds make the hostile relay an entry. Each was run once, before and after.

| Behaviour | What the entry does | Confirmed before | Who rested | Confirmed now | It rests with hop 2 after |
| --- | --- | --- | --- | --- | --- |
| `stutter` | Sends no batch in one round of four | 82.6% | **Honest hops 3 and 4** | 76.5%, since one cascade is left for two's load | 26 rounds |
| `unposted` | Takes no packet, and shows its mates no placard | 49.6% | Nobody | 95.0% | 7 |
| `hoard` | Offers the least room, and keeps every answer | 50.0% | Nobody | 87.1% | 18 |
| `skim` | Loses just under what witnesses minded, in several ways that multiply | 62.8% | Nobody | 94.7% | 10 |

Three more faults turned up beside them. An entry that kept answers took 6 to 21 rounds to go, which left `doors-keep.toml` at 92.0%. `obstruct` kept its cascade down
for about 110 rounds on free drains and setbacks, and left 1.38 cascades of the 1.8 asked for. And on paths that jitter by 200 ms, nobody was ever disputed.

## No hop has an excuse of its own

A hop forgave a missing batch while one of its own had been out for over a round. On a thin line that is so at hop 2 and not at hop 4, so hop 4 disputed hop 3.

| Option | Verdict |
| --- | --- |
| Hop 2 passes its excuse on, as it does a drain | A hostile hop 2 could excuse its entry for ever |
| Forgive only a batch that has been out for six rounds | Each hop still sees another time, so the gap only moves |
| **An honest entry always sends a batch, empty if need be** | Chosen. Empty batches no longer count towards `max_in_flight`, and the excuse is deleted |

Without the excuse, a padded round could be in time at one hop and late at the next. So hop 2 refuses a round that is over what an honest entry takes, and each hop waits two rounds
longer than the one before. Only the chosen option was built.

## The second hop judges, and witnesses only count

Witnesses used to give a verdict on each entry. They couldn't see whether it had had the room or the answers, so they waited nine rounds, and both they and hop 2 kept
memories of whose fault a round was. Now a pong has plain counts, and hop 2, which handed the answers over, holds them against those of the other entries.
That replaced the tally's two rules for entries, and both memories. It didn't make the code shorter: the disputes and the witnesses' counts went from 923 lines to 1,100.

The comparison alone judged nobody where there was one cascade, or a hostile entry in each. With a third of the relays as `hoard`, a fragment took 14 slots at p99.
With three quarters of the accepted loops expected in any case, it takes 10.

We first judged crowded rounds too, and then only their answers. Both rested honest entries with their second hops in `overload.toml`, the second on seeds 12 and 13 alone.
A witness now leaves crowded rounds out, so an entry goes unjudged for as long as most of the network is overloaded. That alone was not enough: both seeds still rested one honest pair,
in 13 after repeated notices on its link.

**Our wrong guess** was that hostile doors could hardly fool most witnesses. A cascade kept one lane for a slot's 12 rounds, and every witness's loops went through
that lane's five doors. So a lane with four hostile doors could have had every entry disputed in turn, and a stricter share would have let three do it. The lane now moves on each round.
With a third of the doors hostile, two neighbouring lanes are wholly hostile in about one term of 1,000 (calculated). `smear` is that attack. With a lane that stays it rests two honest relays, and with one that moves, none.

| Step | `doors-keep.toml` | Rounds from a draw to the repair |
| --- | --- | --- |
| Before | 91.9% | Over 10 |
| Hop 2 judges two rounds, and pings when the second is due | 94.7% | 6 |
| Authorities look at a new dispute at once, and not at the next round | 95.4% | 5 |
| Three rounds in place of two, since a short partition can cost an honest entry two | 94.7% | Not timed |

That scenario draws two hostile entries in its three terms, where chance gives over three. So most seeds would do worse.

We considered having witnesses list a cascade as closed once its entry is disputed, which would save two rounds more. A hostile hop 2 could then move chosen phones to another
cohort's batch, which today only an entry can. We also considered having the entry acknowledge the answers, so that hop 2 knows that its own link works. A hostile entry would
never do so. Instead hop 2 waits while the entry is asking for something, which `hoard` now does, for six rounds more.

## A second trouble brings a short rest

| Option | Verdict |
| --- | --- |
| One allowance for lapses and setbacks | A flood brings setbacks, and so could have a running relay suspended |
| Every setback rests its relay until the draw | One overload could take half the network out for an hour |
| A short rest for each, and no allowance | An enemy could bring on repairs for ever, and each is a throw for a wholly hostile cascade |
| **The allowances stay, and a second draw on either within 128 rounds brings a rest of 128** | Chosen. It replaced the rule that one setback excuses 32 rounds |

Our first version let one setback answer for two disputes, so a hostile neighbour could bring a short rest and spend two of the allowance, for free. A setback is now spent with its epoch,
and a watched relay draws nothing more. We didn't make the second dispute void, as it once was, since a feigner would get its 32 rounds back.

With terms of 15 to 120 rounds, a rest that outlasted the draw was most of a suspension, so it ends at the draw. Feigning is now of no use to `obstruct`: a setback
answers for the next dispute too, and it would sit out alone. It drains once, and then takes a neighbour.

## Jitter is not a full line

A relay took its line for full when most pongs were 0.1 s over their best ever. Where delays run from 33 to 133 ms, that is so in half of all rounds, so every
failure was the relay's own doing. It now goes by the time that a third of a witness's pongs are under. A mean would have followed a slow flood up.

## Hops that share a mishap

A relay's own setback keeps it from disputing for 32 rounds. In two seeds a hop became free in the very round in which the hop behind it disputed, and those two rested (9200377 and 9302958).
A hop now signs a round before it is free, and the further from the trouble it is, the later in that round.

## Measured

The figures are [below](#the-figures-before-040). With seed 12 neither hostile relay is an entry, so the first test at full size said nothing of the behaviours on this page. A second draws until one is.
`obstruct` is the worst that we know over a day, since it takes an honest relay with it. Over 90 rounds `feign_setback` and `witnesses_only` cost a little more.

## What is left

These were found by reading, and none has a behaviour.

- An entry may lose up to a third of its packets for ever. It may lose more if it fills its batches to half of the room with its own, since a full round excuses missing receipts.
- Only hop 2 judges an entry, so two hostile relays in those places starve their cascade until the draw.
- An entry that gives answers only to hostile doors, which give them only to witnesses, seemed to pass if a third of the doors are hostile. It doesn't: in three deals it rested after 10 to 14 rounds, and
  `an_entry_that_answers_only_through_a_third_of_the_doors_rests` holds that.
- Phones that follow one entry from lane to lane, take its doors' invitations and upload nothing, make it seem neglectful without filling its line. They need half again as many calls as
  the whole room, for 24 rounds. We didn't let an entry plead that it was full, since three hostile doors of one lane can bring that about. [The doors now say so](bugs/idle-callers-rested-a-sound-entry.md).
- After a mishap of its own, a hop may go on pleading for 64 rounds while its neighbour obstructs, and so dispute nobody for 96.
- While a relay's real trouble lasts into the next epoch, or its neighbour gives it bad rounds soon after, it pleads afresh. A hostile neighbour can then bring it a short rest at no cost.

## The figures before 0.4.0

Simulated at `c2fe3f3`, once for each of the 31 [obstructing behaviours](../docs/development/lab.md). No two honest relays rested as a pair.

```sh
cargo test -p lanternwire-sim -- rests:: tip_slots:: --ignored --nocapture
```

With 2 of 15 relays hostile, batches of 2,667 packets and 90 rounds, each runs on one draw as it falls, and on one with a hostile entry. Two of the three cascades are left if both rest, and the target is 1.8.
Hostile relays never held more than their 13.3% of the places.

| Behaviours | Cascades carrying | Confirmed |
| --- | --- | --- |
| `obstruct` | 1.88 to 1.89 | 93% to 97% |
| `witnesses_only`, `feign_setback`, `deaf`, `deaf_long`, `backdate`, `drain_and_stay`, `quarrel` | 1.84 to 2.03 | 93% to 100% |
| `choke`, `strangle`, `dawdle` | 2.04 to 2.54 | 93% to 100% |
| As entries: `keep_answers`, `unposted`, `idle`, `hoard`, `skim`, `stutter`, `cry_wolf` | 2.00 to 2.30 | 96% to 100% |
| The other 13, and those seven elsewhere | 2.89 to 3 | 97% to 100% |

With a third of the relays using one behaviour, a real phone's tip may take 3 slots a fragment at the median, and 12 at p99. Hostile relays never held more than their third of the places.

| Behaviour | Median | p99 |
| --- | --- | --- |
| One that harms no tip, such as `echo` | 1.7 | 4.5 |
| `witnesses_only`, on eight draws. It misses a target on five | 2.7 to 3.5 | 6.5 to 15 |
| The same with terms of the default 900 rounds, and not 30, on four draws | 2.0 | 5.5 to 7 |
| `hoard`, the next worst at the median | 3.0 | 9.5 |
| `feign_setback`, the next worst at p99 | 2.0 | 10.5 |
| `fail_slice` | 2.5 | 9.5 |
| `keep_answers` | 2.5 | 8 |
| `obstruct` | 2.5 | 7.5 |

The second test fails for that miss, and for `idle`, `unposted` and `skim`: one of its draws makes every entry hostile, and none then rests in time.

`choke.toml` has 10 of 30 relays slow on purpose, for 30 minutes at 2,000 packets a second. It confirms 99.7% in the last ten, against a target of 99%, and 99.3% in all.
The last of the ten rests after 22 minutes, since only the first slow hop of a cascade shows itself.
