# The desk's store

It must be encrypted, open and search 100,000 threads in under 200 ms, and leave nothing of a
deleted thread in a journal or an index.

An encrypted SQL database with a full-text index was the obvious choice, and was not built. Its
write-ahead log, free pages and index segments each keep deleted text until something purges them,
and a word index finds nothing inside unspaced Chinese. A newsroom's 100 tips a day for 90 days are
about 8 MB, so the desk keeps its threads in memory and scans them.

On disk they are encrypted pages of about 256 KB, each replaced whole. New threads fill new pages.
Choosing a page by a hash of the thread's id would have made each batch of a flood rewrite them all.

The costs are memory, and an unlock that reads everything. With 100,000 threads and 87 MB of text,
pages and searches are well within the target, but reading the store adds 0.1 to 0.2 s to the 0.2 s
of Argon2 at each unlock. The `timings` example of `lanternwire-desk` measures these.

## Keys

The store's key is sealed to a public key derived from each member's passphrase. So removing one
member can replace it without anyone else's passphrase. During that, the staff file holds both keys,
and a crash at any point leaves every file readable.

Reading keys have [a page of their own](reading-keys.md).
