# A very slow path that forgets idle calls loses a slot in each term

- **Found by** the developer who mended the same for less slow paths, by reasoning.
- **How it shows.** Where a new call takes about two rounds or more and the path silently drops idle connections, the first reuse of a kept call in each term loses its slot. The payload goes in a later one.
- **Cause.** The phone gives the kept call a whole path's time before it calls another door. It calls three rounds early at most, so that leaves no time for the second call.
- **Tried, and not kept.** Without that least wait (`.max(path)` in `allow_for_door`) there would be time, though we ran that only on a path that turned out to need no fix. And `a_phone_on_a_slow_path_calls_early_enough_to_make_its_round` then loses a slot, by changed luck:
  the simulator delivers all that passes between two nodes in order, so one slot's upload waited behind the next slot's slow hello on another call. Order each call by itself first, or keep the wait wherever it leaves 1¼ paths.
- **Test.** `a_very_slow_path_that_forgets_idle_calls_costs_no_slot_either`, which is expected to fail.
