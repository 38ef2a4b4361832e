# A witness ran out of descriptors

- **Found by** a run of `thousand.toml` on 255 machines, with a limit of 20,000 open files.
- **How it showed.** Just after each draw, witnesses could neither accept a server's connection nor open a file. The lab's reporter then stopped them.
- **Wrong guess.** That phones had filled their public ports. Those were nearly empty in every status.
- **Cause.** A node's own calls could take all but 64 descriptors, whatever its links and callers held. Each witness had 1,137 links. No status counts calls, so it is by elimination that they took the rest, and we don't know why a draw brings so many.
- **Fix.** Calls and callers share what links and files leave. Calls get at most three quarters of that, and callers make way for them. It has a test at a limit of 400, and was not run again at full size.
- **What it explains.** `witnesses_that_run_out_are_named_for_their_own_slices_and_cost_no_relay_its_place` takes nine simulated witnesses' files and slices from them for twelve rounds at a draw. Verdicts then name the exits' links to those witnesses, as in that run, and rightly. On three deals no relay rests and no link is cut. So this cause accounts for the 41,128 tries, and not by itself for the seven rests and two cuts. That run's processes of phones were out of descriptors too, and its records can't be made again on one machine.
