# A seat that was leaving dropped its last slices

**Found** in a fault record on real processes: two loops got a verdict that named a sound exit and the removed seat's witness.

**Cause.** A directory is published a few rounds before it starts. Exits admitted only the newest directory's mailboxes, and the witness looked for its own id there too.

**Fix.** Servers also admit the `former` seats' witnesses, and a witness goes by the slice's own directory.
`a_seat_that_leaves_answers_every_packet_of_its_last_epoch` lost 16 packets before, and none after.
