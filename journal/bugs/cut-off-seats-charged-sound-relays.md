# Seats that were cut off charged sound relays as absent

- **Found by** the simulator, in seeds 13003273 and 13003304.
- **How it showed.** A quorum of seats was cut off from every relay for under three rounds, and a repair charged up to ten sound relays with a lapse.
- **Cause.** Seats that hear no relay make no report. But the last offers run out one after another over a round, and come back likewise. A report made in between had enough relays for a cascade, and lacked the rest.
- **Fix.** A witness says that it sees no relay once all have been silent for a round and a half, before any offer runs out. Its authority then gives them all their time when they are back.
- **Test.** `a_seat_that_is_cut_off_from_every_relay_never_takes_only_some_to_be_live`, and both seeds.
- **Cost.** After such a silence a report may wait up to three rounds.
- **Left.** Seats that lose only most relays can't tell that from those relays' failure.
