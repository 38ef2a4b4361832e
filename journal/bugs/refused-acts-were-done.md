# What the desk said that it refused was done

**Found by** a model tester of the desk.

**How it showed.** A refused reply was sent, refused hand-over words were published, and a refused colleague kept the store's key. `permit` and `second-factor off` said that nothing was done, and were carried out when the stopped server resumed.

**Cause.** A later write's failure undid an earlier one only in memory. `set` was two acts. The staff's commands never asked whether their caller still waited.

**Fix.** Each is one act. See [the design](../one-commit-for-the-desk.md). That also ends the assignments that a removal left if it was cut short, and the drafts that a kill doubled while threads were joined. The staff's commands ask first. An unlock replaces the store's key if the staff file lists someone whom the settings don't.

**Cost.** See the design.

**Test.** `tests/desk/acts.rs`, and `a_command_reaches_a_server_by_a_long_path_and_gives_up_on_a_stopped_one_for_good`.
