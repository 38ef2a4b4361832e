# A surge of calls gets sound links named and cut

- **Found by** a model tester, in the simulator.
- **How it showed.** With no fault and no enemy, a spike of five times what the lines carry named and cut four links. `overload-tenfold` cut six.
- **Cause.** A full line loses a link's segments again and again, and the relay blamed its neighbour for that. Three things let it:
  1. It knew a full line by late echoes, and the fullest line lets none through. One relay that lost over half of what it was sent counted no hindered time at all.
  2. A wait left out at most ⅞ of a round, so that the nearest hop would file first.
  3. The line never emptied. A phone kept its silent calls for two rounds after its own, so TCP sent each opening up to four times. In one trace openings were nine tenths of what a relay was offered, in every quarter of the round.
- **Fix.** Missing echoes count, and so does as long again for TCP's backing off. A wait leaves out all hindered time, until the hop before signals that it is about to file, or the ninth round begins. A phone hangs up on a new call that has brought nothing when its round ends, unless it is wary.
- **Tests.** `a_spike_of_calls_that_fill_the_lines_by_themselves_names_no_sound_link`, which was an expected failure; the relay's `hindrance.rs`; `a_phone_hangs_up_on_silent_doors_when_its_round_ends`.
- **Cost.** A dropper behind hops that are all hindered keeps its link until the ninth round. A phone whose path suddenly becomes slower than a round loses two slots before it learns that, not one. There is one new signal.

| The test's scenario, one run each | Confirmed a second in the spike | Notices and refusals |
| --- | --- | --- |
| Before | 60 | 8 verdicts, 5 links cut |
| No limit on hindered time | 147 | 5 |
| That, with missing echoes and backing off | 171 | 6, five of them `TooLate` |
| That, and phones hang up | 406 | None |
| That, and a hindered entry offers a 16th of its room (another seed, against 408) | 127 | None. Not kept |

`overload-tenfold` now names nobody, and confirms 894 a second where it confirmed 148. It asks for 945. If wary phones hang up too it confirms 922, but a phone could then never learn that its path is slow.

## What we got wrong

- We had tried more patience alone, and less traffic alone, and concluded that neither helps. Each needs the other.
- We first meant a hindered hop to ask those before it for time. A hostile one could then have held every batch for nine rounds. A signal that only takes time away gives no enemy anything.

## What remains

About one deal in five still cut a link, until [TCP's waits were bounded](tcp-stayed-silent-after-a-full-line.md).

[A long overload in which relays fail](a-long-overload-names-sound-links.md) still names some.

A relay that alone is overloaded looks, to the hop before it, like one that ignores a batch, and that must cost the link within a round. No rule can keep both promises there.
`a_relay_that_alone_is_overloaded_for_two_rounds_keeps_its_links` is expected to fail. A mailbox that alone is overloaded is given up on likewise, since waiting would let one newsroom or witness hold up every batch.
