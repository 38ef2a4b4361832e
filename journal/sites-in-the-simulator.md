# Sites in the simulator

Model testers found that ordinary faults rested sound relays and closed cascades, on real processes. Thousands of seeds had shown none of it.

| Why the simulator missed it | What it has now |
| --- | --- |
| A partition lost every message, so none came in a burst | The fault `blackout` |
| A pause never stopped the steady clock | The fault `freeze` |
| Most terms had 15 rounds, so a draw broke each cascade up before a tally could fill, and opened any that was closed | Terms of up to 70 rounds, and 60 of load |
| Most seeds had several faults and some cheats, and each excused what the others did | Half of the new seeds have one fault and nothing else, often with no spare |
| Any fault of a relay's own excused its rest | With no hostile relay, one stop or one short pause excuses none |
| Nothing checked that a closed cascade was repaired | One of honest relays may carry nothing for under 16 rounds |

Adding to the old draws would have given every seed another scenario, and the journal names many. So the new ones begin at seed 200,000,000.
The first 200 of them found [one more bug](bugs/a-crash-before-a-draw-brought-a-rest.md).
