# Four messages a slot, and why not three

## The problem

A slot was six messages: hello, placard, upload, token, receipt and answer. A door's four writes alone were 23% of what five relays spend on a packet
([where-a-packets-cost-goes.md](where-a-packets-cost-goes.md)). We wanted three: upload, receipt and answer.

## Method

Ten relays in two cascades, on real processes: 21,333 phones, 1,333 packets a second, rounds of 4 s, a slot every four rounds, and terms of 900. We read each process's CPU time every 16 s,
and give the mean of each phone's second to fourth slots. Builds were of the dev profile, on four cores of a busy Zen 5 with AVX-512. One build gave from 205 to 319 µs within the hour,
so the two sides of each pair ran at the same moment, and only pairs can be compared.

| Change, by itself | Five relays, µs | A phone, µs | |
| --- | --- | --- | --- |
| No hello on a kept call | 217 to 202; 227 to 213 | 165 to 147; 172 to 156 | Kept |
| No token either | 235 to 226; 219 to 196; 222 to 224 | 154 to 149; 144 to 139; 147 to 146 | Lost, [as a patch](losing-designs/no-token.patch) |
| Fewer wakings in relays; cheaper maps in phones | 205 to 196; 202 to 199; 213 to 207 | 148 to 144; 147 to 144; 156 to 150 | Kept |
| Huge pages for the heap | 203 to 192; 182 to 183 | 154 to 134; 135 to 132 | Kept for the lab's phones. A relay has an aim for its memory |
| A larger thread cache in the allocator, one run | 203 to 200 | 154 to 145 | Not kept: it is within the noise |
| A crowd that rests for a whole step, not half, one run on overloaded cores | | 144 to 135 | Lost: on real lines a late slot's token would come after its time |

On 32 quiet cores without AVX-512, with release builds and 30 relays, three runs of each in turn took the first row from 320, 315 and 321 to 298, 306 and 310, and a phone from 206, 216 and 224 to 196, 204 and 206.
Those count each phone's first slot too, so three slots in ten made a new call.

Release builds with all of these, and with the move to BLAKE3, took a settled phone from 149, 190 and 190 µs to 120, 150 and 151 by our own method. Five relays went from 218, 271 and 279 to 174, 221 and 225.

## Doing without the hello

The hello did five jobs.

| Its job | Now |
| --- | --- |
| It brings the door's key | A new call still has one |
| It says how many parts the round has | The phone guesses the last number, and stamps its guess on the upload |
| It brings bulletins and directories | The door declines a wrong guess, and the hello follows on the same call |
| It lets a full door refuse before the upload | A guess is earned by an answered slot, so refused guesses are bounded by what the network has carried |
| It times the path and the clock | One slot in 16 has one |

The danger was a packet built on a wrong guess. A hostile door could pass it on, and an honest entry would put it in another group's batch, since it doesn't know the phone's group.

| Option | Why not |
| --- | --- |
| Leave the part out of the packet's layers | An entry could then put one packet in two parts, and an exit would see it twice |
| Entries announce their parts a slot ahead | Parts must follow a spike within a round |
| Believe the last entry's signed number | A hostile entry could then steer a phone in the next, honest cascade |
| **A stamp,** which only the sender and the entry can make | It costs 8 bytes and one short hash |

A hostile door with a hostile entry can still carry both packets, so the second is sealed afresh, as a ride is. A read that was in the first is lost, and is made again.

We first counted each call's guesses, and greeted after 15. The count was state that a door could set. A turn that follows from the lane needs none. We then tried the group, which would have shown it to anyone who watches the line.

## Doing without the token

The token tells a phone in time that its door has passed the packet on. Our replacement was the ride: a phone with a ride saved asked for no token, and one whose door then brought no receipt asked
that door for tokens for the rest of the term. The entry still gave the door every token, or it could have told witnesses' loops from phones' packets.

It passed the phone's tests of doors and homes, and 30 drawn seeds. It failed `two_second_pauses_on_every_relay_in_turn_cut_no_link`: nine first tries were lost, where none may be. A paused door looks just like a sound one until the round has ended.
A ride can save the piece, but a round later and in a batch that the cohort is not in. TCP's acknowledgement doesn't help, since a paused process's kernel sends it. Nor can the entry wait for its doors, since any hostile one
could then delay every round. So a slot needs one message between the upload and the round's end, and four is the least.

## What we got wrong

- **We expected 31 to 40 µs from three messages.** Both steps together gave about 25, and the one that we kept gives 14. Much of a write's cost is a socket that is in no cache, and the first message to touch it pays that.
- **Short terms gain nothing.** A term deals new doors, so a phone's first slot in it fetches the directory and its second makes a new call. In `steady.toml` a term has two slots. A real one has 75.
- **We meant to cut a door's copies.** It copies a packet four times, but all of its own logic is under 3% of the profile. Its system calls are 21%.

## What is left

| A settled phone in the lab | Share |
| --- | --- |
| Building the packet and its cell, and opening the answer | 35% |
| System calls: one write, three reads and the poller | 17% |
| The channel's frames | 5% |
| Finding each phone's state, allocation, and all else | 43%, and no one place has over 3% |

At 140 µs the first two are 73. The aim of 100 needs most of the last to go, which means one flat record for each phone in place of a dozen maps and timers. We did not build that: the crowd would no longer be the client that ships.
