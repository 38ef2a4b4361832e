# `coalition newsroom` left another network's genesis in the replicas' folders

- **Found by** a model tester of [the fix that keeps a replica's settings](a-move-reset-another-replicas-settings.md), which brought it in.
- **How it showed.** Run with a rehearsal's genesis and then with the real one, it wrote a petition for the real network, and folders for the other.
- **Cause.** It kept any folder that opened and was made for that address.
- **Fix.** The folder must also be of the network that is named.
- **Test.** `replicas_that_were_made_for_another_network_get_the_genesis_that_is_named`.
