# One desk at a time

## The problem

In 0.6.0 every copy of a desk held the root key and wrote to the mailbox: the desk in use, a backup being tried, a snapshot that had been put back, a desk
that another had displaced, and a thief's. Rules then reconciled what they had written, or guessed which was the real one. A thief read until the
coalition admitted a new root key. A desk that took over couldn't open the tips that waited, so a wiped phone's tip was lost.

## What was built

| Part | Rule |
| --- | --- |
| Generation | The offline root certifies one desk key. Key rings and replicas follow the highest number, and a lower one gets no mail |
| Fencing token | Each unlock stores a number above the last. Replicas refuse a write under any but the highest, and a copy that finds a higher one only reads |
| Recovery key | An offline X-Wing key that every set of spares is sealed to. A new generation opens the old reading keys with it, and so the old tips, letters and table |

A card grows by 65 bytes. A mailbox's dated keys don't grow, because they count if the card's signer has signed them. A certificate on each would have cost 68 bytes for each of three.

## Options

| Question | Chosen | Passed over, and why |
| --- | --- | --- |
| What does a write name? | A token for each unlock and each backup | The last write itself. The desk would sync its disk before every note and table, and a full disk would stop it. With a token it falls back on the last one. The price: a snapshot from the same unlock is not found out until it or the original is unlocked again, and then the first to be goes on |
| Which key do the links prove? | The generation's | One for all generations. Replicas answer a key's newest link, so a thief who had been shut out could still starve the desk |
| How is a generation numbered? | By the round, or one above the last | By a count. After a roll-back of the whole network the same number would be given twice, and a phone's lost card would win half the ties |
| Where does the recovery key come from? | A file of its own, drawn at random | From the root's seed. That needs no second file, but could never be destroyed: the root key and a replica's old disks would open every tip there has been |
| Do backups keep their own spares? | Yes | The recovery key alone would delete about 300 lines. But 0.6.0's guide has a backup open later tips with nothing else, and every trial of a backup would need the offline keys |
| May a restored desk take over without the root key? | Yes, within its generation, by `take-over` or by a reply | Forbidding it stops no thief, whose backup has the desk's key anyway, and breaks the documented restore |
| What does a desk that only reads show? | Every tip that it can open | Only those already noted. After the loss of a desk, its backup would then hide just the tips that nobody has seen. The price: such a tip is new at both desks |

## What was removed

The commit that did it removed 789 lines of the programs' source and added 1,636, so the code grew. These rules went:

1. A displaced desk rebuilt its own old table without an erased reply.
2. A displaced desk signed its heir's card again, with marks for up to 30 erased replies, and the heir carried those on.
3. The record of which tables were a desk's own, and which replies each held.
4. A desk drew a secret each day, and put 64 vouchers on each spare, to tell its owner's backup from a thief's.
5. The refusal of a backup that failed that test, and its warning.
6. A tried backup's own schedule of tables.
7. A tried backup's cards for lost tips, and its spares and dated keys.
8. The exception for a tried backup of version 1.
9. A card's list of further desks that may read the mailbox.

These stay, against the plan:

- **A phone's second table, and the desk's search of it.** A successor with the recovery key goes on with one table, and uses neither. But a stored mailbox can hold a
  former desk's table, and a recovery key can be lost. Without those rules the replies there would be lost, or wait for the source's next message.
- **Merging notes and letters.** One writer needs it too: a crash can leave a note on one replica, an old disk can bring a table back, and a restored desk lacks the later replies.

## What went wrong on the way

- The root's seed keyed the marks, the notes, the test tips and the pseudonyms. No key derived from it can make the old marks, so an upgraded desk marks its unexpired tips and
  replies again, and keeps a table of its threads' old names. An erased tip that a phone sends again over a month later can come back once the root key has left.
- The first build drew a token only at an unlock. A copy from before a backup then went on unnoticed, and left that backup without later keys. So a backup draws one too.
- A desk that was restored after the replicas had been put back wrote no table, and phones' looks never ended. A served one now takes over when the mailbox has lost mail.
- Phones fetch keys and cards as separate objects, and a ring would refuse keys that came before their card. Cards are merged first.
- Replicas first ignored a shut-out desk's fetches. It then never listed again, and called them unreachable. They now answer with nothing.
- `take-over --key` must hear the mailbox, and a thief who keeps calling under the stolen key gets all the answers. So a desk that hears nothing calls under a key of its own.

## The seeded test

`so_it_does_amid_copies_thieves_and_lost_generations` makes one step in five a change of desks: a plain copy is put back, a thief takes over and rotates, the desk is lost with its backups,
or a generation is begun and the replicas go back to before it. The newsroom does only what its desk advises. Half the phones are wiped once their tip is stored, and never send it again.
Seeds 0 to 67 passed when it was written, with 180 steps each, and CI runs the first eight: every confirmed tip is shown, none is new twice, every reply waits at each replica, and no thief reads a later tip.
Each change of desks begins from a settled mailbox, so it doesn't draw the loss of a desk together with that of two replicas.

## The known losses

| Loss | Outcome |
| --- | --- |
| A thief reads later tips | Ended by a generation. The thief keeps the keys of the threads that it copied, until the root key is replaced |
| No card follows a fourth loss of disks in five days | Ended. The limit of three became a wait that doubles, which allows 17 cards in five days. Phones already limit how often a card hurries a tip |
| A locked phone sends under an erased key | Not ended. See below |
| A slow tip's first pieces expire | Not ended. A locked phone erases each piece once it is stored. To send one again it would have to keep it, and blanks alike, for 30 days, in an outbox of 256 pieces |
| Junk outgrows a desk's disk | Not ended. See below |
| A replaced replica's twin | Not ended. A token would fence it too, but the twin can draw the higher one at its next start, and nothing in the directory tells the two apart |

The last four were worked through on paper, and not built. [Two have since been ended](ending-the-losses.md).

**The erased key.** A seized phone's outbox must not show which envelope is new, so it holds only the latest card that each could bear. Holding the earliest would be safe, but gives a new tip the
date of the oldest blank, and it could then be held back within a day. Dropping older envelopes at each new card would strand every tip that is leaving, once a month.
A new blank in front at each new card might hide a tip's true date, but only if tips then left newest first.

**The junk.** A desk could read the pools again and again, keeping only as many unfinished envelopes as fit each time. Against a flood at the full ration, 1.9 TB, a disk of 100 GB needs
19 passes of about 1 TB each. That is 50 Mbit/s for the whole 35 days, with new tips waiting behind it.
