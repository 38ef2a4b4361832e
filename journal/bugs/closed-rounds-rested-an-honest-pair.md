# Rounds that an entry left out rested an honest pair

- **Found by** a model tester of the core, with the scenarios `stutter` and `closers`.
- **How it showed.** An entry sent no batch in one round of four, and the honest third and fourth hops rested as a pair. In `closers`, 28% of the relays closed cascades in four ways.
- **Cause.** In `stutter`, the second hop forgave a missing batch for a reason that only it could see, and a later hop counted that round against its own neighbour. We didn't trace `closers` apart: it passed once this was mended.
- **Fix.** An honest entry always sends a batch, empty if need be, and that excuse is gone. So the second hop disputes the entry first. See [obstructing-rests.md](../obstructing-rests.md).
- **Test.** `an_entry_that_skips_rounds_on_thin_lines_rests_and_no_later_hop_does`.
- **Cost.** The second hop rests with the entry.
