# A reply stood above the first tip

- **Found by** a model tester of the clients.
- **How it showed.** One phone sent three messages, and another, restored from its phrase, sent one. The desk read all and replied. On the first phone the reply stood above everything.
- **Cause.** A reply to another phone's tip is placed by this phone's read receipts. They were counted before those in the reply's own letter were taken.
- **Fix.** They are counted after, as for a reply that names no tip.
- **Cost.** None.
- **Test.** `a_reply_to_another_phones_tip_stands_after_the_messages_whose_receipts_come_with_it`.
