# Reading keys

Each reading key was the hash of the one before, and X25519 alone. One copy of a desk therefore
opened every later tip, in silence, and so would a quantum computer. The chain had been chosen so
that a backup of any age could read new tips, and that still has to hold: a desk that burns must not
take the waiting tips with it.

| Option | A stolen desk opens | An old backup opens | Why not |
| --- | --- | --- | --- |
| A chain | Everything later | Everything | The fault |
| Fresh keys alone | 30 days | 30 days | Confirmed tips are lost with the desk |
| Fresh keys, drawn only at a backup | Until the next backup | Nothing, unless it is the newest | A newsroom that makes no backups never rotates |
| Fresh keys, sealed to the staff's passphrases | Everything, with the passphrase | Until a passphrase changes | Whoever opened the desk has a passphrase |
| **Fresh keys, sealed to a key that only a backup holds** | 30 days | Everything | Chosen |

The sealed keys stay with the card on the replicas. As ordinary records they would expire after 35
days, while the card takes tips for 60. In the card itself, every phone would download 1.3 KB for
each backup of each newsroom.

A key that can't be derived again must be on the desk's disk before any phone has it, so the card
waits for that write. It also gives a desk a way to know another: a card whose key it lacks.
The card also waits until two replicas have its spares on disk. Sent together, a card once outlived
its spares, and no backup opened the tips that were sealed to it ([seed 9001182](simulator-bugs.md)).

A take-over waits too. Spares that simply went ahead would replace the other desk's: that desk would put its own back, and if it was lost, its
backups would lack the key of a card that was still public. So the new spares keep the other desk's copies beside their own, and a restored desk
takes on only the backups that share a card with it.

X-Wing adds 1,088 bytes, so the shortest tip went from one packet to two. The second is paced like
any other fragment. Sending it in the very next slot would save one slot on average, but a gap would
then tell a broken mailbox that the source had been asleep.

Version 1's backups hold no recovery key. Both they and their desk can reach the desk's last chained
key, so the spares are sealed to a hash of that.

## Which backups the desk serves

A backup's public key has to reach whichever desk comes after it. At first it was kept only on the desk's
disk, and backups were voided in four ways without a word: a full disk, a 65th backup, a newer backup
after one of version 1, and restoring an older backup, whose desk had never heard of the newer ones.

| Option | Why not |
| --- | --- |
| One recovery key for all backups | The desk would have to keep it, and a stolen folder would open everything |
| Every desk takes the list from the mailbox | Whoever stole the folder has the root key, and could add himself in silence |
| A new card with each backup | Daily backups would mean 95 reading keys to try on each junk tip |
| **The list is in the spares, and only a restored desk that finds itself there takes it** | Chosen |

Each copy names its card too, so a desk sees when the mailbox lacks one, and leaves them all again. A
backup that the desk can't record is refused. A folder that is put back from a copy is not a restored
desk, and dropped the backups that were made after the copy, [until the spares vouched for them](bugs/folder-copy-drops-backups.md).

## Lost replies

A phone reads slots in order, and the desk believed for ever that a replica held what it had once
listed. Now it forgets that whenever a replica starts its listing over, and looks for slots that
nobody holds. Putting the next reply in such a slot would be wrong: the phone may have read the lost
one and moved on. So the reply goes in a new slot, and the old one gets an empty letter last, which
lets a desk that crashes half way find the loss again without storing anything.
