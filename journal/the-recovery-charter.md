# The recovery charter

## The problem

After every seat was put back and had gone on, a server that returned with the lost epochs [led the network back](bugs/a-lost-epoch-led-the-network-back.md), a seat with them [stayed out](bugs/a-seat-stayed-with-a-lost-chain.md),
and a phone that had seen lost keys sent nothing. Two attempts to have servers choose the live chain by themselves could each be led to the wrong one.

## The choice

People choose, with the offline root keys. We had planned a new kind of charter with a generation number. It turned out that **an ordinary renewal already is one**: a directory with all the held charters and one more
is *ahead*, whatever its epoch, and its holder never goes back. So relays, replicas, gateways, desks and phones needed no change, and no format has one.

Only archives couldn't follow, since they only grow. An authority or a witness now starts again from nothing when it is shown a certified document that can't follow its own newest, and has a charter that it lacks.
That is the [undone patch](losing-designs/change-of-chain.patch) without its guess. It sets every document aside, where the patch searched for the fork, and so needs no count of the peers' epochs.

A mistaken roll-back can still be undone as long as nobody has renewed on it, and a lone seat that has lost its disk displaces nothing. Those two tests are unchanged.

A review found two faults in the first rule:

- One seat that had kept a lost change of seats made the others set the live chain aside, since too few of that charter's keys had signed it. Now the other chain must also start later, which a lost one never does.
- A seat never saw a renewal that came after the live chain had passed its lost epoch, as it would if offline keys took days to gather. Now a later document that doesn't follow its own makes it ask for the newest.

## What is left

- Between the first new document and the renewal, a returning server can still lead the others back. The way out is then by hand, as before.
- A seat doesn't follow if its `genesis.bin` was exported on the lost chain and contradicts the renewal.
- A newsroom's number can still go to another.
- All of this ran only in the simulator.
