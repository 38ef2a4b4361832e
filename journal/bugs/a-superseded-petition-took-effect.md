# A mistyped petition undid its own correction

**Found by** a model tester of the operator's tools.

**How it showed.** A petition with a wrong address or name was endorsed, a corrected one took effect, and someone then submitted the first. It took effect too, and a replica was listed where nothing ran.

**Cause.** [The check for late petitions](late-petition-undid-later-changes.md) knew only what had once been listed.

**Fix.** A petition's file says how many listings its newsroom had had, and `submit` refuses it if there has been another since.

**Options.** A new field is plainer, but no seat of 0.5.0 could endorse the file. So the number is in how often the root key's own signature is repeated, which every release ignores.

**From version 3 on,** an admission names the listing that it follows, and a replaced root joins `withdrawn`, so the builder itself refuses a late one. A witness takes no admission while that switch waits, since it could void it.

**What is left.** Before the switch, what sponsors sign can't change, so only `submit` sees the number. A lying seat or the `submit` of 0.5.0 can still hand in such a petition, though none that brings back a replaced key.

**Why no server can tell before the switch.** A newsroom that is listed as B may ask for the name A, and 0.5.0 promises that this takes effect. That fresh petition and a late one for A have the same bytes, signatures and all, and meet the same
archive: `before_version_3_a_late_petition_is_the_same_as_a_fresh_one` shows it. So a witness takes both or neither. Only the sponsors know when they signed, and those of 0.5.0 keep no note of it. Nor would a refusal hold: a seat of 0.5.0
reports what its own witness took, and its builder applies any one report. We have seen what leaving such reports out does: [documents stopped](one-report-got-a-change-past-the-judge.md) for an honest change of name.

**Also.** The tester saw `retire` count the signature of a seat that had been removed. It and `withdraw` now open the folder as `endorse` does.

**Tests.** `a_petition_that_is_handed_in_late_brings_back_no_replaced_key_or_address` and `the_last_founder_to_move_finds_the_others_and_its_old_key_signs_nothing`. `a_witness_refuses_a_petition_whose_correction_has_taken_effect` holds on version 3, and `a_corrected_petition_is_refused_before_version_3_too` is expected to fail.
