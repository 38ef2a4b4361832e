# `finish` refuses a ceremony of 0.1.0

- **Found by** a model tester of the operators' tools.
- **How it shows.** `finish` calls each `.deal` file damaged. That matters to a founder who restores a copy of `keys` from before `finish`.
- **Cause.** 0.2.0 changed the dealings' format, and had unfinished ceremonies deal again. No release since reads the old ones.
- **Still open.** No fix was tried. It would need a second reader for dealings, which must not let a new ceremony do without their proofs. `finish` of 0.1.0 completes the folder, and today's commands read that.
- **Test.** `finish_completes_keys_from_a_ceremony_of_the_first_release` is the expected failure. Its files were made by 0.1.0.
- **Cost.** None, since nothing has changed.
