# How much a phone may ask of a network that is slow

## The problem

With doors, `collapse.toml` still confirmed only 14% and never recovered. A trace showed no batch too large for its
link. The lines were full of connections: a phone that heard nothing for an eighth of a round greeted two more doors,
collected its answer at up to eight, and walked through every closed cascade, each of which cost up to five more.

A connection costs its door's line 1,000 to 4,000 bytes each way whatever the door then says, and a relay can't
refuse it sooner. So the measure is connections a slot, not uploads.

## What we changed

| Loop | Change |
| --- | --- |
| Silence made a phone greet two doors at once | One at a time, each with twice the patience, and three at most |
| Every try spent as much as the first | Five doors in the cohort's cascade, three in another, two after a rest. A full or silent cascade counts as half the refusals before a rest |
| A late phone greeted doors for a round that was over | It gives up the try at once |
| A batch slower than the offer had all its phones collect and retry | The entry asks for more time, with a signed placard, for large batches only |
| A slow cascade was doubted, and its phones swamped the others | No doubt above 1.25 rounds a journey |
| An exit sent each slice to all three replicas while the first copy was still in its own queue | Its waits grow with the bytes that are unanswered |
| The room filled 70% of a round on the slowest link, which left too little for connections | 50% |

A phone that met only full doors made 17 connections in seven rounds, and now makes 6. With only closed ones it was 51, and is 29.

Two changes lost. Allowing for links of 2 MB/s in place of 6 gave a slow reader over two rounds, which a fault test forbids.
Visits at growing gaps no longer reached all five doors before the entry dropped the answer.

## What it didn't fix

`overload.toml` and `collapse.toml` still collapse in the simulator, and sound links are named in both. With all but
the exit's change, `collapse.toml` began to carry again 64 s after its spike, where before it never did.

The arithmetic says why. At 24,000 slots a second, each connection a slot takes 0.9 of a relay's 6.25 MB/s, and slots fall in 60% of the
round, so 1.5 at the peak. An entry's own batches and doors need about 3.5. That leaves room for fewer than two connections a slot,
from the spike's first round on. A phone spends three before it rests, since it can't believe one door, and the bulletin that would stop it takes
two rounds. By then the lines drop packets, batches stop, and refusals turn into silence, which costs more.

The next design to measure is a phone that believes the first full door until the round ends. A hostile door could then cost
a phone one slot in five, which the target for tips allows. The other is a refusal that costs less than a TCP connection.

## The lab's phones are a line too

In the first full siege with doors, 44 hosts ran the phones. Their network path is in user space, and at 2,700 connections a
second it was nearly full. About three hosts tipped over when the spike began, and 15 had after five minutes. Each had sent millions of
repeated SYNs, and the one that we read had stopped confirming. It is the same collapse ([the-siege.md](the-siege.md)), on the phones' side of the line.
