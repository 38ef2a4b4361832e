# An authority or a witness stayed with a lost chain of documents

- **Found by** the model that mended [the outage after a roll-back](a-lost-epoch-led-the-network-back.md), with a first test of a seat that keeps its disk.
- **How it showed.** The other seats were put back and went on. This one returned with later documents, and never took another, even once the network had passed it. If only its witness had kept them, the authority never reported again. The coalition was a seat short.
- **Cause.** An archive could only grow, and every live document named another predecessor.
- **Fix.** A certified document that starts later, and can't be on its chain, makes it set the lost ones aside as `abandoned-…`. That takes a quorum of each lost document's own keys. It then starts again like any seat that was put back, and votes on nothing until it has that document. A peer that is sent a document from another chain answers with its own newest, so the one that is ahead needn't wait to be passed.
- **Why it starts again.** The pool, the votes and the keys all hang on the ledger. Opening them anew is a path that every restart tests, and setting each back would have been a new one.
- **Tests.** `a_seat_that_returns_with_lost_epochs_…`, `so_does_one_whose_witness_or_authority_returns_alone` and `a_seat_keeps_the_lost_documents_apart_…` failed first. They have five seats, since three of four that are put back can't recover their votes without the fourth.
- **Cost.** None while there is one chain. The files that are set aside stay until an operator deletes them.
- **Still open.** If the lost chain has another seat's new keys, the quorum that it needs may include its own key, which signs nothing live. `so_does_one_that_returns_with_another_seats_lost_keys` is the expected failure. An empty data folder brings it back.
