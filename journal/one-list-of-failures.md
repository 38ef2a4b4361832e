# One list of failures for a whole batch

A phone complains of a blank answer unless its mailbox is on the batch's list of failed slices. That list came beside the
answer, as the exit's signed return, and nothing showed that it was missing. A hostile exit failed one newsroom's slice, and
as a door left the list out of one phone's answer. The phone complained only if it had written there, which was right for 256
suspects of 256.

## Options

| Option | Cost on the packet's path | Why, or why not |
| --- | --- | --- |
| Believe the list in the entry's return | None | An entry can sign another return for one phone |
| Show all five hops' returns | About 1,500 bytes and four more signature checks for every answer, since an empty list must be proved too | Sound, and nearly triples the answer |
| Never complain of a blank answer | None | An exit could blank chosen answers for free, and an entry with an exit could still steer one phone's next packet |
| The exit puts the list's digest inside each answer | 16 bytes | The exit can put one digest in a newsroom's answers and another in the rest |
| **Each hop's seal takes the list as associated data** | None, and `Answered` loses a field | Chosen |

With any other list than an honest hop's, that hop's layer fails, whatever is inside it.

## Stored returns

The judge repeats a hop's seal, and returns of formats 1 and 2 were sealed with no list. Judged by the new rule, an honest
relay's old return would convict it.

My first plan was a new mark in the boot id, as for bound secrets. But there the old rule is the harsher one, and here it is
the laxer: a relay could write the old mark, seal with no list, and damage answers for free. Every check of a trail would have had to
refuse old marks, and so old trails.

So phones and the judge both accept either seal, through one function. A hop that leaves the list out harms nobody, since one
honest hop is enough. That works only because an honest hop covers even an empty list, as four zero bytes. Otherwise a false
list would pass whenever the true one was empty.

## What the phone does with the list

It steers round failed mailboxes only if all five layers opened. It checks the exit of a small batch on the entry's word alone, because
those calls are visible, and must not show whose answer was damaged.
