# An entry that lost its disk with a batch unsent kept its link shut

- **Found by** a random search over pairs of faults in the simulator, in one run of 250. One fault proved enough.
- **How it showed.** An entry published a receipt, and lost its disk before the batch had left. The repair charged it a lapse, but the cascade stayed closed for eleven more rounds, and it then rested, alone or with its neighbour.
- **Cause.** Its mates showed it the receipt, but only a witness could put that back in its ledger. So it refused nothing, and both ends signed notices. Those stood for 16 rounds, also in the repair's epoch, and the closed rounds filled a tally there.
- **Fix.** A relay whose neighbour asks for cargo takes back its own newest step from the mates' chain. It then refuses the batch, as it does after any restart, and that voids the notices.
- **Test.** `a_relay_that_loses_its_disk_with_cargo_unsent_shuts_no_link_in_the_next_epoch`.
- **Cost.** None known.
- **Wrong guess.** A model tester once saw hop 2 rest when it restarted as its entry was wiped. We tried 72 such pairs, at moments when no batch was leaving, and none failed. It may have been this bug.
