# Attacks, one by one

The [threat model](../docs/threat-model.md) names the enemy, gives the main figures and says how they are measured. This entry records each experiment with its control.
Most of its figures are from a run at full size, made when half of all slots carried a piece. Now four in five do, and the tests hold the present code to the same bounds.

## Relays and the observer

A coin is right 50% of the time. The enemy knows the newsroom and when sources write, sees the time, size and server of
every message, and learns from earlier trials in which it is told the truth.

| Source or cover-only phone? (*running*) | Right | Trials | Control |
| --- | --- | --- | --- |
| The observer | 49.6% | 10,000 | 100% if sources take extra slots |
| The observer with four relays, whichever is honest | 49.5% to 49.7% | 10,000 each | 95.5% with all five |
| The exit drops just the newsroom's packets, and watches who reacts | 50.4% | 4,000 | 90.2% if phones complain openly |
| The exit drops every packet, and watches who stays quiet | 50.8% | 4,000 | 92.8% if only cover is complained of |

| Did this phone write to the newsroom whose slice failed? (*running*, 400 trials) | Right | Control |
| --- | --- | --- |
| Four relays hide the failure from it, and a hostile witness reads its complaint | 50.0% | 100% if no seal covers the [list of failures](../docs/spec/packets.md#answers) |

| Can one phone be sent into another batch than its cohort's? (*running*, 200 slots each) | Sent | Control |
| --- | --- | --- |
| An entry refuses a part that doesn't exist | 0% | 100% if witnesses [list](../docs/spec/isolation.md#closed-cascades) a cascade on any refusal |
| It tells one honest witness that the round is closed, before or after the cohort begins to call | 0% | |

| Which of an honest hop's outputs is this packet? (*running*, chance is 3%) | Right | Control |
| --- | --- | --- |
| A tagged copy goes in beside it | 2.3% | 100% without authentication |
| It is replayed in the next round | 2.2% | 100% if layers ignore the round |

| Did these slices hold a tip? (*running*, 2,000 trials) | Right | Control: no blank is stored |
| --- | --- | --- |
| By the size and time of every message | 49.6% | 83% |
| By the bytes written and synced | 50.9% | 100% |
| By the time taken to answer | 52.1% | 97%, if only cells wait for a copy |

The observer also sees how many packets each batch brings to each mailbox, and a tip tilts those counts. This can
suggest that someone in a cohort is writing, but not who.

| Is this phone writing, if the rest of its cohort isn't? (*full size*, 40,000 trials) | One packet | Ten packets |
| --- | --- | --- |
| Told which slots it would use | 50.0% | 50.9% |
| Told the newsroom too | 52.8% | 58.8% |

## Linked packets

A mailbox that also has the desk's keys, which is more than [the enemy](../docs/threat-model.md#the-enemy) has, can link a tip's pieces and a conversation's reads.
With the observer, it then rules out every phone that was missing from any of their batches.

![Suspects left as phones sleep](../docs/images/suspects.svg)

These are medians over 100 conversations (*full size*). Some suspects fit the gaps between packets better than
others: the figure in brackets is the crowd of equally likely phones that would leave the same doubt.

| Phones are awake | Packets | Suspects |
| --- | --- | --- |
| Always | 69 | 2,781 |
| For nine slots in ten | 10 | **977** (460) |
| The same | 69 | 3 |
| The same, and a third of the entries take only a quarter of each cohort | 10 | 251 |
| The same, and those entries force [rides](../docs/spec/phones.md#rides) instead | 3, 10 | 35, 1 |
| The same, and a third of the doors hang up, or feign to be busy | 10 | 912, 922 |
| For one slot in ten, ten minutes at a time | 10 | 20 |
| For one slot in ten, at random | 1, 3 | 278, 4 |
| Control: nine in ten, and tips take every slot | 10 | 97 |
| Control: nine in ten, and no cohorts | 3 | 1 |

Of the conversations whose median is 977, the worst in a hundred leaves 912. A *running* cohort of 200 leaves 70,
as the model gives. What counts is how the cohort sleeps: keeping one's own phone awake doesn't keep theirs awake.

A door can't move a phone, but it can keep one out, at no cost to itself. To this enemy that is the same as sleep. It seldom gets the chance with a phone whose
[home](#home-doors) is honest. Doors are dealt for a term, so some lanes fare worse: after ten packets the worst conversation in ten has 385 suspects left.

A mailbox that misbehaves gets more packets to link. Each one costs the source as much as a packet of the tip.

| A mailbox with the desk's key (*running*, a ten-piece tip, 200 slots, one trial) | Packets linked |
| --- | --- |
| Only records | 10 |
| Confirms nothing | 7 |
| Confirms nothing, and the source opens the app every hour | 8 |
| Confirms one cell in five | 23 |
| Spoils one answer, and a hostile witness stalls the complaint | 23 |
| Spoils one answer, and a hostile witness spoils its own | 23 |
| Control: confirms nothing, and phones begin afresh in every slot | 152 |

An unread tip is also sent again whole: every 5 to 10 days for its first 15 to 20, and when its newsroom has a new card. Two broken replicas can get cards
out of an honest desk, by feigning lost disks or telling it a false time. So the phone sets the bound.

| Sendings of one tip that stays unread | At most |
| --- | --- |
| No new card comes | 4, usually 3 |
| Cards come without end | 9: the first, two at once, and then one every 5 to 10 days until it expires |

A tip that two cards have started over is finished under the second's key, even if that has been replaced since.
Each take-over of the newsroom adds one, and needs its root key. So may each stop of the program while it is locked, which forgets that a sending has ended.

These tricks add up, and go on for days: a tip is resent for up to 35, and a mailbox that withholds a reply draws reads up to the allowance.
So **an active and patient mailbox that has the desk's keys finds a source, unless its cohort never sleeps.** Deleting the conversation stops its packets.

## Home doors

A phone calls the same door first throughout a term, and [keeps its call](../docs/spec/gateways.md#homes) there. A third of phones have a hostile home in any term.

| A home learns | It doesn't learn |
| --- | --- |
| The phone's address, or its Tor exit, and its lane, group and phase | What any packet holds, or which mailbox it is for |
| That all the slots on a call are one phone's, even behind a shared address or Tor. So it sees when that phone sleeps and wakes, for up to an hour | Anything that depends on a packet's content: no call is kept or ended for that |

The observer of every link knows as much already. Against an enemy that only runs relays, a home trades a glimpse of every phone for a whole hour of one in three.

Poor service never changes a home, so hostile entries can't herd phones to hostile doors for good. They can still win the second calls of their own rounds, and the
slot after one that is lost. Here 90 phones have six doors, two of them hostile, and in every third slot the honest doors are given no room:

| Hostile doors' share of | Measured |
| --- | --- |
| Homes, before and after | 34% |
| Slots' first calls | 39% |
| Slots' last calls | 48% |

`cargo test -p lanternwire-client --test phone homes -- --nocapture` gives these figures, and tests the cases below.

| A hostile home that | Costs its phone |
| --- | --- |
| Refuses or ignores it | A second call in each slot, and the slot if that door is hostile too |
| Refuses it, or keeps its answers, just after the network was full | Those slots, until two at other doors have had a place. That takes about 14 |
| Feigns a slow path, so that there is no time for a second door | At most one slot in four |
| Shows the entry's `Full` placard though it has room, while the lane is flooded or the entry hostile | About nine slots in ten by calculation, for as long as that lasts |

## Placement

For 1,000 draws, 100 hostile relays of 300 cut every link that joins one of them to an honest relay. These are the cascades as each term begins (*full size*).

| Cascades | Measured | Control |
| --- | --- | --- |
| With a hostile entry | 33.5% | |
| With a hostile entry and exit | 1.00 times chance | |
| Wholly hostile | 1.01 times chance, or 0.4% of cascades | 29.6 times if cuts were mended by swaps between cascades, and never lapsed |
| The same, if they also bring about any number of repairs and cut the links that those make | 1.14 times chance | 5.3 times if the cuts of a hundred repairs a term all stood |

A [repair](../docs/spec/documents.md#repairs) is an early epoch that makes new cascades from the relays of broken ones. The enemy
chooses which break, so a repair spreads those relays over the working cascades. Each that it moves is still a small chance
of a wholly hostile one, and costs the enemy a [lapse](../docs/spec/documents.md#charges), a [rest](../docs/spec/documents.md#rests) or a flood. Here it goes on until it
holds a whole cascade, for up to 30 repairs in each of 2,000 terms, with no ration, and is let keep that until the draw (*full size*).

| The enemy | Wholly hostile cascades, against chance |
| --- | --- |
| Takes eight of its own relays away in each term, which is more than it can keep up | 1.55 times |
| The same, and a tenth of the honest relays fail after every draw | 1.49 times |
| The same, and stops the honest relay of any cascade where it has the other four | 1.22 times |
| Disputes wherever that helps most, whenever none of its relays is resting | 1.86 times |
| Keeps its own, and before each repair stops one honest relay wherever it has three or four | 1.44 times |
| Control: it stops that one in five, and each gap is filled where it is | 5.93 times |
| Control: none fails, and each early epoch is a new draw | 4.76 times |

In fact a [reset](../docs/spec/documents.md#resets) undoes what repairs made every 100 rounds. The next enemies spend all that they have on one chosen term, and start again
after each reset (*full size*, 500 terms).

| The enemy | Packets in wholly hostile cascades, against chance |
| --- | --- |
| Disputes wherever that helps most | 1.37 times |
| Disputes a few at a time, so that its relays last | 1.58 times |
| Takes its own relays away, with the free lapses of nine days | 1.38 times |
| The same, twenty at a time | 1.49 times |
| Stops up to a dozen honest relays every other round, and spares the cascades where it has four | 1.67 times |
| Either of those two, going on when the ration is spent | 1.13 and 1.71 times |
| Floods up to a dozen, and then stops others to drive phones to its cascade | 1.61 times |
| Stops twenty at a time | **5.1 times** |
| Control: it stops a dozen, and repairs have no ration | 4.11 times |
| Control: it disputes, and there are no resets | 3.24 times |

The aim is wholly hostile cascades at most twice as often as chance. That holds against lapses, disputes and small floods, because repairs that nobody paid for are [rationed](../docs/spec/documents.md#the-ration).
**It is missed for as long as the enemy can flood chosen relays in over a quarter of the cascades at once.** The ration then gives way, so such a flooder holds about one cascade.
It can't choose which phones use that cascade. `lanternwire-lab anonymity` holds that enemy to 2.1 too, and marks it `missed`.

A cut waits for the next draw, so it moves nobody within a term. Losing a batch on purpose brings a dispute, and a repair without the relays that then rest.
The next enemy does that wherever it gains most, with a short rest in hand for each of its relays (*full size*, 400 terms).

| The enemy breaks, for each repair | Packets with a hostile entry and exit, against chance (aim 1.1) | In wholly hostile cascades (aim 2.1) |
| --- | --- | --- |
| Up to six cascades in which it has two relays, and only with relays that have not yet rested | **1.26** | |
| The same, sparing those where it has an end | 1.05 | 1.66 |
| The same, and it pleads a setback, so that no honest relay rests | 1.03 | 1.08 |
| Up to six, with any relay | 0.70 | 1.59 |
| Every cascade that it can | 0.53 | 1.10 |

The first misses its aim, and is marked `missed`. A relay has one short rest a day, so that enemy can't keep it up.

A hostile door or hop can make a phone [ride](../docs/spec/phones.md#rides), but can't know which cascade the ride will take. A phone makes at most two rides in three slots, and troubling other cascades sends one at most half as many again. So over many slots it doubles its chances, and in any one it can quadruple them (*full size*, 1,000 terms, with no cascade closed).

| Who can force a ride | A chosen phone's slots that pass a wholly hostile cascade, against chance (aim 2.1) |
| --- | --- |
| Hostile entries | 1.45 |
| The enemy, in any slot | 2.02 |

An entry can tell that a packet is a ride if its door brings nothing else, and witnesses' loops never ride. So an entry can turn rides away at no cost.

These gains were measured apart, and an enemy can go for several.

## Smaller exposures

| Limit | Measure |
| --- | --- |
| Five hostile relays in one cascade see which phone sent to which newsroom | See [placement](#placement). A phone changes cascade with each slot, so about one packet in 240 is seen, or in 130 under disputes and in 65 under floods. Cover goes to newsrooms too, but with a broken mailbox one packet is enough |
| So do four, with a hostile witness, for a packet that they damage. It costs them a relay, or a suspension if the entry doubles its receipt. It is free if the relays before the honest one keep their lists of answers from honest witnesses | 22% of such packets, with two hostile witnesses (*running*) |
| An enemy that can knock out a chosen relay, say by flooding its line, for four rounds at a time, can use up its free lapses and have it suspended | Stopping 60 honest relays whenever they come back keeps 57 out, and the hostile share rises from 33% to 41% (model) |
| In a stalled batch of up to 256 packets, those five can show its trail to one phone alone, and so know whose complaint follows. If they hide the trail from honest witnesses, it costs them at most a suspension | Not measured |
| A slow or hostile hop can shrink an honest entry's [room](../docs/spec/gateways.md#the-entry) to a 16th, which turns most of a cohort away | Not measured |
| An entry can show a packet's token, and then leave it out. It signs nothing, so nobody can be shown this | The phone loses that slot |
| With a broken mailbox or a hostile witness, an entry that refuses can narrow a cohort | See [linked packets](#linked-packets) |
| An entry can close its round to its cohort, who move on and notice nothing, and stay open to one phone at a hostile door. With two hostile witnesses and good timing it can do the reverse | As for an entry that lets in a single suspect. Not measured |
| A phone that has no verdict from its doors or from a witness after nine rounds asks the entry. So an entry that stalls its batch learns that cohort's addresses, as doors and witnesses do. A phone that gets no final verdict ends by calling every witness. If the witness that a phone asks is down, the entry can learn its address for one packet, by keeping its answer | The call names only the batch, and doesn't depend on what the packet held |
| When a newsroom's slice fails in a batch of up to 256, its phones call the entry, which shows it their addresses. A hostile exit can fail a slice, and the entry can choose whom it tells | As for a hostile door. All five hops must have signed for the failure |
| A door can slow or refuse one phone, which then calls earlier or tries fewer doors in its next slot. A hello also shows the phone's group, to anyone who has the genesis | Either may link a phone across addresses or Tor circuits. Neither depends on what it sends |
| Whoever reads a door's memory once can open the rest of the calls that it then keeps, for up to an hour | That gives the packets, which still have all six layers. Slots of more than ten minutes before stay sealed |
| One address can keep idle calls in three quarters of a door's port, which then keeps no more | Phones connect anew in each slot, which costs CPU. None is turned away for it |
| A waking phone that is shown no bulletins for three slots goes on without them. A hostile door can then choose which missed directory it uses | It takes hostile doors at every call of four slots, or most witnesses down |
| A pending complaint is on the phone's disk, under no passphrase. Whoever seizes the phone can follow that one packet as far as the damage, and past it by one hop | It doesn't show whether the packet was a tip |
| Hostile relays that send a witness or a mailbox 150 MB or more while a long message crosses to it can have that message dropped. Only cascade neighbours have room of their own | A slice must be sent again, and can fail. No link is cut |
| The mailbox's layer uses X25519 alone. An exit that keeps packets, and later has a quantum computer, can open them | It learns what a broken mailbox would have. Texts, links and doors are hybrid |
| Whoever has the desk's keys can have a replica [pool](../docs/spec/mailbox.md#pools) its cells at once | That dates a tip's pieces to the round |
| A seized replica shows which cells came together | By the period for up to two hours, by the hour for up to two days, and then by the day |
| A broken replica can list pools of junk | Its peers copy them, and the desk reads them. That costs disk and time, and hides no tip |
| A replica can't tell junk from tips. It takes 512 cells a second, and can save that up for six hours | Past that it refuses at random, and tips compete with the flood. The replica's status, an alert and the desk say so |
| A flood of valid packets makes an entry cut its next round into more [parts](../docs/spec/gateways.md#parts). It takes 5,200 packets to cut a crowd of 2,600 into three, and 13,000 a round for eight rounds to cut it into six | Each phone then hides among a third or a sixth of its lane. With a third, ten linked pieces leave 325 suspects in place of 977. A hostile entry can do that at will |
| A flood from very many addresses looks like a crowd of phones | It gets a crowd's share of each port and door |
| A broken mailbox can lose its own newsroom's tips | The phone sends an unread tip again after 5 to 10 days |
| A relay that feigns a crash is only suspended, and one that refuses batches only loses links | See [isolation](../docs/spec/isolation.md) |
| An entry that garbles an answer and answers no query leaves no proof | The phone's complaint opens the second hop's layer, which helps only the four above |
| A relay whose key is stolen, or whose running process is cloned, is not honest | It can be expelled |
| Using Lanternwire is visible, and so are starting it and asking for a trace | See [the source's guide](../docs/reference/phone.md#traces) |
| A stolen backup, with a passphrase of its day, opens later tips | Until `desk rotate --cut-off-backups`. A stolen desk opens none past its next key, unless the thief takes over, or makes a backup of it while the real desk is closed and has not been used on a later day. The real desk reports both |
