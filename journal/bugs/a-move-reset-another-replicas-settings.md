# Moving one replica reset the others' settings

- **Found by** a model tester of the operator's tools.
- **How it showed.** `coalition newsroom` said that a replica "stays as it is", and put its `node.toml` back to the defaults.
- **Cause.** It wrote the settings of every replica whose key it held.
- **Fix.** It notes beside each folder the address that its settings were made for, and writes them only when that changes.
- **Left out.** Skipping every replica that stays. After a move that was never submitted, one would have kept the wrong port.
- **Test.** `a_coalition_founded_by_the_guide_grows_changes_a_key_carries_a_tip_and_passes_its_audit`.
