# Rides

## The problem

A lost slot waited for the phone's next, four rounds later in the siege. So the p99 wait stayed over 4 while more than 1% of slots were lost. siege-small.toml, simulated, confirmed 98.6% with a p99 of 4.58.
`slow_slots` gave the kill 0.54%, slots that were never accepted 0.32%, `drop_no_ack` 0.23%, `withhold` 0.15% and `late_forward` 0.11%. Curing any one would have left the rest.

## The choices

Only the chosen rows were built. The others lost on paper, or in an earlier prototype.

| How a phone learns that its batch has stopped | Why, or why not |
| --- | --- |
| No answer by ¾ of the next round | On real lines a healthy trip takes longer, so nearly every slot would ride |
| The entry says so | A dead entry doesn't |
| Each step goes to each phone | Up to nine more messages a slot |
| **The entry tells its doors of steps, and a door that hears none for 0.4 of a round tells its phones** | Chosen. A healthy slot costs its phone nothing. A notice takes a whole round, which is too late for the next one |

| Where a ride goes | Why, or why not |
| --- | --- |
| Its lane's own cascade in the next round | It needs no new message, but doubles that cascade's load |
| A fresh draw for each ride | Whoever can force rides would get three chances of a wholly hostile cascade |
| **One list for the slot, light cascades first, each group to another** | Chosen. It gives 2.01 times chance if every slot can be forced, and 1.32 if hostile entries do it. The price is that a ride which stops has no second |

Rides are earned, and stop once a phone has met two full cascades. A door that brings only rides gets the room that the others leave. With equal shares, thirty more doors could each have claimed a flood.

## What it gives

siege-small.toml with a third of its relays, faults and hostile relays, a sixth of its load, half its `max_batch`, two hostile clients and 400 s. One run each of one program, before the replies' tables.

| | Confirmed | Without rides | p99 | Uploads a slot | Calls a slot |
| --- | --- | --- | --- | --- | --- |
| Neither | 98.41% | 98.41% | 4.67 | 1.003 | 0.43 |
| Rides, and the preference for light cascades | 99.51% | 98.23% | 1.80 | 1.020 | 0.47 |

Both runs were stopped 60 s after the load, with 25 and 23 confirmed messages not yet shown, so they say nothing of that promise.
The preference was not measured by itself, and **may do harm**: first tries fared a little worse with the two together. Most of what is left falls in the two rounds of the kill, when a ride's cascade is as likely to be dead as any.

| Other single runs | Result |
| --- | --- |
| The same size, with room for three lanes, against relays that dawdle, choke, limp or skim | 99.19% confirmed (97.41% by first tries), p99 2.98, 1.20 uploads a slot. Stopped early, with 28 messages unshown |
| overload-third.toml, before its entries showed `Full` for closed rounds | 2,206 confirmed a second in the spike, and 2,261 without rides: **2.4% fewer**, for 4% more calls. No ride confirmed a slot. The aim is no loss |
| 10 of 30 relays `force_rides`, with four real phones | Every promise held. 1.36 uploads a slot simulated, and 1.19 in a shorter run on real processes. No such entry rests |

## What we got wrong

A slot that wanted a ride, had none saved, and was then answered late earned one. Twelve phones whose every batch was slow made 82 rides, where they had saved 48. Such a slot now earns nothing.

## Not done

- A ride has a random tag, so it carries no read. If it is answered first on a locked phone, the diary misses the first try's late answer, as if that had been lost.
- The Python client knows the rides' order, and makes none.
- Repairs still begin five to nine rounds after a death. Three of those are the time for which a silent relay counts as live, which is also what lets it pause for three rounds at no cost.

The fixed list has since given way to a secret draw, and repairs are quicker: see [the-tail.md](the-tail.md).
