# An authority or a witness stays with a lost chain of documents

- **Found by** the model that tried to mend [the outage after a roll-back](a-lost-epoch-led-the-network-back.md), with a first test of a seat that keeps its disk.
- **How it shows.** The other seats are put back and go on. This one returns with later documents, and takes no live one. If only its witness has kept them, the authority doesn't report. The coalition is a seat short.
- **Cause.** An archive can only grow, and every live document names another predecessor.
- **What we tried.** A later document that a quorum of its own keys had signed made it set the lost ones aside, forget its votes and start again. That worked in the simulator and on five real seats. It rested on the rule for choosing a chain that the other entry describes, and was undone with it.
- **Still open.** `a_seat_that_returns_with_a_lost_charter_…` is the expected failure. It has five seats, since three of four that are put back can't recover their votes without the fourth. An empty data folder brings the seat back.
- **Later.** [A renewal of the charter](../the-recovery-charter.md) now settles it, and those tests pass with one.
- **Cost.** None, since nothing has changed.
