# One sender could use up four of a witness's budgets

- **Found by** models who read each of the witness's queues for fair shares and bounds.
- **Trails.** Addresses took turns at the port, but the examiner behind it fetches six times slower, and shed the oldest batch. So one address kept every other from a trail. Each now has four requests in the examiner, and its others wait at the port.
- **Old cases.** One address could spend a cascade's four a round. Four more are kept for addresses that have had none.
- **Pongs** were sent before a server's allowance of pings was looked at. They now come after it.
- **Decoding.** A server's message of up to 108 MiB was decoded before anything was charged. Its length is now charged first. Long messages have an allowance of their own, since a statement that went unread could get an honest relay reported.
- **Tests.** `one_address_that_asks_a_witness_for_many_trails_…`, `one_address_that_asks_a_witness_about_many_old_batches_…`, `a_relay_gets_only_so_many_pongs_in_a_round` and `a_witness_decodes_only_so_much_…`.
- **Cost.** One address has at most four trails fetched at a time. A witness that wakes to several rounds of one relay's trails may drop some, and ask again.
- **Found sound.** Complaints come with no address, so they share by cascade and batch. A case's dossier and errands are bounded by its directory, and recent cases by the batches that 24 rounds can have.
