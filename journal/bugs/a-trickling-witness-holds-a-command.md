# A witness that trickles its answers holds a command

- **Found by** a model developer, by reading, while mending the same fault in phones. It has not been run.
- **How it would show.** A `coalition` or `audit` command waits up to five minutes for each request to that witness.
- **Cause.** A response that keeps coming at 16 kbit/s is waited for, and the commands wait for every witness or ask one at a time.
- **Not fixed, and there is no test.** They should go on once a quorum has answered, and ask the next witness beside a slow one, as phones do.
