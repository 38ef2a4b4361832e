# A phone's clock

## The problem

A phone took the median of seven relays. With a third lying, four of the seven lie in 17% of surveys, and any one liar's status started a new survey. A phone that believed a date ten
days ahead dropped its keys, took no slots, and so never asked again. Under `lie_about_time`, the p99 of `tip_slots` was never ([obstruction.md](obstruction.md)).

## Options

The loads are arithmetic, for 2 million awake phones that survey every 1,000 s. Only the last was built.

| Option | Against a third of the relays | Requests a second at each witness |
| --- | --- | --- |
| Always ask five witnesses | Exact | 1,100, on one thread |
| Set the clock to the bulletins' time | Up to 1.75 rounds slow, so most slots miss their round | 0 |
| Bulletins as bounds, and a majority within them | A lie of one round still wins 17% of surveys | 0 |
| Bulletins as bounds, and witnesses if relays disagree. Chosen | Fooled only if no honest relay of the seven answers, and then put right by doors | 0 without liars |

We had expected bulletins to be enough. But a relay gets them once a round, so they leave two rounds open, and a lie of one round fits inside. A phone that holds a clock needs
only three relays to bear it out. One that has just woken has nothing to go by, and liars can send it to the witnesses: at ten wakings a day, that is 130 requests a second at each.

## No stampede

The old triggers were `WrongRound` and a status from the future, and a queue at a door causes the first. Now a reading stands for the whole span in which it could have been taken, so
delay can't make two honest clocks disagree. Only silence for 32 rounds starts a survey without a contradiction, and surveys that change nothing come ever further apart.

## What is left

When witnesses can't be reached, a phone's third survey takes a majority of relays, since the network is meant to run without them. Nothing is erased by that clock.
`Time` carries no nonce, so whoever controls a phone's whole connection can replay an old time, as they could cut it off.
