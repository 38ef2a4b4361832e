# Erased keys could be made again from a server's memory

**Found by** a model tester who read the release's changes.

**How it showed.** A copy of a running server's memory gave back mix keys and mailbox keys that it had erased.

**Cause.** They came from a generator that was seeded once, and could be run again from its start. Servers also left freed memory as it was.

**Fix.** The driver seeds its generators afresh each second. Every server but a relay wipes what it frees, and a snapshot wipes its own bytes.

**Test.** `what_a_machine_has_drawn_cannot_be_drawn_again_from_its_generator`.

**Cost.** Witnesses and replicas now clear each buffer that they free.
