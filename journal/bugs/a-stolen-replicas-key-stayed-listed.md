# A move with `--stolen` left the thief's key listed

- **Found by** a model tester of the operator's tools, trying [the fix](a-running-replica-was-taken-for-lost.md) that brought the option.
- **How it showed.** The move took effect, and the stolen server went on getting every pool. It also took the new replica's links.
- **Cause.** A replica keeps the key in its folder when it moves, and `submit` compared only addresses.
- **Fix.** `submit` refuses to move a stolen replica with its key, and says which folder to remove.
- **Not chosen.** A new key at every move. Released scripts move a replica's whole folder, and count on its key.
- **Test.** `a_stolen_replica_moves_only_with_a_new_key`, which failed first.
- **Cost.** Such a petition must be made and endorsed again.
