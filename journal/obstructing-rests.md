# Obstructing rests

[Disputes](disputes.md) were measured against behaviours that were written with them. These four were written afterwards, from the specification and
the code, to find what those had missed. Each needs one hostile relay, placed as an entry, and signs none of the three lies. All four succeed.

## The runs

```sh
lanternwire-lab simulate scenarios/starve.toml --out out --settle-s 60
```

That is `unposted`: two cascades of about 2,667 packets a batch, 4 s rounds, lines of 250 Mbit/s and 70 rounds of load, which is longer than a tally
remembers. `hoard` and `skim` change only the behaviour. `stutter` also has `seed = 2`, `relay_mbit_s = 50` and `duration_s = 240`. The seeds were chosen to
make the hostile relay an entry, which a draw does one time in five. A change to the genesis changes the draw. Each was run once.

| Behaviour | Confirmed, of both cascades | So of its own | Calls a slot | Who rests |
| --- | --- | --- | --- | --- |
| `stutter` | 82.6% | | 1.19 | **Honest hops 3 and 4, as a pair**, from round 49 of the load |
| `unposted` | 49.6% | None | 1.64 | Nobody while it cheats |
| `hoard` | 50.0% | None | 2.42 | Nobody |
| `skim` | 62.8% | About 26% | 1.65 | Nobody |

No link was cut and nobody was suspended. The causes below are read from the code.

One mend has been tried. Hop 2 now holds the batches that it gets against the most room, and ignores what the entry offers or hides. `unposted` then rests
with hop 2, and 90.7% is confirmed. `hoard` loses its place after about 33 rounds. `skim` and `stutter` are as they were.

## `stutter` rests two honest relays

In one round of four the entry posts a closed placard and sends no batch. A hop doesn't count a missing batch if one of its own has just been out for
over a round. On a thin line a full batch is out that long for hop 2, and not for hop 4, which is two links nearer to the exit. So hop 2 forgives what hop 4
counts, and hop 4 disputes hop 3. The entry doesn't rest, so it can do that again wherever it is next an entry.

It was not run at 250 Mbit/s, where batches return within a round. There the entry would have to pad its batches, or have an exit hold the answers.

A hop must never forgive a round that a later hop counts. Hop 2 could pass its excuse on, as it does a drain. Or it could forgive only what holds an
honest entry up, which is a batch that has been out for six rounds or `max_in_flight` rounds out, and not one that has been out for one.

## `unposted` carries nothing

The entry shows doors and witnesses an open placard, drops every packet, and sends an empty batch each round. It shows its mates no placard. Hop 2 judges
both the room and the witnesses' word by the offer that it holds, and with none it counts nothing. Witnesses list nothing as closed, so phones keep coming.

When the cheating stopped and its placards came again, it rested with hop 2 eight rounds later, on the witnesses' word. So the missing placard was all
that protected it.

A round with no open placard, and no failure, drain or slow link to explain that, should count as lost.

## `hoard` confirms nothing

The entry offers a quarter of the full room, which is the least that is free, carries its packets, and keeps every answer. The witnesses' word counts only while
half the room is unused, and the ordinary load fills more than half of that offer. Its phones send again and complain: 179,000 messages and complaints were still unsent when the run ended.

A full round explains a missing receipt, but not a missing answer. Witnesses should say which they mean, and the room should excuse receipts alone. It should
also be the room that an honest entry would have, not the one on offer.

## `skim` carries a quarter

The entry drops 40% of packets and 30% of answers, chosen by their bytes so that a second door does no better. It also takes no packet in one round of four, and
keeps every answer in one of eight. A witness minds only rounds in which over half are lost, and only 12 of those in 32, for receipts and answers apart. The
losses multiply. These shares were the first tried, and leave a margin.

Witnesses should judge the share of all loops that were answered over the 32 rounds, against that of the median entry.

## What these runs don't show

- `--settle-s 60` cut `hoard` and `skim` short, with 6,348 and 1,118 packets of the last rounds still being traced. The checker calls those lost in silence, and
  says that only 93% of `hoard`'s messages arrived. Neither was run until it settled.
- No way to get an honest relay suspended, or rested alone, was tried. A false `Full` and tiny shares were not built: by the code, they cost the
  entry its place unless it also does as `unposted` or `hoard` does.
- No seed draws these four, so the drawn seeds say nothing of them. Each should leave `UNSTOPPED` in the simulator's draw when it is mended.
