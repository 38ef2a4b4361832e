# A dropper escaped when a witness restarted

- **Found by** a model tester who recorded clients' requests under faults.
- **How it showed.** Ten relays each dropped one packet while three witnesses restarted, and three or four were never expelled.
- **Cause.** Only a packet's sender can prove a drop, and a witness kept its loops' secrets in memory.
- **Fix.** It syncs them before the loops leave, and after a start traces each twice: three and ten rounds after its own.
- **Test.** `a_drop_of_a_loop_is_convicted_though_every_witness_restarted_while_it_was_out`.
- **Cost.** Up to 30 small synced files a round, and a loop may wait a fiftieth of a round for the next. A seized disk shows which packets of the last three rounds were that witness's.
- **Not taken.** Deriving loops from the witness's key needs no disk, but a stolen key would then strip the cover from all recorded traffic.
