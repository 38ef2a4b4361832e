# An outbox that sends while the phone is locked

**The problem.** Real phones are awake about 1% of the time, in short runs. Version 0.4.0 kept a leaving tip in the vault, so it stopped when the app closed. It also wrote the vault
and the complaints before every packet, and a page of `recent` every second: 1.6 GB a day on an idle phone. [The vault's entry](the-vault.md) rejected a file outside the vault, since it "would have to say which entries are real".
It needn't, if every phone's file is full of envelopes that it sends alike.

Only the chosen options were built. The rest were rejected on paper.

## How the vault learns what became of a tip

The outbox erases a finished envelope, and may not keep a list of tips. So the vault finds its label gone, and must tell *stored* from *dropped* and from *never got there*.

| Option | Why not, or why |
| --- | --- |
| Count `Stored` answers in a diary of 16,384 entries, sealed to a public key | The first plan. A killed run loses its unwritten entries, so a tip delivered in short runs would seldom be confirmed. An unlock would do 16,384 key exchanges, and the file is 16 MiB |
| A ring of finished labels | Blanks finish about 190 times in an awake day, so it overflows while a source is away |
| A second write of the vault, once the outbox has the tip | A kill between the two is just the case that matters |
| **Two counts from random starts: tips taken, and envelopes dropped, with the last 32 dropped labels** | Blanks don't move the first, and one copy of the disk shows only a random number. Every doubt resolves to sealing again |

`no_power_cut_loses_a_saved_tip_or_has_an_unsent_one_taken_for_stored` cuts the power at every kind of step in 300 runs.

The diary is then needed only for traces and for the reason of a delay. It shrank to 128 pages. Each is sealed under its envelope's label, which only the vault keeps once the envelope is finished, so it needs no public key.
The price is that a seized phone shows when the earlier pieces of its unfinished envelopes left, for blanks and tips alike. Replies from a table will need answers kept for days, and so a longer diary.

## What is written, and when

| Question | Choice | Rejected |
| --- | --- | --- |
| When the state is written | After a try | Before the packet. A run of one slot that is then killed would never record its progress |
| Padding | It takes pages that are random already | Writing it. One short tip in four is padded past eight pieces, and Send would take up to 16 s |
| Pieces on each beat | Four, each second, so the longest tip is on disk in 15 s | One every two seconds, which takes two minutes |
| How full | Blanks are added while 64 pieces or fewer wait | Exactly 128. The last blank would have to wait or be cut, and each restart would favour short ones |
| Numbering pieces | Down from a random start | From the end. Cutting a tip's padding for the next tip would renumber pieces in flight, or leave a gap that shows a tip |
| The packet in flight | Saved only once it is three rounds late, and only if it is a piece | Saved in every slot: 7 MB a day more, for a case that an entry can't time. A saved poll would show a seizer that it was real |
| The complaints' file | Written only while there are complaints | In every slot, which hid damage from someone who times the disk, and cost 400 MB a day |

| An idle phone's day, in whole 4 KiB pages | MB |
| --- | --- |
| 0.4.0, by the same arithmetic: the vault 530, the complaints 400, `recent` 710 | 1,640 |
| With the vault and `recent` written only on screen | 400 |
| And complaints only while there are any | 0 |
| And three pages for each piece (measured over 400 slots, with five relays) | 11.5 |
| And a full-size network's directories (1.7, by their size) and keys (0.4, measured with 40 newsrooms) | 13.6 |

Under `strace`, an idle `source serve` on the demo wrote 6.8 KB a slot, and 0.4.0 wrote 553. Linux's own `write_bytes` gave 76 KB and 2,600. We guess that it charges a whole large folio
for one dirty page, and did not measure at the device.

On screen a phone at first wrote 2 MB a minute, where 0.4.0 wrote 1.1 all day. A tip reaches the disk only as fast as an idle phone writes, so less of one is more of the other.

| Beat, and its pieces | MB a minute | Longest wait for a short tip | For 64 KiB |
| --- | --- | --- | --- |
| 1 s, four | 2 | 1 s | 15 s |
| 2 s, one (calculated) | 0.63 | 4 s | 120 s |
| 2 s, three packed in one page (calculated) | 0.63 | 4 s | 40 s |
| **3 s, three** | 0.59 | 3 s | 60 s |

Packing would make blanks share pages as tips do, or a seized disk would tell them apart. It gains too little for that. A text that doesn't repeat itself first takes up to 17 more beats to reach the vault.

## Polls, while they lasted

[Reads](reading-from-a-table.md) have since replaced them.

A mailbox can tell a poll from a cell. If only real conversations polled, every poll would be real. So a coin gives half of the slots to the outbox, and the other half carry complaints, polls and random polls as before.
A piece therefore takes two slots, as a fragment did. A first fragment used to go at once, and now can't, since a blank's opener doesn't.

## Sending again

Fragments were linkable, so 0.4.0 rationed resends with delays, turns and counts that had to survive a lock. [Many](bugs/feigned-losses-resent-tips.md) [bugs](bugs/third-card-halted-a-tip.md) [lived](bugs/a-locked-phone-counted-a-card-twice.md) there.
Now only an open vault resends, by one table. We meant to allow three resends in all. That would lose a tip that 0.4.0 keeps, if broken replicas first used up the three with false cards. So a card or a drop still sends it, once a week.

A locked phone no longer resends for a new card. That needs the text, and waits for the next unlock.

A tip that finishes after a new card is not called *stored*, because that card may mean that the replicas lost its first pieces. It goes again, which closes [that bug](bugs/finished-tip-stored-in-part.md).

## Wrong guesses

- We took the failure of `a_phone_on_a_slow_path_calls_early_enough_to_make_its_round` for ours. With no tip at all it passed for 4 of 24 offsets of its random numbers. The simulator had an upload wait behind another call's delayed hello.
  With each call ordered by itself, all 24 pass.
- We meant to drop the postscript's 32 KiB from the vault's file. A locked phone can't know whether its vault needs them, so only used vaults would have shrunk. The contents have that room now.
