# Measuring anonymity, and the leaks that it found

An enemy that scores 50% may only be blind. So each enemy has a control, in which a wrapper takes the defence out, and
the run fails if the enemy doesn't then win.

## Choices

- **A learning enemy, not a list of checks.** It boosts decision stumps over some 250 measures of a phone's messages.
  Its own test hides a 55% leak in one measure of thirty. Comparing a source's run with an idle twin's, byte for byte,
  was not built: a tip draws other random numbers, so the two would part for no reason.
- **Small and real, or full size and bare.** A simulated phone costs about a millisecond a slot, so 2,000,000
  can't send packets. The intersection runs at full size on the shipped cohorts and order, and a real cohort of 200
  checks it: 73 suspects against 70.
- **Medians.** With refusing entries the mean was 47 suspects and the median 10. The mean came from the few
  conversations that met no hostile entry.

## What the controls caught in the experiments

- The mailbox's timing came out near chance, and its control did too, at 45%. It was timing the slice of the round before.
- Two damage controls stuck at 95% and 83%. Every phone asks for the time at once, every 250 rounds, and the enemy had
  not learnt from such a window. It now also sees each measure against the window's mean.

## Leaks in the product

A passive enemy found nothing in a phone's visible behaviour. Every measured leak went to a broken mailbox or a hostile
witness. All were suspected from reading the client, and then measured. "Packets" are those linked to one ten-packet
tip in a day.

| Leak | Before | After | Fix |
| --- | --- | --- | --- |
| A tip took every slot, so a gap showed that its phone was asleep | 101 suspects | 970 | A busy phone uses half of its slots (642744c) |
| A made-up piece of a reply made a real poll, and no cover, come straight back for the next | 1,786 packets | 10 | The desk vouches for each piece (f1c50bb) |
| Unlocking the app dropped the back-off for good | 1,734 packets | 50 | It buys two quick packets (0892478) |
| Each fragment backed off by itself | 86 packets | 9 | A conversation backs off as one (0892478) |
| A witness could hand out an endless finding | 529 packets | 24 | A limit on its size, and on waiting (9cd58f0) |
| A spoilt answer to a complaint caused another complaint, for ever, and the tip never left | 1,799 packets | 19 | No complaint about that (9cd58f0) |
| A retry with no key for its mailbox was never sent, which showed an entry its destination | Not measured | | It goes as cover (0892478) |

My first model said 969 suspects, and was wrong. It used the slots in which the mailbox saw a packet, and ignored those
in which it saw none. I first thought, too, that the sizes of slices were lost in the noise. They give 58.8% to an enemy
who is told the newsroom and the slots. Independent phones can't add more than binomial noise, so that stays a limit.

## Designs against intersection

These are variants of the full-size model, in commit a3d7ae5 on the branch `anonymity-designs`. None but the pace was
built into the phone. Each cell is the median of 200 conversations, with the weighted count in brackets. The tip is
9 KB, and phones are awake for nine slots in ten, unless the column says otherwise.

| Design | 9 KB | 64 KB | Awake 1 in 10 | The same, in spells | Entries refuse |
| --- | --- | --- | --- | --- | --- |
| Use every slot | 107 | 1 | 1 | 1 | 2 |
| Use 3 slots in 4 | 969 (498) | 3 (1) | 1 | 17 (1) | 11 (6) |
| **Use 1 slot in 2** | 971 (696) | 3 (1) | 1 | 8 (1) | 10 (8) |
| Use 1 slot in 4 | 969 (849) | 3 (2) | 1 | 1 | 7 |
| 15 lanes, not 60 | 3,880 (2,824) | 10 (2) | 1 | 30 (1) | 29 (23) |
| 4,000 bytes a packet | 2,030 (1,903) | 466 (261) | 4 (3) | 198 | 507 (473) |
| Retries carry cover | 971 (696) | 3 (1) | 1 | 8 (1) | 255 (165) |
| Leave packets 1 slot ahead | 2,526 (2,439) | 1,446 (1,101) | 1 | 11 (1) | 33 (32) |
| Leave packets 37 slots ahead | 2,780 | 2,772 | 2,639 (2,606) | 701 (697) | 15 |

