# Slow relays keep their lanes

- **Found by** a model developer, who simulated [`slow.toml`](../mixes/slow.toml).
- **How it showed.** With 9 of 60 relays slow or obstructing on limited lines, 95.3% of slots were confirmed and the slowest 1% waited 6.1 rounds. The aim is 99% and 3.5.
- **Cause.** No choker rested, and their cascades kept their share of the lanes. We narrowed that down on 15 relays, for 20 rounds. With no cheat, or with chokers at hops 2 and 3, at least 99.99% were confirmed. With one as an entry, three seeds gave 97.5% to 97.7% and a p99 of 7.2 or more. It offers the least room, so its lanes' phones are turned away. The large mix has other faults too, and we have not shown how much is theirs.
- **Still open.** No fix was tried. An honest entry on a slow line offers little room too.
- **Test.** `phones_on_limited_lines_get_by_an_entry_that_chokes` is expected to fail.
