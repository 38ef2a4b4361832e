# Timestamps: no replay of the past to a phone whose date is slow

## The problem

A [cold wake](a-cold-wake.md) asks one seat for the present, which has no nonce so that caches can keep it. The phone believes its own date if the bulletins agree with it.
So a seat that knew by how much the date was slow could replay a present of that age, with the directory and cards of then. A tip could leave for a desk that a thief had.

Nothing that is signed ahead of the wake can show freshness. Three seats must speak after the phone has drawn a nonce, or the phone must know that its date is right.

## Options

Only the last was built. The others' figures are arithmetic.

| Option | A wake's cost | Why not |
| --- | --- | --- |
| Ask two more seats with a nonce | Two more connections, 8.5 KB | Gateways run out of connections and of time for handshakes first, and this triples both |
| Believe the date only if a clock that runs from boot shows that nobody has set it | Nothing, and a survey after each boot | A restored virtual machine has both clocks old, and so has a device whose date starts afresh at each boot. Browsers have no such clock |
| The gateway passes each nonce to two witnesses | One request | Every wake would cost witnesses two signatures, and the public must be kept from them |
| The gateway passes on a Merkle root of the nonces, as Roughtime's servers sign one. **Chosen** | One request on the same connection, 0.6 KB | |

The request leaves beside the one for the present. Its answer takes one round trip longer, between the gateway and its second or third nearest witness, and up to a hundredth of a round.
A phone that has objects to fetch hides that behind them. A first slot is due a quarter of a round after the wake at the earliest, so its round doesn't change.

A witness signs at most 100 times a round for each instance, however many phones wake. It learns how many nonces each list has, and no address.

By the client's test `bytes`, a wake went from 44.0 KB to 44.6, a first start from 129.4 to 129.96, and a month from 29.6 MB to 29.8. The cost to a gateway under a surge was not measured.

## Details that mattered

- The timestamps are checked against the date when they came. Against the date at the end of the refresh, a seat could trickle an object until the slow clock had caught up.
- A seat that withholds them sends the phone on to the next seat after a second, and not to a survey of five. Otherwise a gateway whose links lag would multiply its callers' connections.
- The gateway leaves out a timestamp from its own future, or one hostile witness could have every phone doubt its clock.
