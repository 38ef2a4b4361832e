# Where Lanternwire departs from Miranda

## The problem

The brief asks for Miranda's design (Leibowitz, Piotrowska, Danezis and Herzberg, USENIX Security 2019) and
also for things that Miranda doesn't offer: honest relays that pause, drift and crash and are never expelled,
and 200,000 hop-receipts a second.

We could open only the paper's abstract and introduction (USENIX, and eprint.iacr.org/2017/1000). They give its
two mechanisms: detecting a corrupt mix, and detecting a fault between a pair of mixes without knowing which, so
that each attack costs the enemy links. The ePrint abstract calls it synchronous. The rest of what we say of
Miranda comes from the brief's sketch, not from the paper's body. We found no successor that we could read.

## The departures

| Miranda, as sketched | Lanternwire | Why |
| --- | --- | --- |
| A signed receipt for each packet at each hop | One receipt for each batch, over two Merkle roots | Signing costs 8 µs and checking 32 µs. Each packet would pay 40 µs a hop, several times the rest of the hop |
| A receipt says "I got it" | It also says "and this is what I made of it" | The receipt is then false the moment a packet is dropped, and the proof needs no reply from the accused |
| A mix that can show neither a receipt nor a disconnection is excluded | Only a signed lie expels; silence suspends | A crashed relay can show nothing. Under Miranda's rule a lost disk expels an honest volunteer |
| Rounds are synchronous, and late packets are dropped | A batch keeps its round number and is late as a whole; each hop has one more round than the last | A hostile hop could otherwise send just before a deadline and make the honest next hop drop |
| Too many cut links, or community detection, exclude a mix | Both only inform operators | Once honest links can fail, a third of the relays can cut every link of one honest relay |
| Some packets are loops | Every packet is a loop with a sealed answer | A phone that complains only of loops shows which packets were tips when an enemy damages them all |
| The sender queries each hop in turn | Digest lists travel with the batch, and a witness asks on the sender's behalf | A visible query exposes the source, and colluders gain nothing by refusing to answer |
| Directories hear clients' reports | Authorities hear only checked evidence from witnesses | Their work is then bounded by the number of relays, not of clients |

## What it costs

A relay that acknowledges a whole batch and then feigns a crash is suspended, not expelled. The brief's second
and third promises collide there, and we keep the second. The lists add up to 384 bytes a packet to each link.
