# What a proof needs, and what escapes one

## A proof needs no directory

`peel` depends on the relay's mix key and on how many mailboxes exist. The first plan was to look both up in
the epoch's directory. Then every judge, including a phone that slept through that epoch, needs that directory,
and an honest relay with a wrong idea of its key signs a receipt that the judge reads as an omission.

So the receipt names both. A proof sets the relay's own words against each other and needs only the network's
id. The price is one more check: a relay could name a key under which nothing opens, and so omit everything
without lying. Neighbours and phones therefore refuse a receipt whose key or count is not the directory's.

## One order for every list

The exit must sort by mailbox and then digest, but absence proofs need a list sorted by digest alone. A second
kind of list, with its own proof, would double the judge. Instead the digest on the last link begins with the
mailbox's id. Digest order is then mailbox order, one absence proof serves all five hops, and the digest keeps
240 bits.

## What voids a report of silence

The design voided it only by the receiving hop's signed answer. That lets others suspend an honest relay: it
restarts, has only its receipt (later hops don't sync packets), and a hostile predecessor won't send the batch
again. So a relay's own refusal voids silence too. A withholder can use this to lose only its link, as it could
by refusing in the first place.

We then guessed that a relay's own return should void any silence. That was wrong. Two colluding neighbours can
drop a batch and make up a return, and a failed slice always comes with the exit's return. A return now voids
only silence about a receipt or a return.

## A garbled answer that leaves no proof

Lists travel out with the batch and back with the answers, so one honest relay holds the evidence of any
omission. The same is not true of garbling: a return travels only upstream. If every hop from the entry to the
garbler is hostile and answers no query, no honest party holds the lists.

| Option | Result |
| --- | --- |
| The complaint carries the entry's return and path | Catches a careless entry. A careful one signs a made-up `onward` |
| Each phone gets all five returns | About 1,500 more bytes a packet at the entry, and it still lacks the lists |
| Returns and lists also travel downstream, under a timer | A fourth thing owed on every link, with its own notices |

We built none of them. Such an entry can already close the phone's connection, which is the same harm and
equally unprovable. The packet itself was delivered, and the phone sends it again elsewhere. `docs/reference/promises.md`
lists the limit.
