# An old backup could not find its mailbox

**Found by** a model tester of the operators' tools.

**How it showed.** Once all witnesses and two replicas had moved, a restored desk blamed its connection, and took no newer genesis.

**Cause.** The directory that a desk starts from is sealed in its settings. A suspicion from reading was right too: the desk kept a directory only if newer keys had signed it, and the one in which a seat moves is signed with the old ones.

**Fix.** A desk follows a `genesis.bin` in its folder, as a server does, and `restore --genesis` puts one there. Its warning says so. It keeps any later directory whose seats differ.

**Rejected.** Asking the one replica that still answers: that needs a new message, and fails once all three have moved.

**Cost.** None.

**Test.** `a_backup_is_restored_with_a_newer_genesis_and_calls_the_replicas_that_it_lists`, `a_desk_that_sees_only_the_directory_in_which_a_witness_moves_remembers_where_to`.
