# Stolen threads outlived a new root key

- **Cause.** A conversation's key followed from its phrase and its mailbox, and a new root keeps the mailbox. So whoever had an old desk's threads could read the new desk's replies, and write as their sources.
- **Fix.** Under a replaced root, the key follows from that root and a secret which no desk has had. `a_key_from_the_old_roots_desk_…` replaces a root twice, and then restores the phrase.

The hard part was for a phone with only a phrase to know which key to use, since earlier releases' conversations must keep theirs.

| Who says that a root is a replacement | Why not, or why |
| --- | --- |
| The phone, by comparing with the genesis | Earlier releases' phrases for newsrooms that joined later would lead to empty threads |
| A new kind of phrase | Every existing conversation would stay exposed |
| The desk's card | A restored desk with empty replicas could sign the other answer |
| **The directory** | One more kind of holder, which every phone already checks |

The Python client keeps no restore secret, and still keeps its key.
