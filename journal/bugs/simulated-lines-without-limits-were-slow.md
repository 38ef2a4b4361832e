# Simulated lines without limits were taken for the slowest

- **Found by** a model that simulated `one-cascade.toml`. It confirmed 28.6%, where real processes confirm 97.1%. So did 0.5.0.
- **Cause.** The simulator's own. A relay grants more room than the charter's line has only once its driver has seen a faster one, and only simulated lines with `[limits]` reported a rate. So every round took three batches of about 3,820 packets, of 40,000 offered.
- **Fix.** Without limits, a message of 1 MiB to a neighbour shows its sender that the line has none. That is the least burst that a real driver goes by. Runs with smaller batches keep their deals.
- **Test.** `so_it_does_on_lines_without_limits` confirmed 31% before the fix, and all after it.
- **Left.** In ten simulated seconds of the scenario, the first two rounds still confirm 28.6%, and the next three all. A real driver learns the rate before any load, from its padding. The simulator sends none without limits, and to add it would deal every such run anew. So the simulated scenario still misses its floor.
- **The 2.9% on real processes** are phones that [full doors turn away](../threads-for-a-busy-port.md), with 20,000 open files. `doors_take_every_phone_though_they_have_too_few_open_files` shows that at a fortieth of the size, and is expected to fail. Its twin, with a fortieth of the packaged service's limit, confirms over 99.9%. We could not run the full size with that limit.
- **Cost.** None.
