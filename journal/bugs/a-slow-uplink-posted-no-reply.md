# A desk on a slow uplink never posted a reply

- **Found by** a model tester of the mailbox.
- **How it showed.** At 3.5 Mbit/s the desk sent 292 MiB, where a table needs 51, and the reply stayed queued.
- **Cause.** A note of 1 MiB went to each replica again after a round, while its first copy was still on the line. Pages waited behind those copies. The replica took that for a stall, dropped every page that it had, and began again. The desk's own requests for pools waited there too, and were given up in the same way.
- **Fix.** A link keeps its order, so the answer to a later listing shows that a message has arrived or been lost. Neither a note nor a page goes again before that. A replica keeps a stalled download going, beside one from another server. The desk stretches its waits by what two replicas' listings have lately taken.
- **Test.** The two in `slow_line.rs`.
- **What failed.** I first took these messages for ones that a link carries in pieces, and built on its reports of progress and its dropping of twins. It does neither for private messages, and the new test showed that.
