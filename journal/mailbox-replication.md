# Replicating a mailbox without showing its tips

A mailbox must confirm only what two replicas have synced, and must look the same with a few tips
as with none. It has three audiences that could tell: the exit (timing), someone on its links
(sizes), and someone who seizes its disk.

## What was chosen

- **One padded write for every group of slices**, to a journal that is dropped every 16 rounds after
  its real records have moved to another. A second file for the padding was rejected on paper: a sync
  of a clean file is quick, so two files would time differently with a tip and without. The unit of
  padding is four fragments a slice. Checkpoints are not padded, so the disk's growth shows how many
  tips came in 16 rounds.
- **Listings of keys from a cursor, then a fetch,** every two rounds, even when both are empty.
  Pulling whole records would send each tip six more times. A cursor names the replica's run, drawn
  at each start, so an old disk that gives out its numbers again is noticed.
- **Any two syncs confirm,** the receiver's own or not. A replica with a full disk still answers.
- **Random bytes in every answer.** Sealing is deterministic. An exit that showed one slice to two
  replicas would otherwise see which answers differ, and cover never does.
- **Random dated keys,** which the desk forgets once two replicas list them. Keys derived from the
  root would have been simpler, and no erasure would have meant anything.

`a_slice_with_a_few_tips_costs_the_same_bytes_as_one_with_none` compares every message's length and
every replica's disk. It doesn't compare timing.

## Replies that a mailbox can't link

A fixed address for each conversation would make every poll linkable, and sources poll for weeks.
So each letter has its own slot, whose tag moves along a hash chain that the mailbox gets only from
the letter's posting onwards. Cover is a poll for random tags.

Numbering a thread's letters from 0 for ever fails once letter 0 has expired: a restored phone waits
for it. Slots are therefore numbered within five-day eras that expire whole, and a poll carries one
tag for each of seven.

## Wrong guesses

- A gap in the slots looked like a double fault too rare to handle. The simulator made one in 2 of 60
  runs with overlapping disk faults, and it hid confirmed replies. A slot now counts as filled only
  when two replicas have listed it.
- At first a letter was authenticated only when whole. A broken mailbox could answer every poll with
  a made-up first piece, and only real sources came back for the second: 1,786 linkable packets a day
  in the anonymity attacks, where 10 were expected. Each piece now carries an 8-byte check.
- A desk remembered for 32 rounds what it had posted, and posted it again if another parcel turned up in
  its slot. A desk that is run one command at a time remembers nothing, and the other parcel was never
  rescued. It now fetches both, opens them and posts each again, which needs no memory.
- A replica that held any key for the day called itself ready. After empty disks and then old ones, phones
  sealed to a key that nobody held. Only the key in the network's ring counts now.

## Still open

If a phone has read a reply, both of its replicas lose it for good, and the desk is restored too, nothing
shows that its slot was used. The desk's next letter in that era goes where the phone no longer looks.
Tables have [since ended that](bugs/an-emptied-peer-hid-a-stored-reply.md).
