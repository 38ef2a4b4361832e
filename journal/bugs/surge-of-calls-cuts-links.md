# A surge of calls gets sound links named and cut

- **Found by** a model tester, in the simulator.
- **How it showed.** With no fault and no enemy, a spike of five times what the lines carry named and cut four links.
- **Cause.** The calls alone fill each line, whatever a door says to them. In one trace a batch had not crossed after three rounds, and a reminder took most of a round.
- **Not fixed.** A longer wait would put a hop's notice after that of the hop before, which names the wrong link. Links need a share of the line that callers can't take, and the handshakes are the kernel's. Nothing was built.
- **Test.** `a_spike_of_calls_that_fill_the_lines_by_themselves_names_no_sound_link`, which is expected to fail.
