# Relays went on serving a card and a key that their owners had lost

- **Found by** a model tester of the operator's tools, and by seed 102003010.
- **How it showed.** The desk, the replicas and the witnesses went back to older copies while the relays ran on. Later tips showed as stored and never came, or none was stored at all. Every server said that it was well.
- **Cause.** A ring keeps the higher serial, phones ask relays first, and keys flowed only from witnesses to relays. So nothing could tell the replicas or the desk. In the seed, on 0.5.0 with each ring printed every ten rounds, the desk signed keys of serial 35 for the empty disks. From round 50 on, relays held those, while every witness and replica held serial 0.
- **Fix.** A relay answers a witness's ring with what that lacks, a few at a time, until the witness has it all. The replicas then turn to their reserve keys, and the desk says that it must take over.
- **Test.** `a_restored_desk_learns_of_a_card_that_only_the_relays_still_hold`, `restored_replicas_outrank_a_mailbox_key_that_only_the_relays_still_hold`, and the seed, which no longer has a waiver.
- **Cost.** A relay can make each witness check four more signatures a round. A test had asserted that a witness takes no key from a relay; `a_relay_has_three_keys_checked_in_a_round_and_only_by_a_witness` now bounds that cost.
- **The same on phones,** from reading. If the relays are put back too, only phones hold the lost card. One whose ring has what a server's lacks now sends that with its next fetch, as `KeysWith`, which is metered as a whole ring is. A server of 0.5.0 refuses that request, and the fetch after it is a plain one. The test is `a_desk_learns_of_a_card_that_only_a_phone_still_holds`.
