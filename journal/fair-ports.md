# Shares under pressure, not caps

## The problem

An entry's port is open to anyone, and no address may crowd out the rest. A fixed cap for each
address is the usual answer, but thousands of honest phones can sit behind one carrier's address,
and a cap low enough to matter would refuse them while the entry was idle.

## What was chosen

Nothing is limited by address until connections, open requests or held bytes run out. Then each
connection is ranked by what its address holds up to and including it, and a sixteenth of the room
is freed from the top. One sort pays for about a thousand new connections, and the usual path keeps
no table of addresses. An enemy with more addresses than the port has connections still gets most
of them. Nothing at this layer can tell that from a crowd.

## What the first version got wrong

It bounded each turn's bytes and took connections in turn, and we thought that was fair. It isn't,
because the machine's cost is by the message, and messages can be tiny. Both faults were found by
reading the loop, and each test failed before its fix.

| Test | Messages served ahead of the honest one, before | After |
| --- | --- | --- |
| 100 shared connections of 2,000 requests each, then one phone | 200,000 | 100 |
| One admitted server sends 3,000 messages, then a neighbour sends one | 1,664 | At most 16 |

The second mattered more. Every relay in a directory is admitted, and a false statement costs a
signature check, so hostile relays could have made an honest one silent for long enough to be
suspended.

We considered charging each peer for the time that its messages take, and didn't build it. An honest
neighbour's batches need more than an equal share when a hundred hostile relays each take theirs.
Counting messages favours the neighbour, who sends few. The driver still can't bound what one
message costs: that is up to each role.

## Bandwidth

Slowing a relay makes its batches late, which cuts links, so a rate cap is the wrong tool for a
volunteer's monthly limit. `max_gb_per_month` runs the relay at full speed and drains it when the
day's part is spent. With 1 GB a month on the demo's network it stopped at 32.7 MB against an
allowance of 32.3, and the relay stayed in good standing.
