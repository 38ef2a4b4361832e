# One version of the protocol

**The problem.** 0.6.0 could run beside 0.5.0 and be put back to it. So its fixes waited behind a switch to version 3, and
four known issues stayed open on every network that hadn't switched. Nearly all tests ran on version 1, so the version
that new networks start on was the least tested. Gateways change how every program connects, which ends that
compatibility anyway.

**What we did.** `Roster::version` is never below 3, whatever a stored charter names. That changes what the builder makes
of an old network, so it builds under rules 6, and the auditor has rules 5.

| Option | Why not |
| --- | --- |
| Refuse to start until a charter names version 3 | The upgrade would need a quorum of offline keys first |
| Keep rules 5, and change their meaning | The same bytes would audit two ways. Of the 12 documents in `vectors/archives/5`, six come out otherwise |
| Delete the switch too | The next change would stop the network again. Its tests now run programs that claim a fourth version |

## Lines

The commit that removed versions 1 and 2, in Rust and Python:

| | Removed | Added |
| --- | --- | --- |
| Programs | 381 | 156 |
| The auditor | 0 | 79 |
| Tests and their tools | 492 | 217 |

That is less than we expected. Most code that mentions an earlier release opens what it stored, and stays.

## What went

| Removed | What it costs |
| --- | --- |
| Taking over an earlier release's draft, and holding back one's own | An upgrade in mid-agreement can split the seats. Operators then delete the drafts, as the changelog says |
| The stricter objection to a report with a stale petition, and its cache | An admission names the listing that it follows, so the builder refuses a late one. A *fresh* petition for a replaced key is now objected to like any rival. So a liar can bring it in while the quorum needs its report, if an honest seat has endorsed it. That seat could as well have endorsed a thief's new key |
| Counting a newsroom's listings in repeated signatures | Nothing |
| A card's annex and withdrawn replies among its desk keys, and flags in a salt's random bytes | Nothing. They are named fields. A reader for stored cards stays |
| Switching versions in the simulator and on real processes | No program has two versions to switch between. The authorities' and phones' own tests still switch |

A genesis's version and an admission's `follows` keep their marked encoding, since signatures in archives cover it.

## What we got wrong

- We expected version 3 to end the known issue in which a liar's stale petition holds up documents with one seat of four
  down. Its report is now invalid, which is as good as silence, so documents still wait.
- Relays that lie about the time, in tests, changed only the unsigned answer. On version 3 they told no lie in a survey.
  They now sign it.

## The seats' gateways

Rules 6 also list each seat's gateways. The online key signs a list, since machines come and go far more often than
offline keys meet.

- One serial for the seat would let a thief sign the highest, and keep its list through any change of keys. So serials rise for each key apart.
- The directory has an entry for every seat, listed or not, at a byte each. So an empty list in a delta can only mean "as before".
- It keeps no signature, which would cost 96 bytes a seat. The certificate covers the list, and the record has the statement.
