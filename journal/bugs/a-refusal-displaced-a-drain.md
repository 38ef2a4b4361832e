# A refusal displaced a drain, and a cascade stayed closed

- **Found by** a model tester of the path, on real processes.
- **How it showed.** A relay with a batch out came back without its mix key. Its cascade stayed closed until the draw, beside three spares.
- **Cause.** It signed a refusal for the batch, and a drain for the rest of the epoch. A seat kept one lapse for each relay, the earliest. A first restart's refusal asks for no repair, and the drain excused every missing batch, so no dispute did either.
- **Fix.** A seat keeps any other lapse before a restart's refusal. One for a round over three ahead still comes last, so that a relay can't put its charge off with it.
- **Test.** `a_cascade_is_repaired_though_the_relay_that_lost_its_key_had_a_batch_out`, at each hop.
- **Cost.** A plain restart also signs a drain, for one round. It now brings a repair whether or not a batch was out. That repair keeps the same five relays.
