# Recovering votes after a start

An authority that forgets its votes is a third liar, and a quorum of six tolerates two. It can't trust its disk, which
may be empty or an old copy, so it has to ask its peers. The question was how many, and for what.

## How many

A decision takes six precommits. Less the two liars and the forgetful authority, three honest peers hold its lock. Any
six of the eight peers include one of them, and five may not. But with three authorities down only five can answer,
and epochs must go on then too. No rule gives both, because a sound disk and an old one look alike.

| Rule | Three down, and a fourth restarts | Two liars, a lost disk and a partition |
| --- | --- | --- |
| Always six | Stuck until one returns | Safe |
| Always five | Goes on | Forks |
| Six, or five after five rounds (`d31078a`) | Goes on | Forks after five rounds |
| That, but never five on a disk shown to be old (`770d9b6`) | Goes on, unless that disk was lost during an agreement | Safe, unless the copy is from the same epoch |

The first two rows are by argument; the last two were built. I guessed that the wait made the third safe enough. It
passed 60 seeds of random splits, crashes and wipes against two equivocators. Then a test that arranged the partition
on purpose, `an_authority_that_forgot_its_votes_does_not_join_a_second_quorum`, got two documents at the first try: an
enemy that can hold a partition at all can hold it for five rounds.

The way out was that most old disks do give themselves away. An authority syncs before it reports, and its reports are
in the documents that it fetches. One that finds its own report for an epoch that its disk knows nothing of has proof.
It still takes five peers if it started before the reports were due, since it then has no votes to forget.

## The copy from the same epoch

That left a fork for a copy made within the epoch. The restarted authority and its three honest peers see the same in both of these runs:

| | The three that don't answer | Two of the five that do | Its disk |
| --- | --- | --- | --- |
| A sound network | Are down for good | Truly know of no decision | Is sound, and shows no vote |
| The attack | Are cut off, and have decided with it | Voted for that decision, and deny it | Is a copy from before its vote |

So no rule keeps both columns above. We first kept the first, and have now taken the second: a fork can't be undone, while
a wait ends when one of three comes back, and the old epoch carries tips meanwhile. The test above got two documents from such a copy,
and now gets one.

| Way out | Why, or why not |
| --- | --- |
| **Six, unless it started before the agreement could** | Chosen. Two silent liars leave exactly six peers, so they can't stop it alone |
| **The same for every number of seats** | Chosen, later. With 3*f* + 1 it needs a liar's answer, so those sizes first kept the older rule, and its fork |
| Its own witness stores that it has voted | An operator's backup will often hold both |
| **Its own witness remembers that in memory** | Chosen, later. No backup holds memory, and a witness that restarts knows that it doesn't know. It ends the wait unless both restart together |
| Its disk names the peers that were up, and it votes only once an honest one of them must know | It would end this wait, and begin another: when those peers fail just as the others return |
| A lease on the disk: no vote until some time after it shows the wish | Every repair would wait as long as a restart takes, and safety would rest on clocks |
| The relays remember | Every agreement would wait on a majority of 300 volunteers, through servers that authorities don't admit |

In numbers: with *c* seats down a quorum is at most *n* − *c*, and two quorums must share more than the *f* liars and the one that forgets. So *n* > *f* + 1 + 2*c*, which
nine seats with two liars and three down miss by one, as do four with one and one. What is left of the wait can't be removed without something that a backup doesn't put back.

## Why the rest of the wait stays

About one drawn seed in 300 overran an epoch, so we traced sixteen. All had four seats, of which one was a silent liar, and in all an honest seat had
restarted both its servers. Twelve lost no disk. In ten, two or three seats restarted. Most restarts came between agreements, when nothing was to be forgotten.
So in most of them no more than *f* seats were wrong, and the wait looks needless. The restarted seat can't know that.

**Claim.** Let *s* seats be silent, with *s* + *f* + 1 ≥ *q*. Let seat A start both its servers afresh, at a time when it could have voted on the next epoch.
Any rule by which that epoch is then agreed allows a fork, with at most *f* liars and one disk put back.

**Proof.** Take a run in which the rule goes on: nobody has voted, A's disk is sound, and the *s* seats say nothing. Build a second run.

1. The *s* seats are honest, and cut off from all but A and *f* of the rest, who are liars. Those are a quorum, and certify a document. Nobody else is shown it.
2. A's machine stops, its disk is put back to what it held in the first run, and it starts at the same moment. The *s* seats are now cut off from it too.
3. The liars say what they said in the first run.

Every honest machine outside the *s* seats has the same disk, clock and messages in both runs, relays included. So it does the same, and a second document is certified. ∎

A rule can get out only by making step 1 leave a mark that A will find, or by forbidding step 1. We went through the ways:

| Way out | Why not |
| --- | --- |
| Ask the relays before voting | In step 1 no relay hears of anything |
| Tell the relays before each vote, and ask them after a start | Those told and those asked must overlap in an honest one with a sound disk, so each must be over two thirds. With a seat down, no repair could then follow the loss of a third of the relays. And hostile relays could bring about a fork, which today no number of them can |
| Count a start before the draw's reports as safe | Built, since it covers half of the sixteen. Step 1 is then a repair, and `the_most_liars_and_a_seat_put_back_long_before_the_draw_…` got two documents |
| That, and no repair without a seat to spare | Safe, by argument. But one liar of four could then stop every repair, with no restart at all, and the other half would still stall |
| Sit out only the one agreement, and skip its number | The next document needs a parent. Two documents with one parent are a fork, whatever their numbers |
| The other seats' witnesses remember | A silent liar's witness may be silent too. The simulator's isn't, so this would mend the seeds and nothing else |
| The host remembers, in `/run` | It ends at a reboot. And a seat that moves to another host and back would find a stale note that says "not begun" |
| Tell a restored file by its inode or its times | A snapshot of the volume keeps both |

One case is outside the proof: an authority that restarts alone during an agreement, while its witness lives. The witness could remember a digest of each sync,
and so vouch for the disk. That takes a round trip before every vote and view, and stops an authority whose witness fails in mid-agreement. It is not built.

The tests of seeds excuse only the claim's faults: both servers stopped since the seat was last whole, and it then sat out until the liars spoke. It counts as down for that time, and for that epoch's deadline alone. With nine seats *s* must be three, which liars alone can't supply.

## For what

Asking once for the highest lock is not enough. A peer can answer "no lock", then receive the last prevote and
precommit, completing a decision with the precommit that we have forgotten. I found this on paper, before building it.

- Peers could promise not to precommit in that view. A liar could then ask for promises for ever.
- Chosen: vote nil in every view that we could have reached, and count a peer only once it has left those views.
  Nil votes can't split a decision, and they let the views move on when all nine restart at once.

The cost is two empty views, and only after a start in the middle of an agreement. Which views we could have reached is
read from signed votes, never from a peer's word, so a liar can't keep an authority abstaining.

A peer that has reported but not voted needs less: see `bugs/restart-after-a-lone-report.md`.

The final rule passed 306 seeds of the random test. With recovery taken out, both tests in `recovery.rs` fail: one with two documents, one with a decision overturned.
