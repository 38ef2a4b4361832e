# The last seat to move never joined

**Found by** a model tester of the coalition's tools.

**How it showed.** Every seat moved in turn by `rekey`. The last one's new servers stayed in epoch 0, and `coalition show` said that its witness answered.

**Cause.** The new folders get the genesis of the offline `keys`, all of whose addresses had been given up. They refused the peers that called them, whose keys they didn't know.

**Fix.** A witness asks any silent witness that came after the genesis for its directory, and announces the newest if that is older. A new authority's folder names its own witness's public port, in `witness.address`, and it looks there too. `show` says when a witness is behind.

**Options.** Telling the operator to copy an exported genesis leaves a step to forget, and `submit` may run on a machine that doesn't have the folders.

**Limit.** An announcement is a request, so a directory of over 64 KiB can't be announced. The authority's status then advises the exported genesis.

**Test.** `the_last_founder_to_move_finds_the_others_and_its_old_key_signs_nothing`.
