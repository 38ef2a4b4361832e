# Five doors, and several batches a round

## The problem

The released entry took every connection of its cascade, and refused a packet only after the upload. So one relay
could shut out chosen phones for free, and a closed cascade cost its line nearly as much as an open one
([roofline.md](roofline.md), [obstruction.md](obstruction.md)). A cut link closed its cascade for the epoch.

## What we built

- **Every relay is a door.** A phone greets one at random, is shown the entry's signed placard, and only then uploads.
  The entry's token proves that the packet got there. A door is believed in nothing and blamed for nothing.
- **A round has 1, 2, 3 or 6 parts** of at least 2,600 packets, which close together and follow each other down the links.
- **A cut link is bridged** through a mate, and reminders still go directly, so a hostile mate can't get a link blamed.
- **Witnesses sign a bulletin** of closed cascades. Only that lets a payload ride a retry.

## One batch against several

Two cascades at 2,000 packets a second each, on lines of 250 Mbit/s and 80 ms, in the simulator.

| Batches a round | p50, rounds | p99 |
| --- | --- | --- |
| One of 8,000 | 2.24 | 2.56 |
| Three of 2,700 | 1.29 | 1.63 |

The first row was measured by accident. The lab drew every phone's lane below the number of lanes, so all were in
group 0, and the other two parts held only witnesses' loops. We blamed the new shaper until a trace showed batches
of 8,048, 75 and 69. We didn't build parts that close at different times, as the roofline has them:
they would save up to 0.3 rounds, but a cohort must not be split by when its phones happen to arrive.

## What a reader of the first version found

Someone who wrote the specification from the code found six ways to single out a source, all fixed before it landed.
Each came from treating a retry as harmless.

| Fault | Fix |
| --- | --- |
| A door hid the token and claimed a newer epoch. The phone sent its fragment again, and the mailbox saw it twice | A payload leaves at most once in a slot |
| A slow door pushed a payload into the next round, where its cohort was not | It leaves only in its slot's round |
| An entry showed one phone a signed "closed" or "stalling" | A payload rides only past cascades that a bulletin lists |
| A phone that left on the bulletin alone took another group's order | The bulletin carries the number of parts |
| One door that sent four times its load was given the whole room | The intake is capped at 1.25 times the room |
| A third of the relays could make every bulletin say "crowded" | It takes 60% of the cascades |

## Wrong guesses

- An entry first said that a batch was stalling after a fixed time. A new relay on a slow line then sent every phone
  away in its first round. It now needs a baseline, allows twice as long in a placement's first round, and stops after two false alarms.
- A restarted entry probed when a hop wasn't ready. It had forgotten that hop's drain, or a proof against it, so the probe
  cut a sound link. That happened in 15 of 3,900 seeds, of which we read four. It now leaves that case to an [escort](escorts.md).
- A proof went again only to witnesses that didn't list the cascade as closed. One that was cut off when the proof came, and
  listed the cascade for another reason, never heard of it (seed 1243). Each hop now repeats it to one witness a round.
- When bridges came, we narrowed `a_burst_of_held_batches…` from a slow uplink to one slow link. With the uplink, the slow relay is also
  the bridge, carries each batch twice, and two sound links are named. The uplink is back in the test. Its own batch waited 1.8 rounds
  behind two bridged ones. Half a round's more patience was not enough, and neither was more patience in that round alone, since the line stayed behind
  for several. A mate then waited 1⅞ rounds until it had caught up, and now [only while it is hindered](a-hindered-relay.md). One more bridged batch still held up its
  receipts to the hop before, so it bridges none while it is late with its own. A longer queue of bridged batches is left to the shaper, which sends a relay's own first.
