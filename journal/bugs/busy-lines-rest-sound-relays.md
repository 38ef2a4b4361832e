# A line that is nearly full lets small faults rest a relay

Both are open, and no fix has been tried: they were found too late for one to be tested.

- **Found by** a model tester of the path's fixes, with six relays, rounds of two seconds, lines of 4 Mbit/s and 60 packets a second. That load is all confirmed without faults.
- **An outage of mailboxes.** With three replicas of six down for 44 s, the second hop disputed the entry, which rested. That showed in 1 real run of 5, and in 4 simulated seeds of 6. It showed neither at 6 Mbit/s, nor at four times the load and the line. 0.5.0 failed a like scenario. The entry's bytes for each packet rose from 3,329 to 5,301, and we guess that traces and retries filled its line.
- **One pause of 2.75 rounds.** The paused relay rested in 3 real runs of 5 on a busy host, and in 1 of 3 before the latest changes to pleas. 0.5.0 had no rest in 3, which is too few to call this new. It didn't show at 8 Mbit/s, or in six simulated seeds. We guess that the backlog keeps its neighbour's notice standing for so long that the spell counts twice.
- **Tests.** `a_mailboxs_outage_rests_no_entry_whose_line_is_busy` is expected to fail. The pause has none, since a strict expected failure must fail every time.
