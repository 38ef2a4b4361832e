# After a new root key, the old desk and replicas blamed the network

**Found by** a model tester of the operators' tools.

**How it showed.** The old desk said "Check this machine's connection", and an old replica that witnesses didn't answer and that no directory listed it "yet".

**Cause.** Nobody takes their links any more, and they reported only that. Both had the directory that gives the reason.

**Fix.** A desk whose newsroom is listed with another root says so, in place of counting replicas. An unlisted replica says what that can mean, and doesn't blame the witnesses.

**Tests.** `a_desk_whose_root_key_has_been_replaced_says_so_and_blames_no_connection` and `a_replica_that_was_replaced_erases_its_keys_at_once_and_its_mail_on_time`.
