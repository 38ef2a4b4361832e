# A server that kept a lost epoch led the network back to it

- **Found by** a model tester of the roll-back rules, on real programs. 0.5.0 has it too.
- **How it showed.** Every server was put back five epochs, but for a relay, a replica and a witness, which were off. They returned after the seats had signed a new epoch 5. Within five seconds every server but the authorities held the lost epoch 9, and no tip got through. With a lost `rekey`, one witness was enough, and the authorities stopped too.
- **Cause.** There were two. `Roster::outlives` knew only of a lost charter or key, so a higher epoch won though it started earlier. And it needs a quorum of the lost directory's keys, while a certificate has just a quorum's signatures. One of those was usually the replaced key's.
- **Fix.** A later directory with no higher epoch now outlives the other too, on the same quorum. A holder also stays with a later directory that is behind in no more seats' keys than there can be liars (`withstands`). That only ever keeps a holder where it is, so it leads nobody back. A server that is sent a lost directory answers with its own, since the sender takes it to be behind.
- **What we turned down.** Staying whenever one honest key of the lost directory has signed would cover more lost keys. But an honest seat that has been away can be made to sign by a liar and a thief, and a holder of that forgery would then never be freed. With the narrower rule they gain nothing, since a liar could already offset one key by raising its own serial.
- **Tests.** `servers_that_return_with_a_lost_higher_epoch_…` and `servers_that_return_with_a_seats_lost_keys_…` failed first. So does `test_a_lost_change_or_epoch_cannot_win_it_back` without the Python client's half. `retired_keys_cannot_pass_for_…` is the thief.
- **Cost.** One directory is sent for each lost one that comes, within the sender's allowance. A holder of a forgery that an honest seat's present key has signed may wait for a true directory that starts later.
- **Still open.** With more keys lost, or a charter that changed the seats, a sound server has just the messages of one that a thief of retired keys has deceived, and must follow the newer keys. `nor_do_those_that_return_with_the_lost_keys_of_two_…` is the expected failure. A server that holds even one lost key stays out until a quorum of the keys that it knows sign, [as a phone does](a-phone-was-stuck-after-a-rollback.md).
