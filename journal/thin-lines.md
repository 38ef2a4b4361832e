# A full cascade on thin lines

## The problem

The median volunteer has 100 Mbit/s, and few have the 250 that we asked for. On 50 Mbit/s one cascade was offered 2,000 packets a second and confirmed
1,260 of them, though its lines were idle for about a third of the time.

All figures are simulated, with 40 newsrooms, full noise, nine seats and three continents, and are single runs. A **journey** is the time in rounds from a batch's close until its answers are back.

## Where the time and the bytes went

We logged every message, and what each line sent and dropped in each 200 ms. No hop is much worse than another. This is what each must send in a round of 7,000 packets in two parts, counted from the format:

| MB | Entry | Hop 2 | Hop 3 | Hop 4 | Exit |
| --- | --- | --- | --- | --- | --- |
| Packets and answers | 14.4 | 14.0 | 13.5 | 13.1 | 12.6 |
| Loops and noise | 0.7 | 1.7 | 2.6 | 3.5 | 4.2 |
| Lists of digests | 0.2 | 2.7 | 2.4 | 2.1 | 0.6 |
| Merkle paths and tokens | 2.5 | | | | |
| All, of the line's 24.1 | 17.8 | 18.4 | 18.5 | 18.7 | 17.4 |

We had expected the entry to be the worst. It measured 2,735 bytes a packet and a middle hop 2,732, so cheaper paths alone would add no room.

The log showed five faults.

1. **An exit believed that its line carried 17 MB/s,** where it carried 6. It dropped a tenth of what it sent, echoes included, so the hop before it slowed to a fifth. Our reading, which was not traced, is that a mailbox whose path has only been
   seen behind a queue shows too short a delay. Nothing lowered such a proof until 68 MB had queued.
2. **Slices, and answers for gateways, went ahead of batches.** Those can go at any time, since their receivers have lines to spare. A neighbour's way in is shared with its other neighbour, and a gap there is lost for good. Tokens also waited behind the answers.
3. **One late link closed a round,** and took a quarter off the room for 16 more. But answers and batches bunch, so a full link that keeps up is late in about one round of six.
4. **A spike's first round went as one batch** of 6,200. Its journey was 5.1, and the next three rounds queued behind it.
5. **Noise was taken for slowness.** After a quiet round, 40 packets and 1,000 of noise crossed in half a second, and the entry concluded that the link would carry 1,600.

## The levers

On the whole protocol, with one cascade at 2,000 a second for a minute:

| | Confirmed | Journey, of the later part |
| --- | --- | --- |
| Before | 71% and 69% of all, with a calm start and end; 64% of the spike | 3.1 to 5.1 |
| The exit's rate follows its queue (1) | 63% of the spike. The exit drops 21 KB a round, and not 1,630 | The same |
| With that, 75% of the line in place of 65% | 64% of the spike: more rounds close | 2.4 to 5.0 |
| With that, no closing and gentler cuts | 70% of the spike, and then it falls behind | Up to 6.1 |
| Faults 1, 3 and 4 mended, at 65% | 75% | 3.0 to 4.1 |
| All five, at 65%; two seeds | 75%, 76% | 3.0 to 3.9 |
| All five, at 72%, which we chose | 82%, 81% | 3.2 to 4.2 |

The last three rows have 8 s of calm in 72, so the spike's own share is about two points lower. That misses the aim of 85%.

Those runs take minutes, so the order of sending was tried on a model with the real shaper and no cryptography: `cargo test -p lanternwire-world cascade::levers -- --ignored --nocapture`. It gave 1.97 and 3.7 where the whole protocol gave 2.0 and 3.7. These are mean journeys
of 7,000 packets, over eight cascades or, where marked, four:

| Lever | Journey |
| --- | --- |
| None | 4.63 |
| Slices go after batches | 4.31 |
| Gateways' answers go after batches | 4.28 |
| Both, which we chose | 4.00 |
| Slices last, and paths of 95 bytes, as multiproofs would be | 4.02 |
| Slices last, and paths of 10 bytes, as adjacent leaves with multiproofs would be | 3.94 |
| Slices last, and the two parts close half a round apart | 3.74, and a slot waits less for its close |
| Slices last, with 6,400 packets | 3.36 |
| Three parts (four cascades; none is 4.62) | 4.71. The noise takes back what pipelining gains |
| Batches before answers; answers before batches; the oldest first (four) | 4.86; 4.88; 4.61 |
| Thirteen other windows, gains and queue targets (four) | 4.46 to 5.73 |

A strict order starved answers on a line that was never idle, or so we suspect: one of four long overloads on 3 Mbit/s then rested a sound entry. A batch now overtakes only what was queued under a second before it. Over eight more such overloads, one honest relay rested with these changes and one without them, for its own restarts. Goodput there was the same: 86 a second against 88.

Room and waits trade against each other, and a wake is short. So a slot's extra packets get only seven eighths of the room, and only first packets can fill a line.

### Thinner still

Two cascades on 30 Mbit/s, 200 ms apart, are nearly full at the steady 1,334 packets a second. They were then offered 4,000 for a minute.

| | Confirmed in the spike, a second | Journey | Rounds to recover |
| --- | --- | --- | --- |
| With the five faults mended | 1,230 | Up to 7.7. Both entries then closed for four rounds or more | It had not after 11: the room stayed halved |
| The room also shrinks once a journey is over 4 rounds, and late rounds count for 8 in place of 16 | 1,375 | Up to 7.3 in the one cascade that we read, falling to 5 | 0 |

The second row changed nothing on 50 Mbit/s (82%). Before the spike these lines confirm only 91% to 100% of a round, in either row, so 30 Mbit/s is too little for that load.

## What failed

**A window.** The entry offered less for each packet that was still out, weighted by the steps that it had to go. A batch shows its effect two rounds after the offer, so this swung between 3,200 and 7,600 packets, and confirmed 66%. The rule that we kept looks only at the oldest batch, and cuts far less.

## What stands in the way

- **Two rounds for an answer can't be had** on this line. A mix holds a whole batch before it sends any, so a single batch of 2,667 on empty lines already takes 2.0. Smaller batches would each need their own noise.
- **2,600 bytes a packet** is met in a spike (2,560 at a middle hop), but not at the steady rate. There the format's 1,933 bytes come with about 520 of noise, 170 of loops and 260 of lists. The best paths would save the mean relay 60.
  Every list is needed by a lone honest hop, on either side of four liars. Only larger batches would do it.
- **Parts that close in turn** are the best lever left, at over half a round. They were not built, since each group's slots would have to fall in its own share of the round, and a hop refuses a batch that comes before the middle of its round.
- **Multiproofs** were not built either. They gain 0.3 of a round at full load.
