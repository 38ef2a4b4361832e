# One exit could hold a mailbox's thread, its memory of deliveries and its decoder

**Found by** a model reviewer of the budgets that callers share, by reading. A test showed the first.

| What an exit could do | Cause | Fix | Test |
| --- | --- | --- | --- |
| Stop a replica or a witness for over a second | A slice was opened without a break | A long one is decrypted a turn at a time, with short ones between | `a_slice_that_is_longer_than_a_turn_is_opened_over_several` |
| Push out the deliveries that other exits and witnesses may ask for again | The oldest went first | The exit that has the most loses its oldest | `an_exit_that_fills_the_memory_pushes_out_only_its_own_deliveries` |
| Have a replica decode megabytes of lists and keys | Allowances were looked at after decoding | Bytes are charged first | `a_relay_that_sends_much_to_decode_has_only_its_slices_read_for_that_round` |

Only the decrypting is spread out. A slice's payloads are all answered in its last turn, so its tips and its delivery still share one write.
Long slices go one at a time, since an overloaded mailbox that shared itself among them would finish none. Slices aren't charged: decoding one is a copy, which costs less than its link's cipher.

**Cost.** A long slice is hashed twice, and held twice over while it is opened.
