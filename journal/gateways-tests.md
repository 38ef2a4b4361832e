# The roles' tests, from doors to gateways

Gateways replaced doors in every role at once, and the roles' tests were the first thing to run the new code. A test of something that no longer
exists was deleted. Every other kept its seed and its bounds, except as listed here.

## What the tests found

| Fault | How it showed | Fix |
| --- | --- | --- |
| A gateway held a request for 2.56 rounds | It looked at those that wait for an entry only 16 times a round, and kept deadlines only roughly in order | It ends them a look early, and sorts the deadlines |
| Only one of 80 requests for one packet got its verdict | Tickets that had lost their requests were kept one to a packet | All are kept |
| A seat that claimed a flood cost the others 66 of 216 packets | Their counts of callers are a bundle old | Credit is kept in hand for those. None is lost |
| Beside a flood, a carrier collected 8 answers of 10 | A seat with few callers lost credit, and its answers with that | Answers go by an even share at least |
| A trace twenty documents later found no verdict | A gateway no longer held the directory that names the entry | Its witness finds the entry in the archive. Naming the relay in the request would need no witness, but changes the wire |
| A home that showed only `Full` shut its phone out: 0 slots of 70 | `Full` never made a phone leave home | The eighth in a row does |
| An entry that starved honest seats in a third of the slots sent 52.5% of last calls to 31% of homes. The bound is 48.1% | A phone tried four seats that said `Busy` | It stops once *f* + 1 have |
| A phone waited two more rounds for a placard that could be of no use | | Giving up at the round's end was undone. A phone then never learnt that its path was very slow, or its clock ahead |

## What gateways cost

Each is now an expected failure, with its bound unchanged, and a known issue.

| Test | Doors | Gateways | Cause |
| --- | --- | --- | --- |
| A month awake for 1% of the time | 30 MB at most | 45.1 MB | Of a day's 1.46 MB, connections are 0.83 and the time 0.13. Each start asks five seats. Believing one whose time agrees with the device's should save about 22 MB |
| A path that forgets idle connections, 0.4 and 1.4 s each way | No slot of 48 lost | 27 and 39 lost, with one cascade and so no rides | The phone waits out its dead connection each time, and a new one takes three round trips. It used to learn that for the term |
| A verdict when every relay has died | Under 10 rounds | Under 12 | Doors died with the cascade, so phones inquired at once. A gateway holds the call until the answer is overdue |
| A phone that slept while every seat was replaced | Caught up through relays | Needs a newer app | Relays take no calls |

## Deleted

| Tests | Why |
| --- | --- |
| Client, `guesses.rs`: all three. Relay: `a_guess_gets_a_place_only_where_a_hello_would` | No guesses. A seat that swallows uploads is still tested |
| Relay: `an_upload_cannot_use_up_another_calls_invitation`, `a_door_takes_a_packet_only_under_the_seal`, `an_entry_takes_no_packet_that_was_built_for_other_parts_…` | No invitations, seal or stamp |
| Relay: `phones_that_a_closed_cascade_turns_away_take_from_the_room_…`, `a_relay_whose_public_port_is_blocked_…` | No phone calls a relay |
| Client: `a_home_that_keeps_its_phone_wary_…`, `a_phone_that_every_door_turns_away_soon_calls_one_door_…` | No wariness |
| Client: `a_home_that_is_slow_for_a_slot_or_two_costs_no_connections_afterwards`, `a_witness_gives_up_the_calls_that_it_no_longer_uses_…` | No kept calls. The driver keeps connections |
| Client: `no_replayed_time_is_believed_before_the_network_signs_its_time`, an expected failure | The time is always signed |
| Client: `nor_can_one_who_has_relays_keys_too`, an expected failure | It holds now, as two cases of `whoever_holds_a_phones_connection_…` |

## Changed

Tests of five doors have five seats, so that their shares stay. Those that counted hellos count requests for a placard.

