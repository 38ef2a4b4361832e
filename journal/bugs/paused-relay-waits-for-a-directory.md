# A relay that was paused for days stayed out unless a cascade was made without it

**Found by** the model developer who first let a directory bear out a great leap, reading that fix.

**Cause.** The relay refused the witnesses' time until it saw a recent directory with cascades. With too few other relays, or no quorum, none came. It could not tell its own pause from witnesses on a wrong date.

**Fix.** The witnesses can. Each pong says whether that witness's time has run for a day without a great leap, across restarts too, and a server follows a majority that say so.

**Cost.** A byte in a pong. Witnesses that have kept a wrong date for a whole day now take running relays with them, as they already took any that restarted.
If the witnesses were off for that time too, the relay waits for a directory or for that day.

**Tests.** `a_relay_that_was_paused_for_days_catches_up_though_no_directory_was_made`, and its twin `witnesses_whose_time_has_leapt_move_no_running_relay_for_a_day`.
