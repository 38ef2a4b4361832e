# Checkers excused more than their proofs cover

- **Found by** model reviewers of the tests, by reading. No run was seen to pass wrongly.
- **Cause.** Each excuse was written for one failing seed, and tested only that such a seed passes.

| Excuse | It also let pass | Now | Test |
| --- | --- | --- | --- |
| [A silent liar keeps a restarted seat out](../vote-recovery.md) | Two restarts that were far apart, or came after the stall. A seat that sat out only for a moment. Any stall until the last fault of any kind had ended | Both servers stopped since the seat was last whole, and it never recovered. It counts as down from then until the liars speak, and the usual deadline applies | The 31 seeds in `seeds/kept-out` still pass |
| [A late slice had its notice](checker-missed-true-causes.md) | A notice that was lost on its way to sound witnesses | It must reach one, unless every witness was away | `a_notice_that_reached_no_witness_counts_only_if_…` |
| [A relay had lost its key](checker-missed-true-causes.md) | Any notice or refusal on either of its links | Only its own `NoMixKey` | `a_lost_key_excuses_only_its_relays_own_refusal_…` |
| The long overload's expected failure | Any other broken promise | Only wrong blame and late verdicts, which are all that eight deals showed | `every_accepted_packet_has_a_delivery_or_a_verdict_…` |
| A lost disk, in the outside audit | Any verdict against that relay for two more epochs | As long as a restart, as in the lab's checker | `test_a_lost_disk_excuses_no_more_than_a_restart_does` |

- **Three tests had become weaker too.** One no longer showed that an old tip is sealed afresh, one had lost its tips whose fragments go twice, and a slow relay's turn was allowed 96 callers where it had been 48. All are as strict again.
- **A mistake of ours.** The first new rule took a seat for recovered when the liar spoke in the last step that it watched. Seed 16001468 showed that on the next deal.
- **Left as it was.** A wiped relay counts as down until one witness is back. That is just what seed 16002778 showed, and less than the two epochs that 0.3.0 allowed. `a_wiped_relay_counts_as_down_for_longer_only_while_…` now pins it.
  The long overload still tries up to four deals: it passes only if all four do, and a single deal would fail CI whenever it escaped by luck.
- **Cost.** None to the product. A seed that meets the neighbouring known issue, an authority that restarts alone during an agreement, is no longer excused by chance.
