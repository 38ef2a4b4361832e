# A newsroom that a typo had renamed could not be renamed back

**Found by** a model tester of the operator's tools. `coalition newsroom` renamed it without a word, and then wrote the same refused petition again and again.

**Cause.** An admission is applied only once, so that nobody can replay it. The command avoided that for a replica that moves back, and not for a name.

**Fix.** It says when it renames, and any return to an earlier admission gives one replica a new key.

**Test.** The guide's test on real processes renames its newsroom and back.

**Cost.** That replica starts empty, and copies the mail from the other two.
