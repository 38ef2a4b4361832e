# A relay without its mix key cut a link that nobody had used

- **Found by** a model tester of the operator's tools, and by the simulator (seeds 12000180 and 12000995).
- **How it showed.** A volunteer drained, moved the relay to a new disk and started it. Its link to the hop before was cut for four draws. In the seeds, wiped relays cut links in every epoch that still listed their old keys.
- **Cause.** It closed its cascade by refusing a batch that nobody had sent, and every refusal cuts its link.
- **Fix.** It signs a drain, which closes the cascade, is a lapse too, and cuts nothing. A batch that does come is still refused.
- **Test.** `a_relay_that_drains_and_comes_back_on_a_new_disk_costs_no_link`, and the seeds.
- **Cost.** Its conduct names a drain where it named a lost key.
- **Not taken.** A rule that such a refusal cuts nothing would let any relay drop a batch and keep its link.
