# One interface for every role, with a synchronous disk

## The problem

Six roles must run on real sockets and, unchanged, in a deterministic simulator. A receipt must never leave
before its record is synced.

## Options

1. **Durability as a message**: the machine asks for a write, and goes on when `Stored` comes back. It lets a
   relay compute during a sync. But every role needs a waiting state for each write, and reads of old lists and
   documents become messages too.
2. **A synchronous `Disk` trait lent to each call, and actions performed only after the call returns.** Code
   reads as append, sync, send. The cost is that a node does nothing during a sync.

We built only the second. A relay syncs twice a round, at 0.4 ms for a small record and 2.5 ms for 4 MiB,
against a 4 s round, so there was nothing for the first to win.

The worry was that a synchronous call hides crash points from the simulator. It doesn't: the world counts each
disk change and each action as a step, and can cut the power at any one of them, in the middle of a call.

## Three clocks

Each call carries a steady clock, a wall clock, and an *awake* clock that leaves out the process's own pauses.
Timers that end in blame use the last. Without it, a relay that wakes from a pause files a notice against a
neighbour whose receipt is already waiting in its socket.

The round clock reads the wall clock once and is then steered by the witnesses' median. Witnesses tell their own
unsteered time. If they told the steered time, two liars could move the median a little each round, for ever.

Authorities first had a clock of their own, the median of their wall clocks. It outvoted one wrong clock, and half of
them stepping for a fraction of a second stopped epochs for an hour. There is now one time, the witnesses'.

Saving the wall clock's error was not enough for restarts, since the clock can step while the process is down. So a
starting witness asks who kept running. Relays and mailboxes don't: a relay's time decides what it may sign again, and
other relays must not choose that. In 200 scenarios that each put an hour's step next to a restart, two named a link, both
because a relay or mailbox started on the wrong hour with most witnesses down.

A relay has since moved its syncs and its mixing to other threads: see [jobs](jobs.md).
