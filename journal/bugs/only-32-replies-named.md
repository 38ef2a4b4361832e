# Replies past the 32nd never showed as seen

**Found by** a model tester who tried other projects' bug reports.

**How it showed.** After 70 replies, 38 were still waiting for the source, however often she wrote.

**Cause.** A tip named 32 at most, and always the same ones.

**Fix.** It names up to 1,024.

**Test.** `a_tip_names_each_of_seventy_replies`.

**Cost.** Four bytes a reply in each tip. Naming only the new ones would need a record of which tips arrived.
