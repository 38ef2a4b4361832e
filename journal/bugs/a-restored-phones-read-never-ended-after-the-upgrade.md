# A restored phone's `read` never ended after the upgrade

- **Found by** a model tester of the clients, on real processes.
- **How it showed.** A conversation with no letter was restored on 0.5.0. After the phone's upgrade, every `read` ran to its timeout, and spent the allowance of looks meanwhile.
- **Cause.** A look waits for the desk to have had the phone's announcement. That wait started over whenever the announcement's addressee differed at all from the present card's. 0.5.0 stored no key in an addressee, so they always differed, yet nothing sealed the announcement again.
- **Fix.** The wait starts over only for a card that has tips go again: a later one, a rival, or another desk's.
- **Cost.** None.
- **Test.** `the_wait_for_a_desk_starts_over_only_if_…`, which failed without the fix.
