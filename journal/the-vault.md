# A vault that doesn't show whether it was used

**The problem.** Every reader of a news app has Lanternwire, and few are sources. A seized phone must not show which
kind its owner is, yet a source's keys must be on disk before a tip leaves, or the reply can never be read.

Of the rejected options below, only those marked *0.1.0* were built.

| Question | Choice | Rejected |
| --- | --- | --- |
| When to write | Whole, at each start, before each slot's packet and on stopping. Changes go [in a steady beat of small writes](confirming-without-showing.md) | On each change: the file's time would show use. On a slow timer: a fragment could leave before its key was stored |
| Size | 256 KiB, which holds the longest tip, its sealed copy and the longest reply | 1 MiB: a phone that is awake all day would write 1.9 GB, where it now writes 470 MB |
| Where queued tips wait | In the vault, and in memory while it is locked | A file outside the vault, so that sending survives a restart. It would have to say which entries are real and where they go |
| Where pending complaints wait | In a file of their own, as the complaints that witnesses may be shown | In the vault: only a source who had unlocked it would go on complaining after a restart, and a witness would see that. As the packet's seed: that opens the payload |
| Restore phrase | One for each conversation, with the newsroom and 21 bits of checksum in it | One for the phone: a new phone would have to poll every newsroom, and one leak would link all of a source's conversations |
| Passphrase | Six generated words (66 bits), under Argon2id with 64 MiB | The source's own choice, which can be guessed offline |
| When polls stop | When the next piece of a reply might not fit. The source's own writing stops 68 KiB earlier | *0.1.0:* at the same 188 KiB as writing. A reply's pieces counted against the room that was kept for them, so a 64 KiB reply to a 64 KiB tip stalled for good. It now comes in 141 s on the demo |
| Drafts | In the vault, after the history, where an old vault has zeros. One that comes after a lock is sealed in memory to a key that only the passphrase gives | The browser's storage, which is not encrypted. Putting off the lock while a draft is open, which leaves it on the screen |
| Two tabs on one draft | An edit is a new draft that replaces the one that it began from, so each tab ends with its own | The last writer wins, which loses text without a word |
| A wipe | Overwrite in place, unlink, and start as a new phone. A running process is asked by an empty file | *0.1.0:* open the phone and write a blank vault, which needs every file whole and 256 KiB free |

**What it costs.** A tip stops if the app is killed, until the next unlock. Replies are fetched only while the vault is
open. Two copies of the disk show whether it was unlocked in between: hiding that needs a key that the device's
hardware keeps and can erase.
