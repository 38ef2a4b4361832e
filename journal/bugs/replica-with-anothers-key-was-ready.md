# A replica with another's key was called ready

**Found by** a model tester, who gave a new server the wrong replica's folder.

**Cause.** It dialled its peers and caught up, and `doctor` took any listener at the listed address for this process.

**Fix.** The listed address must be this machine's own listener, or another server must have dialled this key. Servers dial a key only at its listed address, so that also holds behind a router.
At first only `status` and `doctor` made that check, so the replica's own `/status` and metrics still said ready. Now its host makes it and tells the replica, and all of them report that.

**Rejected.** A handshake with the listed address, since the true replica has the same key. Counting connections around a probe, since others keep dialling the replica that should be here.

**Test.** `start_with_anothers_key`, in the guide's test on real processes.
