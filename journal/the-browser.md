# A phone in a browser

Most small newsrooms have a web site and no app. Since gateways speak HTTPS, a browser can be a phone. The client and the
`Handset` do no I/O, so they compiled to WebAssembly once AWS-LC and the real disk were put aside. The hard parts were the
screens, which were written for threads and a real server, and leaving no trace of opening them.

## One set of screens, on one thread

The page's handlers block: on the disk, on Argon2, on a newsroom's work, on a picture. A worker has one thread, and it is
the phone's. A slot that left late would show that its owner was writing.

| Option | Why not |
| --- | --- |
| Write the screens again in TypeScript | Two copies of the editor's rules for drafts, tickets and locks, in five languages |
| Threads in WebAssembly | They need every page of the site to be cross-origin isolated, which breaks its advertisements |
| Suspend the stack, by JSPI or Asyncify | JSPI can't be counted on in every browser, and Asyncify adds code to most functions. Handlers hold mutexes while they wait, too |
| **Move each wait to a handler's edge** | Chosen |

Only the chosen one was built. `platform/` has the two forms of each wait:

- A wait for the disk is noted and returns at once. A layer makes it before the response leaves.
- A passphrase's keys, and a picture, are made by a new worker before the handler takes any lock. That worker then ends,
  which also gives back Argon2's 64 MiB, and contains a decoder's panic.
- A newsroom's work is done by the phone itself, 2,048 hashes at a time, as it already was for a tip that must be sealed
  again. A lock waits for that. Otherwise Send and then Escape would hold the tip back until the next unlock.

## Showing them without a trace

A service worker could answer the screens' requests unchanged. But each screen would then be an entry in the tab's history,
which the site can count, and navigating makes the browser ask the server for the service worker's script. So the frame
asks the worker over a `BroadcastChannel`, and writes each screen into a new blank document. `session.js` and `source.js`
run there as they are, with stand-ins for `fetch`, `location` and `sendBeacon`, and a policy that allows no request.

- Every reader downloads everything, the picture decoders too, and draws the lock screen.
- A page can count a foreign frame's frames, and compare them over time. So the screen's frame is in a shadow tree.
- The site always sees the click, and the focus. That can't be hidden, so the lock screen says it.
- `source serve` counts a request as being on screen. Here only the tabs' visibility does, or use would change the writes.
- The browser's own decoders would save some of the download. We didn't use them, since some browsers add noise to what is
  read from a canvas, and that would mark the picture.

The test compares Chromium's own network log, the origin's storage and the history for a source and a reader, and searches
the profile for the text and the passphrase. It found that the script's tag sent the article's address as a Referer. It
leaves out the requests that follow a late answer, since on a busy machine either browser makes some.

## Storage

`Disk` is synchronous and IndexedDB is not. The private file system has synchronous handles, but opens and renames files
asynchronously. So the files are in memory, each turn's changed blocks go in one strict transaction, and the turn's calls
and responses wait for it. A worker's claim is checked in each transaction, so a tab can take the lock from a frozen one.

A phone's files were 11.2 MB, and all are read at each page view. With shorter rings, and no spare vault, they are 1.85 MB.
The cost: a browser that stays locked remembers its last 512 answers, not 16,384, and reads the rest again. Chromium's own
count was 7.6 and 10.5 MB after some minutes, presumably old copies of blocks that it had not compacted. Old copies also show that a
vault has changed. We have no cure for that: a key to erase them by would lie in the same database.

## The download

| Step | WebAssembly, with Brotli | With gzip |
| --- | --- | --- |
| `opt-level = "s"`, and whole-program optimisation | 1,179 kB | 1,582 kB |
| `"z"`, but for Argon2, SHA-2 and the curve, and a standard library built for size | 1,085 kB | 1,396 kB |
| `wasm-opt -Oz`, on a slightly later build. It took 54 s, and was dropped | 1,102 kB | |
| No words in panics, and no precomputed curve tables | 1,019 kB | 1,317 kB |

Each row has the client as it then was. The scripts add 11 kB, and the client has grown since. By a rough count of function
names, pictures are a fifth of the code, and the page's router and B-trees a sixth.

A build from nothing, in another folder on the same machine, gave the same tarball.

## Time

`python -m browser.measure_site`, in `tests/`, sends short tips at default timing, each at a random time between slots. It
ran on four cores that it shared with the demo's 23 processes, on a busy machine.

| The newsroom's 22 bits of work | Tips | Confirmed, at the median and p95 | "Stored" on the screen |
| --- | --- | --- | --- |
| All after Send | 20 | 6.8 s, 13.9 s | 18.6 s, 25.5 s |
| Begun while the tip is typed, with other changes to the client | 10 | 2.1 s, 7.1 s | 6.8 s, 14.2 s |

The second sample is small, and lucky: with a slot every 16 seconds, the wait for one is 8 s at the median. We have not
tuned the hash for WebAssembly, and a phone's processor will be slower at it.
