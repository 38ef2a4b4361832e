# Strained relays took no detour

- **Found by** a model developer. It stood as a limit, on argument alone.
- **How it showed.** If the path between two strained neighbours broke, their link lost its batches, and both rested.
- **Cause.** A strained relay sent no copy by a mate, since its own full line might be why it heard nothing.
- **Fix.** A full line silences every mate. So a strained relay takes the detour while it hears the other three.
- **Test.** `a_broken_path_between_strained_relays_costs_no_batch_and_no_rest`. The tests of overload are unchanged.
- **Cost.** A strained relay also sends copies for a neighbour that has died, within the same bounds as any other.
