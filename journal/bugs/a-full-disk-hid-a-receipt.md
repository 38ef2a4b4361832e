# A relay whose disk was full for a moment denied a batch that it had signed for

- **Found by** a model tester who checked a record of requests against the promises.
- **How it showed.** Hop 3 had room for a receipt in its ledger, and none for the trail's file. Once it had let the batch go, it told the public for two hours that it knew of no such batch. Witnesses still got the receipt, and no tip was lost.
- **Cause.** Two rules assumed that only a restart loses a trail. A neighbour's copy was fetched only for rounds before the start, and the ledger's own statements were shown only once trails have expired.
- **Fix.** A copy is fetched for any batch that the ledger has a receipt for. The second rule is gone: the relay shows its own receipt and return whenever it has no trail and none is on its way.
- **Tests.** `a_relay_that_had_no_room_for_a_trail_fetches_its_neighbours_copies`, `one_that_still_has_no_room_shows_its_own_receipt_and_return`.
- **Cost.** None. The fetches have the same bounds as after a restart.
