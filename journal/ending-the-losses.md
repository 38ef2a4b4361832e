# Ending the known losses

[One desk at a time](one-desk.md) left five losses. Three have now ended, and the two on the phone have not. This page also covers how long relays keep their lists, and the merging that is left.

## A desk that only reads

It showed tips without a note, so they were new again at the next desk.

| Option | Verdict |
| --- | --- |
| Show only the tips that are noted | After a desk is lost, its backup would hide just the tips that nobody has seen |
| Let it leave notes, with only the marks that it has read or shown | Built first. Marks are opaque, so it needed a second set of them, and a rule for the first note after a take-over |
| Let it leave notes, and have its erasures and new replies wait unmarked. **Chosen** | No set, and replicas don't change: the note goes under the mailbox's own token |

Someone who tries a backup while the desk is locked now makes its new tips *recovered* there, as in 0.6.0. They still count as unread.

## Junk that outgrows the desk's disk

The earlier entry dismissed rereading, since the worst flood takes many passes and new tips would wait behind them. A second reader answers the second objection, and the first only bounds it.

| Lever | Ends | In its test |
| --- | --- | --- |
| A sweep: a second reader goes through the pools once for each share of the envelopes, by a keyed hash | The slow tip whose opener was shed | 126 MB of junk, with 36 MiB for spills. The tip never came, and now does, across a crash |
| A pool that doesn't fit is fetched once for each share of its pieces, by their places | The tip amid the junk | A pool of 40 MB, with 20 MiB free. It waited for room, and now needs none |

- Sharing pieces by their markers was our first idea. Junk can give all its pieces one marker, and their places are fixed by the pool's name.
- Marking pools as stale for the one reader needs less code. But a day's pool takes hours, and no new tip would be read meanwhile.
- Keeping only each shed envelope's opener would gain at most a factor of five, since junk can be all openers. It wasn't built.

**What is left.** The download grows with the square of the junk. By arithmetic, 100 GB of disk and a line of 50 Mbit/s sweep about 500 GB of junk in 15 days, which is nine days of the full ration.
Past that a slow tip can still expire, so a newsroom under a long flood must add disk.

## The twin replica

An old server can't tell from its own host that its address has left it. Its peers can find out, since they are elsewhere.

| Option | Verdict |
| --- | --- |
| It calls its own address all the time | Blind behind a router that doesn't loop back, and with a hosts file or the same IP address |
| It gives way when nobody has called for some rounds | An outage of the name service would stop all three replicas |
| Peers call its address, and say over their link that this was answered. **Chosen** | The word reaches the process that has the link, which is the one that could confirm tips |

It gives way about four rounds after its start. A false alarm costs only its links, since the next caller puts it right. Something else that keeps calling the old server's port, such as a health check, hides the missing calls.
The test has a router. The cases of the same IP address and of a hosts file were not run.

## The two on the phone are not ended

One fact defeats every attempt: **whoever seizes a locked phone can run it.** Anything that it will decide or send later, a seizer can learn now. All of this was on paper.

**A tip leaves under an erased key.** To hold an old tip back, and yet send one from the last visit, the disk must tell them apart. A new tip ahead of old blanks then shows that the vault was used.

| Attempt | Why not |
| --- | --- |
| Seal each true date until the desk has erased that key | The seizer waits too |
| Give each envelope the earliest card that it could bear, and drop those of lapsed cards on screen | It ends the row, but drops a tip that would have arrived after one long sleep, to spare one that needs two |
| Keep true dates, and have every phone put new blanks in front at each new card | It seems sound. But some card is new on most days, and those blanks go ahead of a waiting tip |

None delivers one tip more. A tip that is held back also waits for the next unlock, so the gain would be some packets, and a state that is seen for a moment.

**First pieces expire.** This needs a desk that is locked for 30 days, which loses any whole tip of that age too. The phone never calls the tip stored.

| Attempt | Why not |
| --- | --- |
| Keep an envelope's stored pieces until its padding has left too, and start over after 15 days | It ends the row, and needs no more room. But padding takes further wakes, and for those hours a seized phone and the desk's keys would prove who sent a tip that has arrived. Today the proof goes with the last real piece |
| Seal the kept pieces to the real ones that remain | The seizer runs the restart from two positions, and gets the same opener only for a real tip |
| Have mailboxes keep pools until a desk has read them | A newsroom that is gone would keep its sources' mail for ever |

Sending an unread tip again from a locked phone fails as the first of those does, and for a week or more. So that stays with the open vault, which already waits a fixed week.

## Lists for nine hours

A phone that sees a drop in its last slot complains at its next wake. A new charter now proposes 8,100 rounds, and a test sleeps through 7,200 and then has the relay expelled.
Twelve lists take 384 bytes a packet, so a relay of the largest network needs 8.3 GB for them where it needed 1.8. A flood could make that over 20 GB. So lists of over two hours ago give way to keep 1 GiB free,
and no relay needs more disk than before in order to run. No charter can change `list_rounds`, so an older network keeps two hours.

## The merging that is left

We looked again for merging that generations had made needless, and found one rule: a tried backup held its erasures back in the desk, and the token now does that in the inbox for every desk that only reads. That removed 5 lines. The rest is needed:

| Merging | Needed for |
| --- | --- |
| Notes of several writers | A crash that leaves a note on one replica, and now each desk that only reads |
| Letters of several editions | An old disk that brings a table back, and a restored desk that lacks the later replies |
| A former desk's table, and the phone's second chain | Stored mailboxes of 0.6.0, and a take-over without the recovery key |
| Backups that another copy made | A restored desk must go on serving the newer backups |
| Withdrawing another copy's replies | A restored desk that erases a thread which the lost desk had answered |
