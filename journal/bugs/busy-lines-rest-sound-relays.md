# A line that is nearly full lets small faults rest a relay

Both are traced, and the second is open. A model tester of the path's fixes found them, with six relays, rounds of two seconds, lines of 4 Mbit/s and 60 packets a second. That load is all confirmed without faults.

## An outage of mailboxes

This went with the doors, since phones no longer call the entry. About half of all deals used to rest it, and with gateways none of 24 did.

**How it showed.** With three replicas of six down for 44 s, the second hop disputed the entry, which rested. That showed in 1 real run of 5, and in 7 simulated seeds of 12. It showed neither at 6 Mbit/s, nor at four times the load and the line. 0.5.0 failed a like scenario.

**Cause.** When a newsroom's slice fails in a batch of up to 256 packets, every phone of that batch checks the exit: it asks the entry for the trail, up to four times. Trails have an eighth of the line, which here is about ten a round for 120 phones. The rest are turned away and call again. Each call is a new connection, whose kilobyte no share counts.

| The entry's way out, in a round of 1,000 KB | Before the outage | Nine rounds into it |
| --- | --- | --- |
| New connections | 2 to 6 | 258, or 270 KB |
| Trails for phones | 0 | 132 KB |
| Trails for witnesses | 0 | 70 KB |

The line fills and drops segments, and a batch of 180 KB takes over a round to reach the second hop. That happened in two spells, seven rounds apart, and two spells bring a dispute. The tester's guess of neglect was wrong.

A cascade that sends such batches whole has at most 1,024 of these calls in a round. That is under 1% of the usual line of 250 Mbit/s.

| Tried, on seeds 1 to 12 | Runs with a rest |
| --- | --- |
| No change | 7 |
| No exit checks at all, to confirm the cause | 1 |
| A phone that is turned away doesn't ask again | 2 |
| The shaper holds the public to its quarter while a batch waits for its window, too | 8 |
| Witnesses' trails always share an eighth of the line | 10 |
| The last two together | 8 |

The one change that helps is no cure, and gives a cheat something. An exit that alters packets and has the entry's queue flooded would face a quarter of the checks. To charge the connections to the trails' share would be worse, since honest callers alone would then leave no trail for anyone. The run that fails with no exit checks is untraced.

**Tests.** Both are expected to fail. `a_mailboxs_outage_rests_no_entry_whose_line_is_busy` now tries up to 24 deals, since one alone could pass by chance. `phones_that_check_an_exit_take_no_more_of_a_thin_line_…` measures the cause, at 27% of the line.

## One pause of 2.75 rounds

**How it showed.** The paused relay rested in 3 real runs of 5 on a busy host. It didn't show at 8 Mbit/s. In 19 more real runs it rested in 4 of the 5 in which it was the exit, and in none of the 8 at another hop. In the other six it had no place.

**Cause.** A spell in which notices stand for over three rounds counts twice, and so brings a dispute. The first notice comes a round into the pause, which leaves a round and a quarter for catching up. A paused driver echoes nothing, so its neighbour holds back two rounds' batches. Those took longer than that, while the exit also sent its slices and answers.

| Real run, with the exit paused | The last batch came, in rounds after the pause | Notices stood for | Rested |
| --- | --- | --- | --- |
| 1 | 1.48 | 3.3 | Yes |
| 2 | 1.37 | 3.1 | Yes |
| 3 | 1.35 | 3.1 | Yes |
| 4 | 1.14 | 2.9 | Yes |
| 5 | 1.09 | 2.9 | No |

Those times are estimates from the lab's `trips.jsonl`, which has no notices, so the last two are too close to call. The backlog crossed at well under half the line's rate, and we haven't traced why.

No rest showed in 36 simulated runs, since a paused node's links go on carrying there. Nor does one if batches are held back only until the pause ends. If they are held for three quarters of a round more, 4 seeds of 4 have the real runs' dispute and plea.

**No fix was built.** A longer free spell, or one that doesn't count while bytes move, is as free for a relay that stalls or trickles on purpose. What would help is a link that gets back to its rate sooner after a peer's pause. That is a change to the shaper, which the simulator can't check here.

**Test.** `one_short_pause_rests_no_exit_whose_link_is_slow_to_catch_up` is expected to fail. It imposes the delay that the real runs had, so only a change to the rule would make it pass.
