# A long overload in which relays fail names sound links

- **Found by** a model developer, in the simulator: four times what lines of 3 Mbit/s carry, for 150 s, while relays die, restart and cheat.
- **How it showed.** About a tenth of accepted tries had verdicts that named sound links, mostly as `TooLate`.
- **Cause.** When one cascade closes, its phones leave their kept calls and greet two doors a slot. Their handshakes then take half of every line, or all of it, and no shaper can hold them back.
  The other cascades have up to six full rounds on their way by then, and each link needs two or three rounds for a batch. Their entries went on offering all their room.
- **Partly fixed.** An entry offers less while a batch is overdue at any link, where it looked only at the first. A door counts the phones that a closed cascade turned away against its room, as it did those that a full one had.
- **Tests.** `an_entry_offers_less_only_while_a_batch_is_late_at_some_link_…`, `phones_that_a_closed_cascade_turns_away_…`. `a_long_overload_names_no_sound_link_…` is still expected to fail.
- **Cost.** `overload-third` confirms 1,835 a second, against 1,822. But `overload-tenfold` fell from 1,185 to 909, under the 945 that it asks for. That is one run each, with other changes between. We blamed these two rules, and then measured them.
  Without the first it confirms 834, and without the second 961. Another seed confirms 1,028, with or without the second. So the deal moves the figure by more than either rule, and both stay.
  The second did cost the first seed a round: an entry that had closed because it was held up counted its phones twice, and opened with the least room.

| Tried, on three seeds, one run each | Tries wrongly named | Sound links cut |
| --- | --- | --- |
| Nothing | 7,324 | 15 |
| Less room while any link is late | 7,839 | 13 |
| Counting a closed cascade's phones | 8,349 | 15 |
| Both, with a first fix of the gauge that changed no estimate that we looked at | 2,385 | 6 |
| Both, with the shaper told its line's true rate | 3,829 | 7 |
| That, and phones stay at home when a cascade is closed | 5,250 | 6 |
| Both, and messages go in pieces from 32 KiB, not 256 | 1,685 | 4 |
| That, and the gauge believes no trial of under 50 ms | 1,335 | 5 |

One seed's figure varies tenfold from deal to deal, so only the step from one change to both is clear. No combination named nobody on all three.

`siege-fifth` with a 25th of its load and of its lines shows the same kind. Simulated once after the fix, it didn't collapse at the kill, but 16,007 of 568,424 tries named sound links, and 17 were cut.

## What we left out

- **Smaller pieces.** On so thin a line a whole batch or trail is a short message. It overtakes older batches, and is sent again for each reminder. On the 250 Mbit/s that the charter asks by default it takes 8 ms, so
  we didn't change the wire for it.
- **The gauge.** It took these lines for two to seven times as fast as they are. We think that a link which is dialled while the line is full learns too long an empty path. Knowing the true rate cut no fewer links.
- **Phones that stay at home.** A hostile home could then keep a phone from sending for eight slots, by showing a closed placard.

No rule at the entry can save a batch that it has already accepted. That needs room kept for the worst crowd of calls, which would be most of the line, or more than ten rounds for a batch.
