# A spent setback kept a relay from disputing

- **Found by** the simulator, in seed 13002727.
- **How it showed.** A relay's disk failed, and a document charged it with a lapse. Ten rounds later its next hop began to keep answers. It disputed nobody, the hop before disputed it, and two honest relays rested as a pair.
- **Cause.** A relay signs no dispute for 32 rounds after a setback, since that would answer for it. But the lapse had spent the setback, so it answered for the other neighbour's dispute no more either. The relay holds no documents, and didn't know.
- **Fix.** Pongs say up to which epoch a relay's setbacks are spent. It disputes at once when enough witnesses to include an honest one say so.
- **Test.** `a_relay_whose_setback_is_spent_disputes_at_once`, and the seed.
- **Cost.** Eight bytes in a pong.
- **Not taken.** Disputing in spite of any setback costs a sound relay part of its allowance whenever that isn't spent.
