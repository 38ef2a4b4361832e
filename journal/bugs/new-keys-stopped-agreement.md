# A change of keys stopped agreement though a quorum was up

**Found by** a model tester who reviewed the code. One seat of four changed its keys, another crashed after its report, and no document came again.

**Cause.** The old key voted, but the certificate counted only the new one, which was not in service until that document existed.

**Fix.** Under rules 4 a directory names the `outgoing` seat, and that key signs for it. A holder that already knows the new key refuses any later directory
that counts the old one, so a stolen key gains nothing. Letting the new server sign was rejected: agreement would wait for an operator to start it.

**Test.** `a_change_of_keys_is_certified_though_a_seat_crashes_after_its_report`.

**Cost.** One byte in each directory, and a seat's length in those that change one.
