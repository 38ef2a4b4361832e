# Naming a slow line

With what came to one relay's port held to 24 kbit/s, its cascade closed, and in all six looks its `status` advised "Nothing to do".
A role sees only that a message is late, and that looks the same at both ends of a link.

| Option | Result |
| --- | --- |
| Advise `doctor` whenever the cascade is closed | Not built. Four of the five relays would be sent to look for a fault that they don't have |
| Read the shaper's estimate of the line | Not built. It believes no less than 2 Mbit/s, and knows only what the relay sends |
| Time the echoes of the shaper's probes | 0 of 5 links lagged. Mates dial each other at once and each sends on its own link, so those probes never crossed the slow port |
| Also probe each link with a mate, once a round | 3 of 5 lagged, from the first closing on. The other relays named no slow line |

An echo counts as late only while other bytes keep coming, so a neighbour that is dead or frozen is not taken for a slow line.
One late link may be the other end's fault, so it takes two, and a quarter of all. Two hostile mates can thus make a relay suspect
its line. That is advice to its operator, and never evidence.

That told the relay in only one run of five once cascades were bridged and repaired within rounds. Only the links that others dialled cross a slow
port, an echo passes the pieces of a long message, and the cascade reopens before two links have lagged. So the relay now also speaks for itself. For 15 rounds
after a notice or a refusal for lateness names one of its links, it says so and asks for its line to be checked. That reaches two relays of the five,
and both would rest if it went on.

The wrong guess was that a slow line slows every connection in both directions.
