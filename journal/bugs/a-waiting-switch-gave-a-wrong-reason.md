# A petition that a waiting switch would void was refused for a wrong reason

- **Found by** a model tester of the operators' tools, in an upgrade from each release.
- **How it showed.** While the charter for version 3 waited, `submit` said of a new newsroom's petition that another change to it was waiting.
- **Cause.** A witness has one refusal for everything that waits, and its text left this case out.
- **Fix.** The text names the switch, and says to make the petition again after it. A refusal of its own would be one that released programs can't read.
- **Test.** `no_petition_is_confirmed_that_a_waiting_switch_could_void` now reads the reason.
- **Cost.** The message is longer, and still lists several possible reasons.
