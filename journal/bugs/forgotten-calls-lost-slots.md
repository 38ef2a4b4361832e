# Forgotten calls lost slots on a slow path

**Found by** a model tester of the clients.

**How it showed.** Behind a NAT or proxy that silently forgets idle connections, a phone with a round trip of a fifth of a round sent nothing in up to a third of its slots.

**Cause.** The call kept from the last slot was dead. The phone waited on it for twice the time of a new call, had called early enough for one call only, and then kept the next call too.

**Fix.** Before it first takes a kept call up, a phone calls earlier by its path's time, and waits only as long as leaves time for a new call. If the call fails, it keeps none at that door for the rest of the term. Remembering for longer, or across doors, would let one silence mark a phone. A TCP keepalive would reach no further than the proxy.

**Test.** `a_slow_path_that_forgets_idle_calls_costs_one_call_a_term_and_no_slot`.

**Cost.** One spare call a term on such a path, and a handshake in each slot. Nobody calls over three rounds early, so where a new call takes over 1¼ rounds, that one slot in a term can still be lost.
