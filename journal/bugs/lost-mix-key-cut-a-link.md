# A relay without its mix key cut a link that nobody had used

- **Found by** a model tester of the operator's tools, and by the simulator (seeds 12000180 and 12000995).
- **How it showed.** A volunteer drained, moved the relay to a new disk and started it. Its link to the hop before was cut for four draws. In the seeds, wiped relays cut links in every epoch that still listed their old keys.
- **Cause.** It closed its cascade by refusing a batch that nobody had sent, and every refusal cuts its link.
- **Fix.** It signs a drain, which closes the cascade, is a lapse too, and cuts nothing. A batch that does come is still refused.
- **Found again** in seed 13004528. A relay that started while witnesses told of a newer directory signed no drain, in case its epoch was over, and never looked again. It now drains once that directory shows that the epoch still runs (`a_relay_that_starts_without_its_key_just_before_its_epoch_ends_is_sent_no_more_batches`).
- **Test.** `a_relay_that_drains_and_comes_back_on_a_new_disk_costs_no_link`, and the seeds.
- **Cost.** Its conduct names a drain where it named a lost key.
- **Not taken.** A rule that such a refusal cuts nothing would let any relay drop a batch and keep its link.
