# A slot at each wake

## The problem

A phone had one slot in 48 s, at a fixed phase, and a real app runs for 25. So only 27% of wakes had a packet confirmed in [a third of `push-fifth`](wakes-in-the-lab.md),
and no tip was stored in one. The schedule was the fault: relays sent 18% of what their lines carry.

## The rule

An app that is on screen or in a run has a slot as it wakes, and then in every fourth round, each with three packets. A phone that runs all the time off screen is as before.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When in its round is a wake's slot? | At once if the round's slots have begun, and otherwise at a random moment | A random moment in what is left. By calculation that piles slots up at 75%, where there is no time for a second seat. The chosen rule is exactly even |
| What if a gateway stalls the phone past its round? | The first round that it can reach, with a fresh lane for the rest of the wake. At first only that slot had one, until a reader saw that the delay then chose the next slot's cascades | The same lane, which lets the gateway wait for a round in which that meets its cascade. Or three rides, of which two share a cascade 78% of the time when three are in use |
| How do first packets get in first? | The others may not use the burst that a gateway's credit allows. That is one threshold, and needs no forecast | Holding the others until the last slot. They would get no token in time, so phones would hedge, and a thin line would get them all at once |
| What does a refused second packet do? | Nothing more | Trying *f* + 1 seats, as a first does. In a surge that is up to four more handshakes for each slot |
| Where do three packets hedge? | To the same seats, on one connection | Each by itself, which triples the handshakes when a seat is down |
| When does `run_for` return? | At its deadline | Once no slot fits. It needed more code, and made a run's length depend on its phase |
| What is the pace of `source serve`? | Active for as long as it runs | Active while its page is open, which would show a network's owner when the page is used |

The rule that a wake comes no sooner than four rounds after the last slot is kept in memory. A file would date the last run.

## By itself

This is one simulation of `push-fifth.toml` with all its relays, faults and cheats, but only 15 wakes a second and 40 in the spike, three lanes and little noise. Nothing else had changed.

| | Got | The bound |
| --- | --- | --- |
| `wake_confirmed_share` | 98.9% | |
| `worst_minute`; `outage_minute` | 97.8%; 98.3% | 99%; 90% |
| `tips_in_one_wake`; `tips_in_spike` | 88.7%; 67.4% | 95%; 70% |
| `bytes_per_wake.p50` | 76 KB | 60 KB |

That run also cut one sound link. Its two relays had been neighbours only in the idle epoch, minutes before one of them was cut off. Our reading, which was not traced:
a hostile client asked about a batch of that epoch during the outage, and witnesses took the silence for a loss. That belongs to the redesign of blame.

## Two hostile seats and one down

`gateways-hostile-and-down.toml`, simulated once for each row:

| | First try | Confirmed | A ride was refused | None was allowed |
| --- | --- | --- | --- | --- |
| Before | | 98.3% | | |
| A free ride in a phone's first slot | 92.3% | 98.69% | 1.68% | 0.35% |
| And the next two together | 94.9% | 99.75% | 0.12% | 0.19% |
| Those two without the free ride, which we kept | | **99.45%** | | |

The guess had been that new phones lacked rides. That was the small part. Rides failed, because they began at 65% to 75% of their round, where one bad seat uses up the time.
A try with no token now rides at 25% to 45%. And a late upload was given twice a bundle's 250 ms, though no bundle waits past the last slot. The two were not measured apart, but only the second can move
the first column, and the first must account for most of the third. The cost is 1.38 uploads a packet, where it was 1.31.

The free ride for phones off screen was taken out when `overload-third` let in 1.9% of rides, against a bound of 1%. That was a wrong guess: the count stayed the same without it. A gateway now admits no ride
while it refuses most first tries, which left 1.4%. Most of those came in one burst, so rides no longer get what is let in before the first slot. That left 1.6%, so neither rule is shown to help, and nor did later rides (about 1.8%). It is an open bug. The free ride has not been tried again beside those rules, and would probably meet the aim of 99.5%.

[The fifths on real processes](the-fifths-on-real-processes.md) has what came of this under load.
