# One call a slot

## The problem

Every kind of trouble made a phone open connections: hedged hellos, other cascades, visits for an answer, surveys of the time. A slot made about seven,
and they crowded out the batches, which made more trouble. [retries-under-load.md](retries-under-load.md) tried to ration them, and each
rule needed another. Any retry after an upload carried only cover, so it delivered nothing ([counting-honestly.md](counting-honestly.md)).

## What we built

A lane has five doors for a whole term, and a door reaches whichever entry has the lane. So a closed cascade costs the phone no call: the door
shows the witnesses' bulletins and the next entry's placard on the same one. Only a door's own failure earns another call, and a packet never makes
more than three. Phones and witnesses share that code. [Gateways](../docs/spec/gateways.md) have since replaced doors, and [room.md](room.md) the runs under overload.

| On the packet's path | Released | Now |
| --- | --- | --- |
| The phone, and the shared caller | 3,115 lines, 54 constants | 2,711 and 42 |
| The relay, without escorts or disputes | 4,475 and 47 | 4,588 and 46 |
| A witness's loops | 292 and 6 | 274 and 6 |
| Rows of `docs/spec/timers.md` for phones, doors, entries and hops | 25 | 24 |

Lines leave out comments, blanks and tests, and the phone's mail and complaints. Disputes add 588 lines and 12 constants to the relay, so it has grown.

## Choices

| Question | Tried or weighed | Chosen |
| --- | --- | --- |
| How does a phone know that another door is no use? | A flag in bulletins comes a round late, and says nothing of one cascade | The entry signs `Full` |
| May a closed placard end the slot? | At first it did. A door with no bulletins then cost a phone its slot in one round of four, in a test with a withholding relay | Only with bulletins that list it. Otherwise it earns the second call |
| What does a door do between a closed placard and its listing? | Turning the phone away loses the slots at the start of the round | It holds the call for up to half the round |
| How many calls does a shut door earn? | With two, a fifth of the doors shut left 93.8% confirmed: one lane was dealt three of them | A prompt refusal that load can't cause earns a third |
| Who tells doors of their shares? | An entry that pushes terms must know every door's bulletins | Doors ask, and the entry checks that the lane is its own |
| Do keys and deltas ride on the call? | Keys are wanted in one slot of 1,800 | Deltas ride, when a phone is behind. Keys are a call of their own |
| How does a phone keep time? | A survey of seven servers every 250 rounds | It leans towards its doors' readings, and surveys only when they contradict it |

## An entry that takes nothing

The old phone left a silent entry by itself, with cover. Now only a listing moves a lane, and [only the entry](true-bulletins.md) can have its cascade
listed. So an entry that offered rounds and ignored the packets was never found.

We first meant witnesses to list a cascade that ignores their loops. They would differ near any threshold, and a door could then choose where one phone
goes. So they tell the second hop, which disputes the entry. That is slower: up to 14 rounds, or 21 for an entry that keeps answers. A first count, over the last 16 loops,
would have marked honest entries whenever a lane with four hostile doors came round, so whole rounds are counted.

## Who asks for a verdict

Only about 32 of a failed batch's phones ask the witnesses at once, and the rest wait for the verdict to come down their calls. That broke the ten rounds for a phone
with no call left: 8 of 3,006 drawn seeds gave a late verdict. Such a phone now asks at once, which mends five of the eight. The other three are not explained.

## What followed

[kept-calls.md](kept-calls.md) keeps the call from slot to slot, and has the costs.
