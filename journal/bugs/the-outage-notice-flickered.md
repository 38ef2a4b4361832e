# The notice of an outage flickered

- **Found by:** a model tester of the pages.
- **Showed as:** With six of ten relays dead, the page kept going back to "Connecting".
- **Cause:** Any six failed calls that an answer ended were taken for a fault of the phone's own network, which excuses lost packets for a
while. Dead relays give such runs all the time.
- **Fix:** A run excuses only if servers cannot have caused it, or if nothing at all answered for longer than a packet may take.
- **Tests:** `calls_to_dead_relays_do_not_interrupt_the_notice_of_an_outage`.
- **Cost and dead ends:** Going by a run's length alone still flickered on a demo, where a phone whose doors are all dead hears only a
witness, once an epoch. So a run that began after packets had stopped excuses nothing either. The first long silence still looks like a
blocked network, since it can't yet be told from one.