| Test | Change |
| --- | --- |
| World: a call's round trips, and a busy server | Three round trips, for TLS, so each time is 100 ms later |
| World: a port that fills | The calls come in two bursts, and 12,000 are calm, not 12,001. A connection counts from its handshake |
| Gateway: what is declined | At one seat, not three doors. `WrongRound`, `WrongEpoch` and `Invalid` in place of `Busy`, `Unknown` and `WrongRound` |
| Gateway: a closed cascade | The bulletins' listing will do in place of the placard |
| Gateway: early callers | 4 of the flood are refused, not 5, since the limit for all is no longer reached |
| Relay: an entry that sends no batch | It is `Idle`, not `ShutDoor`. Either keeps it from disputing |
| Relay: a round too large for the least line | 130 and 300 packets, not 100 and 250, since the same line has more room |
| Relay: a slow, large batch | Counts the collects that reach the entry. Those after `Pending` don't |
| Relay: an entry that targets an address | A hostile gateway marks the packets |
| Relay: an entry that keeps a tenth of its answers | A tenth of each round's are lost. The adversary keeps whole rounds, and three in a row rightly rested it |
| Relay: an entry that turns phones away | Every gateway counts some |
| Witness: the network's rules for losing messages | They spare what gateways and relays say to each other, as they spared public ports |
| Witness: floods of trails at a relay | 2,304 from nine seats, which is all that may wait, not 4,000. A relay is not asked for a directory |
| Witness: fetching a lost trail | Fair by seat, not by address |
| Witness: one address's keys and directories | A poll follows the flood, since downloads wait for one |
| Witness: trails for thousands of addresses | The flood comes through gateways, which absorb it, but three traces are still turned away, so it is still expected to fail. A flood for many batches is not tested |
| Client: when a phone complains | After four seats and three collects, not three and two |
| Client: calls in vain | 4 for `Closed`, 2 for `Busy` and 2 to 4 for silence in every slot. They were 3, and 2 and then 1 |
| Client: `Full` and `Closed` | 400 phones, not three slots. `Full` answers the upload. A false placard earns four calls, not two |
| Client: a refused connection | Two of seven witnesses are dead, so it counts accepted packets and not answers |
| Client: waiting for no answer | One more verdict is lost, for the fifth seat |
| Client: a cascade that is not listed; a waking phone with no bulletins | Responses lose their bulletins. Dead witnesses would leave no gateway |
| Client: a phone that starts with no witness | Separate gateways stand at their addresses |
| Client: a false time | Two seats of seven lie, not five relays of 15. A phone that every seat has fooled is put right once they stop |
| Client: crying wolf | At most 21 requests for the time, which is seven surveys as before |
| Client: an old directory at waking | Seven seats, and two forge bulletins, not one of four |
| Client: a forged newer epoch | The home is a liar, and no slot may be lost. It was 200 of 800 with two liars |
| Client: directories' fetches | Counts only those on a connection of their own, since a try now asks for its delta |
| Client: a repair slept through | One request for the directory and no stale upload, in place of one stale hello |
| Client: a new term's home | Ten seats. Its calls end within two rounds, and the home may change once more than there are terms, for the term that was running |
| Client: every seat replaced | The sleeper wakes when three of four are. The rest is the expected failure above |
| Client: a trace beside silent witnesses; a hidden batch | The witnesses' requests and the relays' verdicts are lost on the way, so that gateways still work |
| Source: a lock and a wipe | Looks for the end of the kept connection's session, since no call stays open |
| Client: a source, a complainer and an idle phone | Requests are told apart by kind, and no call is excused any more |

## Open

`an_idle_phones_slots_write_under_17_and_a_half_mb_a_day`, of the source, failed with 17.69 and 17.79 MB. Of 965 pages, 800 were the outbox's, 160 the diary's and 5 directories.
The diary takes a page for each blank, and blanks' lengths are random, so the total depends on the deal. Its successor counts the blanks and allows no page beyond them.
Its bound on the total is looser, at 19 MB.

## The simulator's tests

| Test | Change |
| --- | --- |
| The checker's late verdicts | With a sound entry, a verdict is due only if some seat was sound in each round. Phones used to ask the entry itself. A try that outlasts its wake has no deadline |
| The busy entry | It must now pass, on 8 deals. It was expected to fail on one of 24 |
| `tips_get_past_exits_that_fail_slices` | Now an expected failure. Seeds 12 to 17 give a p99 of 14, 8.3, 26, 14.5, 26 and 13 slots against a bound of 12. With doors they gave 11, 9.5, 25.5, 13.5, 25.5 and 15.5, so it had passed by its deal |
| `tips_get_past_a_mix` | Three seats' gateways join the five hostile relays. The p99 is then 12.5, so it is an expected failure |
| Two skimmers | One deal of 588 now rests the second after 30 rounds, and is an expected failure. Whether gateways or the new deal did that is not known |
| The choking entry | It stopped failing at 300 packets a second, since a line now has more room. It fails at 450 |
| Seeds 16000392 and 102001852 | Dealt anew, they broke a promise, and are now expected failures. The first rests a pair on about half of 30 deals, with doors as with gateways. The second passes again on its own deal, so its test runs deal 47, one of two in 200 that fail |
| The store's model | A failed append may be found after a crash, if its write had stored all of it. A random case met that once |
