# Five lost disks left five delivered packets without a verdict

- **Found by** the simulator, in seed 102001852. It was listed as a possible loss, with its cause untraced.
- **How it showed.** Five accepted packets of one batch got no verdict.
- **Cause.** Nothing was lost. Traced on 0.5.0, the mailboxes had signed for the batch by 80.3 s, and its answers left for the entry at 80.39 s. The entry's disk was wiped at 80.4 s. The other four relays got old disks at 88.4 s, and the first trace came at 91 s. Only those five keep the lists that tie a packet to a mailbox's signature. The phones were told that the batch had arrived, and had no answer, so they sent again.
- **Fix.** None. A sixth copy would only move the limit to six disks, and at 40,000 packets a second the lists come to about 55 GB in two hours. Tracing sooner doesn't help if the disks go together. A phone that asked the mailbox would show whom it writes to.
- **Test.** `packets_have_verdicts_though_all_five_relays_lose_their_disks` is expected to fail, and its twin with four passes. Neither depends on the deal.
- **Cost.** None.
