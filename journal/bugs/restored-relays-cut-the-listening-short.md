# Seats that were put back with most relays didn't listen for the later directory

**Found by** a model reviewer of [the fix that added the listening](restored-seats-agreed-before-they-heard.md).

**How it showed.** Every seat and six or more of ten relays go back to a backup. A relay or a replica that holds the later directory gets through a few rounds after
they start. By then the seats have certified a second document for the lost epoch.

**Cause.** An authority skipped its eight rounds of listening if over half of the listed relays offered themselves for its next epoch. That shows only that those relays
know no better. Reading it again showed a second gap: the eight rounds ran from the witness's first greeting, even if it then stood still or was down for all of them.

**Fix.** Live relays no longer end the wait. Peers do, if as many as vote recovery needs have themselves recovered: each has listened, or had no need to, and any quorum
has an honest seat among them. So a seat that restarts alone still votes at once. Only time in which the witness keeps greeting counts towards the eight rounds.

| Also considered | Why not |
| --- | --- |
| End the wait once every relay is live | A replica, or a relay that joined later, may hold the directory. The test has all ten put back |
| Agree meanwhile, and only sign late | The epoch would start in the past, and a seat that has a draft signs it whatever it hears |

A genesis that lists relays still begins as soon as all of them are live. Only demos and tests make one: a ceremony's lists none, and waits.

**Cost.** When several seats restart both their servers together, as at an upgrade, the next document can come eight rounds later.

**Tests.** `seats_listen_for_one_that_knows_better_however_many_relays_were_put_back` and `rounds_in_which_its_witness_stands_still_do_not_count_as_listening`. Each got two documents before the fix.

**Still open.** A partition that outlasts the eight rounds, which the first entry shows that no rule can mend.
