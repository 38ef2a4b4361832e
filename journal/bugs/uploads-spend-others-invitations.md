# One address stopped every tip by spending other phones' invitations

**Found by** a model tester of the public port.

**How it showed.** An address collected invitations as a round ended, and uploaded junk that named the next round. At under 1 Mbit/s a door, no tip was stored.

**Cause.** A door compared its totals of invitations and uploads. Nothing tied an upload to its own hello.

**Fix.** An invited request keeps the id of the one that invited it, as it already did in the simulator. A door takes an upload only from a call that it invited to that batch.

**What we rejected.** Counting by address, which needs no change in the driver. A thief behind a Tor exit could still have robbed the phones behind the same one.

**Test.** `an_upload_cannot_use_up_another_calls_invitation`.