- **Pace.** One slot in two doubles the time of a long tip. One in four doubles it again for a fifth more.
- **Fewer lanes** is a parameter that a coalition can set today. It makes batches four times as large, and so their
  bursts on a volunteer's link, and only moves the curve up.
- **Larger packets** help everywhere, and about double what each volunteer carries, which is already too much.
- **Retries that carry cover** leave an entry two ways to split a cohort, not four. But a tip that met any closed
  cascade would wait out a back-off, and the figure flatters it: the modelled entry refuses half, and could refuse more.
- **Leaving packets ahead** with the entries of later slots is the only design that mends sleep, and is the next thing
  to build. It is not built because entries would have to hold packets for many rounds before they accept them, and
  answers until a phone wakes. Half an hour ahead also makes a sleepy phone cost as much as one that is always awake,
  and delays each tip by that half hour.

## A leak that was in the experiment

After tips were sealed with X-Wing, the mailbox's enemy was right 58.1% of the time by messages and 59.2% by writes, in 2,000 trials. The tests ran 60, whose
bound was 76%. I first suspected the replicas' catch-up, which can race with a new record. Comparing each measure's mean showed otherwise: a window with a tip had
6.89 messages from outside and one without had 6.53. The shortest tip had become two packets, and the experiment matched only the first one's mailbox. So the
enemy was counting a lone phone's slices, which is the tilt that another row measures.

Now the phone knows no mailbox but the newsroom's, so every round has one slice either way. That is stricter: the whole tip and the desk's fetch fall in the window,
and no chance slice adds noise. The same enemy gets 49.9% and 50.0%. Every window now counts, where half were thrown away, and the tests run all 2,000.

## Rides, and a mailbox that refuses

The model of counting knew of neither. Both give the enemy more sights of the same piece.

| A sleepy source of ten pieces is first of 20 (2,000 trials) | |
| --- | --- |
| As modelled until then | 13.3% |
| One forced ride in every other slot | 16.6% |
| And half of the cells refused, or four fifths, with no pause | 22.0%, 27.6% |
| And half refused, with random pauses | 14.9% |
| Up to two rides in the slots that the enemy picks, and no refusals (6,000 trials) | 17.9% |
| **One such ride** (20,000 trials) | 16.5% |

The aim is 18%. So on a network of one lane, where a ride's cascade is no secret, a slot has only one.

The first pause was 0 slots, so a mailbox that refused every other cell doubled a tip's packets for nothing. Fixed pauses would not help either, since the enemy knows when it refused.
What it learns from *n* packets at unknown times in *T* slots goes with *n*²/*T*. So the *k*th pause must be random, with a mean of at least 2*k*. We took means of 2, 4, 8 and so on.
We rejected counting refusals over the whole envelope: a flood of twice the ration would then stop every long tip.

The guess at a lone packet's newsroom had been 5.0% of 40 trials, against an aim of 4.5. Even 1,000 running trials have an error of 0.6 points. It is now a model with 200,000, which the running relays check.
Its first version counted the packet once when it was seen twice, and so said that a ride *helped*.

## Why weighted suspects fell from 704 to 460

Only because of the pace, as in the table of designs above. With polls gone, 40 slots in 49 carry a piece, so a gap in a tip says more about who slept.

| A tip's pieces take | Weighted suspects | Time for a tip |
| --- | --- | --- |
| **40 slots in 49** | 460 | 1 |
| Three in five | 596 | 1.36 |
| One in two | 704 | 1.63 |

Only a lower pace can restore it, since gaps that fall at random already say least. Spreading a tip's padding between its pieces would lower it for tips alone, and change no count. We modelled that as the middle row, and did not build it.
It would slow every tip by over a third, for 0.4 bits against an enemy who has the desk's keys. That enemy finds the source at any pace if phones mostly sleep, or by forcing rides, which leave 35 suspects after three packets and one after ten.
Rides that are drawn in secret made that cheaper: they split a cohort 59 ways, where a group's shared ride split it in six.

## A full run that didn't finish

We gave the two games on reads 18,000 trials each, so that their bound is 51.5%. A full run had then used 120 core-minutes and 10 GB, with those two and the mailbox's still going, when we had to stop it. It prints only at its end.
So the models' figures are from their full sizes, run by themselves, and the running ones from the smallest.
