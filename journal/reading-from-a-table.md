# How a phone reads replies from a table

**The problem.** A poll that found a reply showed a broken mailbox that it was real, every time, and an observer then found a phone that mostly sleeps. Polls also needed an open vault, and took half of all slots.
A table answers any tag alike. This entry is about the phone's side: which tags it sends, and how none leaves twice.

Unless a row gives a measurement, an option was rejected on paper.

## No tag twice, in two pages a slot

A tag must be spent on disk *before* its packet leaves. A piece's progress must be written *after* its answer, or a run of one slot that ends in a kill would never get anywhere. Doing both in every slot, with the diary, is about 40 MB a day.

| Option | Why not, or why |
| --- | --- |
| Spend the next tag in the write after a try | A cold start can't know whether that one left, so a phone of one-slot runs would lose every other read |
| Take an overwritten piece for a stored one | A torn page would look like rot, and the tip would wait for an unlock |
| **Write before every packet, and after a try only in a run's first 16 slots** | A kill late in a long run costs one repeated piece, and up to seven answers |

The write comes before loops to witnesses too, since its few milliseconds would otherwise show an entry where a packet is going.

Tags don't fit in the state's page, so each lies beside its piece. Padding takes over unlisted pages without a write, and after a crash such a page can still hold a spent read. So a page's tag is masked by its envelope's label.
If either state is unreadable, the other may be the older, and all tags count as spent.

| An idle phone's day | MB |
| --- | --- |
| Before, with pieces in half of the slots (measured) | 11.5 |
| The state and a piece before each slot (calculated) | 14.7 |
| And the diary (measured over 400 slots) | 16.9 |
| And a full-size network's directories and keys | 2.1 more |

## The diary

We meant to keep one entry of 1 KiB for each packet, with its digests for a trace. We wrote that, and it can't work: a trail lists only digests, and a verdict that anyone can check needs the packet itself.
A page for every piece would add 6 MB a day. So there are two rings. Answers take 512 bytes each, and tries keep their pages, but a long run writes only an envelope's first try, and those around a failure.

An answer is masked under a random label that lies beside its tag. Sealing to a public key would cost an unlock 16,384 key exchanges. Sealing under the tag would let a mailbox that logs tags match a seized phone to its packets.

## Which read, and when

| Question | Choice | Rejected |
| --- | --- | --- |
| A piece is lost, and the next read lies behind it | The read moves up into that piece | Leaving it. With 40% lost, 1,000 bytes took 6.7 minutes at the median, against 5.7. If no answer ever came, the read never left |
| What share of slots carry pieces | 40⁄49 on any network | Drawing from the network's own mailboxes. With one newsroom and nine witnesses, a tip would take eight times as long |
| Which table to assume | One built now, unless the last was stale when it answered | The last one heard. After an hour, a live desk's periods have all lapsed |
| Which date an open app's own looks take | Periods | Days. They would be gone in ten minutes, and only days outlast a closed app |
| An open app and the allowance | It leaves four | Using all 16. The next unlock would have to ask |
| A letter is missed | Ask again at the next look | Believing it. One broken replica could then hide a reply for good |
| The command line, past the allowance or before a long reply | Ask at a terminal, and otherwise warn and go on | Failing without a flag, which would stop released scripts from getting replies |

| Minutes, median and p95, of 60 simulated trials at the default settings | Found | Aim |
| --- | --- | --- |
| 900 bytes from an open app to an open desk, 5% lost | 3.5, 5.3 | 6 |
| 1,000 bytes to an open app, 5% lost | 4.0, 6.1 | 8, 12 |
| From an unlock, with the desk 14 days away and 40% lost | 5.7, 9.5 | 6, 14 |

A lost slot there is a lost upload, and the trials came before rides. A day lasts 100 slots, so that weeks can pass. The last row includes a cold start.
With rides, that row gave 6.5 and 10.8, and we blamed them. But that test has one cascade, and so no ride. Its 60 trials ran in turn and took six of its short days, so most came after the table's last day.
With 240 phones side by side, day 14 gives 3.9 and 8.3. Day 17 gives 6.9 and 11.5, since the first answer then only brings the table's date.

## What went wrong

- Each period gave a look more tries, so one that the source had asked for never ended while its answers were lost. A mailbox could have drawn reads without limit.
- A miss under "newest" was held against a letter that had since moved under its own name, which hid it until the next look. A test with lagging and lying replicas found that at its second seed.
- A desk serves four series. A model tester restored one phrase four times, and the first phone then said that nothing waited. A phone whose letters vanish now announces itself again.
- We expected a conversation that begins after a take-over to ignore the former table. But a random side would send half of its reads there, and those misses look final. So it sets the bit too, for 35 days, which halves its reads' cover.
