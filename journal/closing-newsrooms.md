# Closing a newsroom

**Problem.** A newsroom that had shut down was offered to sources for ever, and their tips were stored or refused with nobody to read them.

**Chosen.** A withdrawal, by the root key or a quorum, adds a `Closure` to the directory. Phones stop offering the newsroom at once. It stays listed for `keep_rounds`,
and then its id goes out of service. The closure stays, so old conversations keep their name.

| Option | Why not |
| --- | --- |
| Unlist it at once | Tips in outboxes and replies that were confirmed would be lost |
| Stop blanks for it while it closes | Every packet that still reached it would be a real tip or read |
| Make closing final | A thief of the root key, which every desk holds, could end the newsroom. A quorum's new root key reopens it |

**Three things assumed that no id is ever withdrawn.** An exit waited a round for a mailbox with no replicas, which any phone could have caused. A phone never had "every key", and kept
asking. A delta with no newsrooms meant "as before", so the last newsroom could not close.
