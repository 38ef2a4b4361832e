# An exported genesis bound only phones

**Found by** a model tester of the coalition's tools.

**How it showed.** All four seats took new keys, and copies of their old folders certified another chain. With the exported genesis, `audit` passed that chain. A relay that was rebuilt from the file while the true witnesses were down followed it for good.

**Cause.** Only the phone read the file's directory as a thing that it holds. Everything else used it as a list of addresses to ask. `verify`, authorities and witnesses had the same gap.

**Fix.** A server's shelf starts with that directory, which also throws out a forged one on its disk. `Network::check_against_checkpoint` judges a directory of any epoch for `audit`, `verify` and a seat's search. A seat that is behind the file hears no key that has lost its seat by then, and takes no rival for that epoch.

**Options.** A true old exhibit and one that retired keys made yesterday look alike. Refusing everything older than the file would fail most true ones after a mere renewal, so an older directory still counts if enough present keys signed it to include an honest one. For the rest there is `--old-keys`.

**Cost.** Exhibits and archives from before most seats changed their keys need that option, or an earlier genesis. A seat still reads documents forwards, so a present liar with a quorum of retired keys can feed an empty disk a false start. It then stops short of the file's epoch, and its `data` must be emptied.

**Tests.** `a_chain_passes_an_exported_genesis_only_if_it_leads_there_or_has_its_keys`, `a_server_with_an_exported_genesis_neither_takes_nor_keeps_a_directory_by_retired_keys`, `a_rebuilt_seat_does_not_follow_a_quorum_of_retired_keys`, `an_exhibit_that_rests_on_retired_keys_holds_only_for_one_who_asks_to_trust_them`.
