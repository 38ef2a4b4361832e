# A provider's outage

## The problem

When a quarter of the relays go silent, three cascades in four have lost one. At full size 0.6.0 confirmed 64% in the next minute, and 93% until they came back. The aim is 90%.

## What happens now

These are single simulated runs of 60 relays on three continents, of which 15 go silent.

With little load, phones left the dead cascades in the round after the outage, since entries get no grants and witnesses list those that say nothing. The repair began 3.75 rounds after the outage, and the last verdict took 8.
So we did not have gateways report silent entries: they would say nothing sooner than the placards do.

The second run is a tenth of `siege-world-fifth`, without its adversaries: 15 Mbit/s, 9,600 slots a round, a tenth of the noise, and ten relays dead beforehand. The outage begins with round 0.

| Round | Open cascades | Confirmed | Median wait, rounds | Why |
| --- | --- | --- | --- | --- |
| −3 | 10 | 100% | 1.8 | |
| −2, −1 | 10, 7 | 55%, 34% | | Their batches were on the way, and most rides found no room |
| 0 | 7 | 32% | | Four of the seven had granted, and then died |
| 1, 2 | 3 | 46%, 46% | 4.2, 4.1 | The three are full, at about 1,900 packets each |
| 3 to 7 | 7 | 92% to 99.9% | 3.6 to 3.2 | The repair has begun. Rides and moved phones keep some cascades full |
| From 8 | 7 | 100% | 2.9, and then 2.3 | |

The minute after the outage had 87%, and the last verdict took 11 rounds. Nobody rested. The load after the repair was even to within a tenth.

## What stands in the way

- **Room, for two rounds.** Three cascades can carry three fifths of the load, however soon phones move. [More room](thin-lines.md) is the only lever that was pulled here, and it was not measured by itself.
- **The two rounds before the outage** lose 1.1 rounds' worth of slots, which is 7% of their minute. So no minute that ends at the outage can have 99.5%, unless the few cascades that are left have room for those rides too.
- **The repair's three rounds.** Witnesses find a mass failure 2½ rounds after the first missed relay's last ping, which is about 1.7 after the outage. A repair starts two rounds after the one in which it is reported.

## Not built: a roll call

Once three relays are overdue, a witness could call every relay eight times a round, and count as gone those that take no call for ⅝ of a round. By arithmetic that finds the failure 1.0 rounds after it begins, and so starts the repair
a round sooner for two outages in three. That round is worth 3.6 points of the minute above. But a provider's blip of three or four seconds would then be charged to each of its relays as an absence, where today it takes six.
It should come with a rule that makes a shared absence free.
