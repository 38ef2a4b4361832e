# Agreeing on reports

The authorities must publish one document an epoch with two liars among nine, and no proposer may hide evidence.

## The library

Malachite's driver does no I/O and takes any thresholds, so it runs in the simulator with a quorum of six. I used the
driver and not `core-consensus`, which adds its own effects for signing, logs and sync, all of which we need in another
form. Reading it showed three things that the code round it has to supply.

| The driver | So |
| --- | --- |
| Counts only a validator's first vote, so an equivocator can hide a quorum from it | Our own tally keeps second votes that have honest company, and gives the driver whole quorums |
| Has no way to set a lock | After a start we replay the locked view, and discard the votes that come out |
| Updates its valid value only in the present view | Proposals and decisions are made from the tally |

It also logs a warning for each second vote that it is shown, which a liar could use to fill a log. In a 60 s run with
one equivocator that was some 50 lines; it is now shown none.

The quorum matters as claimed. With five, `two_liars_that_back_both_sides_of_a_split_get_one_document` gets two documents.

## The size of a proposal

Nine whole reports of 1,000 descriptors would come to about 1.7 MB, by arithmetic. Naming relays by a bitmap alone
fails, because authorities can hold different keys for a relay that has restarted. So a basis holds each item once, and
each report is a bitmap over the items, with a signature on their digests. A whole document is 105 KB for 300 relays and
338 KB for 1,000 (`a_thousand_relays_cost_a_document_one_descriptor_each`, with 8-character hosts).

## Old reports

A quorum of signed reports stops a proposer from dropping evidence, but not from using last week's reports after an
outage. Reports are therefore made afresh every two rounds, and a new proposal gets votes only while its reports are
fresh. The same rounds set the epoch's start, which keeps the document a pure function and still puts the start ahead of
a late agreement. A basis that was locked before an outage is still decided after it. Its start is then in the past, and
the next epoch follows at once.

An authority that is cut off from the relays would report that none is live, and six such would agree on an empty
network for an hour. So it doesn't report until its witness sees five operators.

## The seed

| Option | Why not |
| --- | --- |
| A hash of the reports | The proposer picks among 130 subsets, and can re-sign its own report at will |
| Commit and reveal | The last to reveal chooses between two seeds |
| A threshold signature on the basis | Sound, but two decisions would give two seeds, and it gains nothing |
| **A threshold signature on the epoch** | |

Only the last was built, on `blsttc`. Three shares would do against two liars. I took six, because the certificate needs
six anyway and shares are never renewed: old break-ins add up.

## The draw

Fill a grid in the seed's order, then repair it with swaps within a position, so that cuts and operators never choose a
position. Operators are separated by edge colouring, which always succeeds, even with five operators of equal size.
For cuts I guessed that one pass of swaps would do (`d31078a`). With 60 relays holding 100 cuts each, among 300, it left
some in place; passes now repeat until they gain nothing, which left none in 20 draws. A cut that no swap mends stays,
since dropping the cascade would let a day of restarts empty a small network.

## Who may invite

One authority's signature would let a single liar add relays under any number of operators' names. It takes three.
