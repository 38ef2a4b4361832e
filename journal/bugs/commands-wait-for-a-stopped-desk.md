# Abandoned commands ran when a stopped desk resumed

**Found by** a model tester who tried faults that other programs have had.

**How it showed.** `reply` hung, and the source got the reply once for each try. With a long `--home`, no command reached the server at all.

**Cause.** The socket had no time limit, a job ran whether or not its caller was there, and a socket's path has 107 bytes.

**Fix.** The server sends a beat, and asks the caller just before it acts. The socket is reached through its folder's descriptor.

**Test.** `a_command_reaches_a_server_by_a_long_path_and_gives_up_on_a_stopped_one_for_good`.
