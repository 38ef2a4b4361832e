# A stand-in's mark silenced the keys that replaced it

**Found by** a model tester of the operator's tools, who copied the new authority over the stand-in's folder, as the guide installs one. The seat never voted, and nothing named it.

**Cause.** The mark was an empty file that named no key. The command also wrote into any folder, a live authority's too.

**Fix.** The file's name holds the key, and the command takes only a new or empty folder.

**Tests.** `a_stand_ins_mark_that_is_left_in_the_folder_does_not_silence_the_new_keys`, and the guide's test on real processes.
