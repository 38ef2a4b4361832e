# Witnesses vouched for a wrong date after one restart

**Found by** a model tester who read the change that lets a paused relay follow the witnesses.

**How it showed.** Most witnesses began on new disks with dates a year ahead. Relays refused that leap, as they should. Once the witnesses had restarted, they said that their time was unbroken, and the relays followed.

**Cause.** A new disk noted no leap at its first lock, since it has nothing to keep from erasure. After a restart it looked like a disk that had lived through that time.

**Fix.** It notes a leap of no length. For a day that keeps it from vouching, and it holds back no erasure. The file's format is the same.

**Cost.** A relay that was paused for over a day waits up to a day longer, if most witnesses are new and no directory bears them out.

**Test.** `witnesses_that_lock_to_a_wrong_date_on_new_disks_do_not_vouch_for_it_after_a_restart`.
