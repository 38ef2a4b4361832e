# An upgraded phone refused to send, though its files would have fitted

- **Found by** the model that wrote the first test of an upgrade from 0.4.0 on a full disk.
- **How it showed.** With 1,400 KiB freed, the phone still said that its disk was full.
- **Cause.** The twins of `recent`, which it can do without, were laid out before the outbox, and took its room.
- **Fix.** They wait for the outbox.
- **What is left.** With less room it refuses, before it confirms anything. The outbox, `recent` and the spare take 1,320 KiB, and must be alike on every phone. The old vault has 288, and writing it in place with no spare would let a power cut lose it. With no room at all, nothing else can be written, so no fix is possible there. With some, a tip could leave from memory, but a restart would stop it until the next unlock. We wrote no code for that. `a_phone_sends_though_it_is_upgraded_on_a_full_disk` is the expected failure.
- **Cost.** None.
- **Test.** `an_upgrade_with_little_room_loses_nothing_and_sends_once_its_files_fit`.
