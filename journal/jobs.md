# Jobs: taking mixing and syncs off a relay's thread

## The problem

A relay was one thread. While it mixed a batch or waited for a sync, it answered no ping, no phone and no mate. A test whose disk took two rounds to sync
showed the worst of it: the relay was charged with an absence, since the seats could not tell it from one that was down.

## The design

A machine calls `Io::spawn` with a closure, and keeps a `Task`. Two workers keep their order, and a pool keeps none. The simulator runs the same closures: after their
reckoned computing, with their results held back for their syncs, and with a crash point at each change to the disk.

Only the chosen options were built. The rest were set aside by argument.

| Question | Chosen | Set aside |
| --- | --- | --- |
| How a result finds its owner | A typed slot, which the driver fills between two calls | An id and a boxed value in the input. Every part would need a router and a downcast |
| Who holds the ledger | One ledger with two locks. Pages are locked for no call to the disk, so the machine reads them at once | All on the worker: every question about a batch would have to wait for a job. A second copy on the machine: reading an old volume could show a record whose sync had failed |
| How many steps the signer's worker has | One. The pipeline keeps the queue | All of them: a step that waited behind a slow disk would be signed after its limit, and an old batch could not go first |
| Peeling on several cores | Runs of 512 behind a lock each. The pool starts from the front and the signer's worker from the back, and whoever locks a run peels it | Waiting for the pool's results. The simulator would need a graph of jobs, and a busy pool would hold a batch up |
| A relay's files | One `WriteBehind`, from which a file is read until it is durable | A task in each place that saves |

The follower saves directories as if it had a disk of its own. A relay lends it a `WriteBehind` as one, so no other role had to change.

A slow disk used to look like a pause. It now counts as hindrance, so the relay is strained, and doesn't hold its own lateness against a neighbour.

## What it gained

`a_relay_whose_disk_takes_two_rounds_to_sync_for_a_while_has_no_lapse` passes. With one cascade at 2,000 packets a second, 24% of five relays' samples were off their
machines' threads: 12% on the signer's worker, 10% in the pool and 2% on files. We had expected more. Most of what stays is the doors' sockets.

## What went wrong

- **A phone could collect between a batch's closing and its receipt,** which had been one moment, and would have been told that its packet was unknown. The audience is now made at the closing.
- **The checker timed a crossing from the turn that sent it,** which no longer covers mixing or syncs. A turn that takes a job's result now goes on from the turn that made the job.
- **Copies of documents that a full disk refused stayed in memory without bound,** and their failure stopped the relay taking batches. Six tests of restored seats showed it. No second file of a kind is taken while one is refused.
- **A test of reboots wanted a lapse from a restart that, on the new deal, lost nothing.** It now also kills a relay at a moment when a batch is out.
- **A test wanted a trail that a full disk had refused to stay lost.** It is now written once there is room, so the test also crashes the relay first.

## What is left

- An entry peels on the machine's thread, since each token is wanted at once. Arriving packets and answers are hashed there too.
- Reads are still made there. One of an old ledger volume also waits for the worker's sync.
- A batch that a slow host holds past its step's limit still names its link. The promise of a verdict within ten rounds needs that.
