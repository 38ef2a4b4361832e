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

## Timings before 0.5.0

Zen 5 and Zen 3 are 32 virtual cores of an AMD EPYC, with and without AVX-512. A cluster's machines had 2 to 8 such cores.

On the Zen 5, busy.

| Path | Small | Large | Command |
| --- | --- | --- | --- |
| A desk's inbox, a thread, a search (100 and 100,000 threads; target 200 ms) | 1, 5, 1 ms | 22, 27, 37 ms | `cargo run --release -p lanternwire-desk --example timings -- N` |
| Unlocking that desk | 158 ms | 310 ms | The same |
| A desk's full sync | 21 ms | 7.6 s | The same |
| A mailbox's catch-up from an empty disk | 25 ms | 3.0 s | The same |
| An audit of 100 documents of 300 relays | | 0.7 s | `lanternwire audit --folder` |
| `demo --once` | 4.6 to 6.7 s | | |
