# Servers with documents damaged at different epochs waited for each other

**Found by** a model tester of the core, by reading. A test then showed it.

**Cause.** A server steps back to before a damaged document, and fetched all the later ones from peers, though it had them. If every peer had stepped back too, none served them.

**Fix.** After taking a document from a peer, a server goes on through the files that it has, and checks them like any others.

**Test.** `servers_whose_documents_are_damaged_at_different_epochs_mend_each_other`.
