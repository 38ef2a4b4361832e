# Entries that all take no packets keep their places

- **Found by** a model reviewer of the tests, who ran `tips_get_past_every_obstructor`. CI leaves that out for its length, and it failed.
- **How it shows.** One draw gave all three cascades a hostile entry. With `idle` or `unposted`, none was rested before the next draw, and with `skim` only after 32 rounds. A network of one cascade needs only one such entry. It was seen in the simulator only.
- **Cause.** The second hop expects as large a share of witnesses' loops to be answered as at the other entries. Its floor of three quarters is a share of the accepted loops, and these entries accept none.
- **What it costs.** No tip moves until the next draw. None is lost, since none is accepted. With a third of the relays hostile, about one draw in 3 is such with one cascade, one in 27 to 45 with three, and under one in 50,000 with ten.
- **Test.** `an_entry_that_takes_no_packets_rests_though_there_is_no_better_one_to_compare_it_with`, which is expected to fail.

## Two fixes that we built and left out

Both make the floor a share of the loops that were due. In the second, a witness counts a loop into an open cascade as due only once a door has responded. Each cell is one simulated run.

| | No fix | Either fix |
| --- | --- | --- |
| The only entry is `idle`, or `unposted` | It stays for all 60 rounds | It rests in round 7 |
| Every entry declines each packet as `Busy`, with one cascade or three | Not run | All stay for all 60 rounds, and no slot of 720 is confirmed |
| 15 honest relays. Witnesses' requests to doors are all lost, or 1 or 2 s late | Nobody rests | Nobody rests |
| 15 honest relays. Only their requests of over 1,200 bytes are lost, as on a path with too small an MTU | Nobody rests | Honest relays rest, with 5 in a document's list |

So the floor passes the test and stops no enemy, who need only say `Busy`. Witnesses then find the network crowded and leave those rounds out, as they must: honest entries on full lines say the same.
And it rests honest relays for a fault that is not theirs. The second hop sees neither end of a door's call, so only a better entry can show it that this one had a choice.

We had expected the danger to be witnesses that can't reach the doors. That already counts as a crowded network.
