# Hostile relays could have a mailbox or a witness drop a slice on its way

- **Found by** a model reviewing [attacks](../attacks.md).
- **How it showed.** In a test, ten peers left long messages unfinished, and an honest peer's far smaller one was dropped.
- **Cause.** Past the bound, the oldest unfinished message went, however small.
- **Fix.** Half the bound is split evenly among the peers that are sending, and none within its share is cut off. With 100 hostile relays and 60 exits that is 400 KB each, by calculation.
- **Test.** `no_flood_of_unfinished_messages_costs_a_peer_one_that_is_within_its_share`.
- **Cost.** Peers that park a little each can hold half the room until they time out. A message over the share can still be pushed out, and is sent again.
