# Moving all three replicas at once stranded stored tips

**Found by** a model tester of the operator's tools.

**How it showed.** A newsroom changed hosts as the guide said, with three new addresses in one petition. The three empty replicas caught up with
each other, called themselves ready, and a stored tip never reached the desk.

**Cause.** `coalition newsroom` took any addresses, and knew nothing of where the replicas were.

**Fix.** It asks the witnesses, and refuses to change more than one replica, with the safe steps. `submit` checks again, since two petitions that
each move one replica can be signed before either is handed in. Three petitions move a whole mailbox, even when its old hosts are gone, so there is no override.

**What we rejected.** Comparing with the last petition in the folder, which needs no network. That petition may never have been submitted.

**What went wrong.** A model tester who reviewed it submitted three moves without starting a replica between them, and lost the tip again. So `submit` now
refuses to replace a replica that answers while one that stays doesn't. It can only knock: where a firewall hides all three from it, nothing stops a hasty operator. Refusing then would bar every move behind such a firewall.

**Asking the witnesses.** A knock also passed a replica that was up and still empty. Every replica pings the witnesses through any firewall, so its ping now says whether it has caught up, and `submit` refuses unless
enough witnesses have heard that from each replica that stays. Nothing tells a dead replica from a late one, so the operator names the dead with `--lost`. A newsroom that has never had a card has no mail, and is not checked.

The first version passed a hasty move on real processes: a moved replica keeps its key, and the old server's pings vouched for the new one. A fresh key for every move would have ended that, but sets aside a folder
for a move that may never be submitted. So a process that has seen its own address change stops saying that it has caught up. An old server that was restarted on its old data after the move still did. So a replica now says it only once its host has found
that the listed address leads to it, by the check in [replica-with-anothers-key-was-ready.md](replica-with-anothers-key-was-ready.md). Storing the first address on its disk was the other choice, but a folder that is carried to the new host would then never vouch.

**Cost.** Running `newsroom` a second time needs a witness that answers.

**Tests.** `admit_newsroom` and `move_the_mailbox`, with `restart_at_the_old_address`, in the guide's test on real processes, and `a_petition_that_another_move_has_overtaken_is_refused`.
