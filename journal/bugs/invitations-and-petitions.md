# Six faults in invitations and petitions

**Found by** model testers of the operator's tools and of bad input, all in plain use.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An expired invitation made a member | It was compared with the last document's start | A witness compares it with the present round | `an_invitation_expires_though_no_document_has_come_since` |
| A petition with one wrong character was admitted | Nothing covered it before the first endorsement, and no command checked a signature | The newsroom's root signs it. Every command checks all its parts | The guide's test, in `crates/lanternwire/tests/coalition.rs` |
| Endorsing again after a change of keys spoiled an invitation | It then had more signatures than there are seats | Those of unseated keys are left out when it is handed in | `the_signature_of_a_replaced_key_spoils_no_invitation` |
| A corrected petition was dropped, though `submit` said that it would take effect | The pool kept the first, and the witness answered `Done` | The second is refused while the first waits | `a_second_change_to_a_newsroom_or_a_seat_is_refused_while_the_first_waits`, `submit_refuses_a_corrected_petition_while_the_first_waits` |
| A replica could never move back | The admission was the older one again, which is a replay | It moves back under a new key. A serial would have needed a new statement | The guide's test |
| Before the network's start, new invitations had expired and right clocks were called slow | Earlier times all count as round 0 | An invitation's days run from the start, and the status says that it is waiting | `an_invitation_that_is_written_before_the_start_lasts_its_days_from_then`, `no_clock_is_blamed_before_the_start_that_the_genesis_names` |

A petition of an earlier release that nobody has endorsed has no signature to check.
