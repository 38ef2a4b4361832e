# An entry that lost its mix key paid twice

- **Found by** CI, after the checker had learnt that a first stop excuses no rest.
- **How it showed.** An entry lost its disk once, its cascade was repaired, and it then rested.
- **Cause.** It signed one refusal and no drain, and hop 2 counted every empty round against it. With no spare, the repair kept the five together, so the tally filled in the new epoch, which that repair had not settled.
- **Fix.** An entry without its key drains, as every other hop does. A drain is repeated each round, and keeps those rounds out of the tallies.
- **Test.** `a_relay_that_lost_its_mix_key_loses_no_link_and_is_not_expelled`.
- **Cost.** One more message a round until the repair. The cascade's status now says that the entry is draining.
- **Wrong guess.** That hop 2 had found the entry neglectful. A trace showed a full tally.
