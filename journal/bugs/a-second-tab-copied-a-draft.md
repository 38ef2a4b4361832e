# A second tab copied a source's draft

- **Found by:** a model tester of the pages.
- **Showed as:** The copy took the vault's room, and brought back a text that had been sent or deleted, so that one tip arrived under two
pseudonyms. A tab from before a wipe put its text into the new vault.
- **Cause:** Every button saved its text as a new draft, changed or not, and any unknown ticket was accepted from someone signed in.
- **Fix:** An editor has a mark of its text, and saves only a change. Sending or deleting spends every editor of that draft. A form names
its vault.
- **Tests:** `test_source_tabs.py`.
- **Cost and dead ends:** A plain digest in memory would confirm a guess at a tip after a lock, so only the screen has its salt.
