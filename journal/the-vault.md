# A vault that doesn't show whether it was used

**The problem.** Every reader of a news app has Lanternwire, and few are sources. A seized phone must not show which
kind its owner is, yet a source's keys must be on disk before a tip leaves, or the reply can never be read.

None of the rejected options below was built.

| Question | Choice | Rejected |
| --- | --- | --- |
| When to write | Whole, at each start, before each slot's packet and on stopping | On each change: the file's time would show use. On a slow timer: a fragment could leave before its key was stored |
| Size | 256 KiB, which holds the longest tip, its sealed copy and the longest reply | 1 MiB: a phone that is awake all day would write 1.9 GB, where it now writes 470 MB |
| Where queued tips wait | In the vault, and in memory while it is locked | A file outside the vault, so that sending survives a restart. It would have to say which entries are real and where they go |
| Where pending complaints wait | In a file of their own, as the complaints that witnesses may be shown | In the vault: only a source who had unlocked it would go on complaining after a restart, and a witness would see that. As the packet's seed: that opens the payload |
| Restore phrase | One for each conversation, with the newsroom and 21 bits of checksum in it | One for the phone: a new phone would have to poll every newsroom, and one leak would link all of a source's conversations |
| Passphrase | Six generated words (66 bits), under Argon2id with 64 MiB | The source's own choice, which can be guessed offline |

**What it costs.** A tip stops if the app is killed, until the next unlock. Replies are fetched only while the vault is
open. Two copies of the disk show whether it was unlocked in between: hiding that needs a key that the device's
hardware keeps and can erase.
