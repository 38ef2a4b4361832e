# Showing a tip once, on a desk that can lose its disk

A desk marks each tip on the mailboxes, so that a restored desk can tell old from new. Showing a tip
and marking it are two acts, and a crash can fall between them.

| Order | A crash between them | The gap |
| --- | --- | --- |
| Mark on two replicas, then show | The tip is never shown as new | A round trip and a sync |
| Sync a local record, then show | The same | A sync |
| Show, sync a local record, then send the marks | It is shown twice | A sync |
| Show, then send the marks at once | It is shown twice | One socket write |

The desk now [marks first](bugs/tip-shown-before-its-mark.md). At first only the last was built. It has the shortest gap, and it fails towards a repeat and not a loss. The
local ledger is written afterwards, and only saves fetching. The desk's own store drops ids that it
holds, so with its disk intact there is no gap at all.

The simulator shortened the gap twice more:

- Marks were queued behind the call's other messages, and a power cut between those repeated two
  tips. They now leave first.
- A desk went on showing tips while it could reach only one working replica. With overlapping wipes,
  full disks and partitions on mailboxes and desks (`scenarios/newsroom-disks.toml`), 8 of 60 seeds
  repeated tips. The desk now shows only within half a round of a post that two replicas synced, and
  a replica whose disk is full keeps marks in memory and lists them. None of 200 seeds
  then repeated a tip or lost a message.

Seed 9802509 found a gap that was not meant to be there. A post is dated, so none leaves while
fewer than two replicas tell the round, as after their restart. The leave to show was only
reviewed while the round was known, so it outlasted the round, and a fetch that was already out was
shown with its marks held back. Each step now earns that leave anew. Dating the marks by the last
known round would also have sent them, but a desk without the round doesn't renew its check that
two replicas sync, and it fetches nothing more in any case.

What remains: if two replicas fail in the half round before a tip is shown, and the desk and the
third replica both lose their disks before those two return, the tip is shown again.

Notes have since ended that: a tip now waits for its mark to be on two replicas. A restored desk can still call it new if
one of those has lost its disk and the other is down. We found no fix. Its replicas then hold just what they do in
`a_desk_on_an_old_or_empty_disk_…`, where the tip is new and must be shown so.
