# A loss went unnoticed when the witnesses were put back with the replicas

- **Found by** a model reading the limits, and left open by [the last fix](losses-that-a-count-of-writes-hid.md).
- **How it showed.** A coalition restored all of its own servers from one backup. Tips that had been stored since went again only after a week.
- **Cause.** Only witnesses remembered how far each replica had written.
- **Fix.** Each replica also tells 15 relays, which are volunteers' machines and in no such backup. They keep the number as a witness does, and the replica believes most of them.
- **Test.** `a_loss_is_noticed_though_the_witnesses_are_put_back_…`, `a_minority_of_its_relays_cannot_tell_…`, and with real relays `restarted_relays_tell_replicas_…`.
- **Cost.** By calculation, with 40 newsrooms and 300 relays, each relay has six more links and six more short messages a round. It saves one small file every two rounds, off its main thread. A relay of 0.5.0 counts the message in `bad_messages`, and ignores it.
- **What is left.** If the relays are put back too, every disk is that of a network which was only switched off.

| Rejected, on paper | Why |
| --- | --- |
| Call it a loss whenever no witness was up to vouch for a replica's downtime | It would catch even that last case. But every outage would send every unread tip again, and use up the three resendings that a true loss needs |
| Witnesses learn from relays that they were put back | They would then have to accuse every replica that had restarted |
| Ask exits for the replica's last signed delivery | One honest exit would do, but exits change at each draw, and a quiet mailbox has few deliveries |
| Tell every relay | 36,000 links. With a hostile third, 15 relays have a hostile majority for 9% of replicas, and can then feign one loss for each start |
