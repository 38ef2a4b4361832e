# The checker excused too much

**Found by** a model reviewer, who read how the checker had changed between releases. No run showed it: a loose check only passes.

**Cause.** Each excuse was added for one run that had failed, and asked only whether its cause occurred somewhere in the run.

**Fix.** An excuse names its link, its time and its cause. Each test in `checker::` below doctors a true record, and failed on the old checker.

| What passed | What is needed now | Test |
| --- | --- | --- |
| Blame on any untimely link, if any node ever lacked a core | An end of that link lacked one, for half of that crossing | `a_lack_of_cores_excuses_only_…` |
| The same, if the scenario had lines and any spike | The batch met the spike, and an end's line or core was full | `a_spike_excuses_an_untimely_link_only_…`, `a_spike_excuses_no_link_…` |
| A batch that never crossed, after one dropped packet | The line was full for half of the time | `a_line_that_dropped_packets_for_a_moment_…` |
| A sound mailbox named for a late slice, if there was any spike | The slice met the spike, or an end lacked a core then | `a_late_slice_is_excused_only_…` |
| A dropper's cascade that stayed open, on any lines, or if it let some batches by | An honest relay of that cascade was swamped then. A busy one has one round more | `a_droppers_cascade_must_close_…` |
| An honest cascade that stayed closed, on any lines, or if any node ever lacked a core | One of its relays, or too many seats for a quorum, were swamped for half of that time | `only_its_own_relays_or_the_seats_…` |
| A dropper that kept its links, if the run ended before a draw | The witnesses hold the notice for that draw | `a_run_that_ends_before_the_draw_…` |
| A lone rest, after any fault since the last document | The fault is recent enough to plead for that dispute, and has not been answered for | `a_fault_excuses_a_lone_rest_only_…` |
| A tip that was never shown as new, if its desk stopped at any later time | The desk had not had three calm periods to show it | `a_desk_has_no_reason_to_recover_a_tip_that_it_had_…` |

A kept seed in `chancy/` could break a whole kind of promise, whatever the cause. Its waiver now takes one cause out of the record, and the rest must pass: see the tests in `waivers::`.
Eight of the sixteen have no waiver left. The expected failure on the slowest tips also passed a tip that was never stored. It now allows twice the aim.

The observer's game let one tip in 40 miss its window, since a tip has only the slots that carry a piece. But four slots in five do, and we counted no late tip
in 3,975 samples. Its bound is one in 2,000 again.

**What went wrong.** A model reviewer ran doctored records through both checkers, and found our first version looser in two places. A dropper that was
busy itself excused its open cascade, and a lone rest's window had grown by four rounds. One dropped packet at one witness also excused a closed cascade.

## Left as they were

| Check | Why |
| --- | --- |
| A verdict is due by round 12, and an outage of an end during a batch excuses naming its link | That is what promise 1 says |
| A false notice need bring no cut | The receipt voids it, and nothing is lost |
| A dropper is judged by the first batch that was sent to it | It can lose no link for one that never came |
| A reply is not due once under five relays are left | The crowd looks for replies at the end, and needs a cascade for it |
| A suspension has 26 rounds | A batch is held for 16, witnesses ask for 8, and their word takes 2 |
| A silent liar that keeps a restarted seat out | It was already tied to that seat and epoch |
| The dribbler's tests have ten relays, not five | With one cascade no packet is ever answered, so the run fails whatever the verdicts are |
| A spike excuses a late slice without a full line or core | Without lines, the simulator measures neither. Those packets were delivered in time |
| Large networks move in hundredths of a round | No drawn seed is that large, and `delay_ms` turns it off |
