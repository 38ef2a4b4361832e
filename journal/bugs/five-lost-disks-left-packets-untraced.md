# Five lost disks left five delivered packets without a verdict

- **Found by** the simulator, in seed 102001852. It was listed as a possible loss, with its cause untraced.
- **How it showed.** Five accepted packets of one batch got no verdict.
- **Cause.** Nothing was lost. Traced on 0.5.0, the mailboxes had signed for the batch by 80.3 s, and its answers left for the entry at 80.39 s. The entry's disk was wiped at 80.4 s. The other four relays got old disks at 88.4 s, and the first trace came at 91 s. Only those five keep the lists that tie a packet to a mailbox's signature. The phones were told that the batch had arrived, and had no answer, so they sent again.
- **Fix.** None. A sixth copy would only move the limit to six disks, and at 40,000 packets a second the lists come to about 55 GB in two hours. Tracing sooner doesn't help if the disks go together. A phone that asked the mailbox would show whom it writes to.
- **Why no verdict can exist.** Take three runs of one batch: nobody drops the packet, hop 2 does, or hop 4 does, and the dropper puts a packet of its own for the same mailbox in its place. Every signed statement holds only counts and roots, and the counts are the same. A root shows nothing without its list. So once the five disks are gone, whatever named hop 2 in the second run would also name it in the third, where it is honest.
- **Weighed, and not built.** The entry could sign a refusal for a trail that it has lost, which older programs would accept as a verdict. But that names an honest relay for a packet that was delivered, or that another hop dropped. Mailboxes could keep their slices' lists, for witnesses to join up. That proves only the first run, in which the promise already holds.
- **Test.** `packets_have_verdicts_though_all_five_relays_lose_their_disks` is expected to fail, and its twin with four passes. Neither depends on the deal. It first checks that no link is named for want of the lists.
- **Cost.** None.
