# A phone was stuck after the network was put back

- **Found by** a model tester of the operators' tools, in one run of three.
- **How it showed.** Every server was put back to a backup, and the seats signed the lost epochs' numbers again. A phone that held the abandoned ones reported an outage.
- **Cause.** While the network was behind it, the phone asked for nothing, and would have taken nothing. Once the network had passed it, every delta was from another directory of the same number. None fitted, and relays keep a base for 30 days.
- **Fix.** Bulletins of an epoch that should be over make the phone ask for that server's directory. It starts again from one that a quorum has signed later, under no older keys. After a delta that doesn't fit, it asks for the whole.
- **What failed.** At first the second half didn't show. The same relays give the same draw for an epoch, so the test has some of them down in the abandoned ones.
- **Cost.** A server that lies can make a phone fetch one whole directory in a survey, as it could before.
- **A lost charter.** A phone that had seen one still stayed out, as a model tester of the fix showed. We wrongly thought that it must, since retired keys could sign the same. But most changes leave a quorum of keys in place, and those could make the phone take anything. So it follows a later directory that such a quorum has signed, and the lost one can't win it back. With no such quorum, the changes must be submitted again.
- **Still open.** With no such quorum, the phone has just the messages that a thief of the retired keys could send it. `so_does_one_that_knows_no_quorum_…` is the expected failure, and `retired_keys_cannot_pass_for_…` is that thief.
- **A wait that is left.** While the network's epoch has the same number as the abandoned one, bulletins show nothing amiss. A Python client that started then failed a send of 25 seconds, and sent at the next try. It now asks one server for its directory if it starts in the epoch of its exported genesis, which costs what a start from the founding one does (`test_it_starts_from_a_lost_epoch_…`). A phone keeps its directory, and would pay that at every waking. Only a placard names the directory, and a relay that is no longer the lane's door shows none. So a phone waits for the next epoch, and `so_does_one_that_wakes_in_an_epoch_…` is the expected failure.
- **A surprise.** A certificate has only a quorum's signatures. So after one seat's lost `rekey`, the phone waits for a directory that the others happen to sign, which took four epochs in one run. Asking only for one honest key's signature would end the wait. We didn't, since a thief of retired keys could then use the liars and one seat that has been away.
- **Test.** Those of `phone::rollbacks`.
- **The Python client** had neither rule, as the model that checked it found. It keeps no directory between commands, so it was stuck only in a long one, or with an exported genesis from the lost epochs. It now has both. Three of the four tests in `test_rollbacks.py` fail without them, and the fourth is the twin with retired keys.
