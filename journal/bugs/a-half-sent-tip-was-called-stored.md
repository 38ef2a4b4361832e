# A tip whose first pieces had expired was called stored

- **Found by** a model tester of the clients, who was checking the [fix for long sleeps](a-copy-sent-its-offline-tip-again.md).
- **How it showed.** Half of a long tip left, and the phone slept for 40 days with the desk closed. After one short unlock it sent the rest and said "stored". The desk never got it.
- **Cause.** That fix renewed an overdue tip's deadline, and let its envelope go on, though the mailbox had dropped the opener. A tip that was written offline and left only while locked had the same hole before it, since its deadline began at the next unlock.
- **Fix.** The vault keeps a time that is no later than the opener's leaving: the sealing, a later sight of the envelope unopened, or else the era of writing. Once that is 30 days old, an envelope that is leaving starts over. Once it is 15 days old, one that has finished isn't called stored, and goes again unless a receipt has come.
- **What failed.** At first both took 30 days. A second tester then had a tip called stored on day 29, and gone a week later. Starting over at 15 would starve a slow phone's long tip.
- **Cost.** A tip that left in time from a locked phone shows as Accepted, not Stored, at an unlock 10 to 35 days later, until its receipt or its second sending. It went again then in any case.
- **Tests.** `a_tip_whose_first_pieces_have_expired_starts_over_…` and `nor_is_it_called_stored_once_…`. Both fail without the fix. The tester's case passes on real programs.
- **Still open.** Without an unlock such a tip never arrives, as `so_does_one_whose_first_pieces_have_expired` shows. The outbox erases each piece once it is stored, so that a seized phone doesn't show how much has left. To start over while locked it would have to keep them, with their dates, for blanks too. The other way is for mailboxes to keep an opener while its pieces go on coming, which needs the link between pieces that they must not have. We tried neither.
