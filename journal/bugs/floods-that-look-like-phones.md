# Two floods that look like phones

**Found by** a model that tested the budgets for trails and complaints. Both were listed as known issues, and are [limits](../../docs/limits.md#load). [An earlier entry](../traces-and-excerpts.md) has the cures that were built.

## Requests for trails

- **How it shows.** Thousands of addresses ask for trails, and relays turn a phone's trace away until after round 12. The batch's own verdict doesn't wait.
- **Why no fix is possible.** A trace names a batch and nothing else, so that it doesn't tie a packet to an address. Let a mob send that same request from *n* fresh addresses. A server then sees *n* + 1 equal requests, of which its line can answer some fixed *k* by round 12. Whatever its rule, the phone is among them with a chance of *k* in *n* + 1. Shorter trails and larger shares raise *k*, and the mob raises *n*.
- **What would pass the test, and mend nothing.** Its flood asks about one old batch, so a queue for each batch, or the newest first, would pass. The mob would then ask about the batch that its relay has harmed.
- **Tickets.** To serve first whoever shows an accepted packet would expose that packet's sender, and the mob's packets are accepted too. At 2,700 packets a batch, a trail for each comes to over a gigabyte.
- **Test.** `requests_for_trails_from_thousands_of_addresses_hold_up_no_trace` is expected to fail.

## Complaints about old batches

- **How it shows.** A sudden flood about many old batches of one cascade leaves over a round's complaints waiting.
- **Why no fix is possible.** Only a batch's lists tell a false complaint from a true one, and each batch has its own. A mob can name two hours of batches in one round, and their lists can't cross a line in that time. Asking all five relays in turn would move the threshold fivefold, at the cost of their lines. The ways to fetch less each show a relay whose packet it is.
- **What it doesn't delay.** The newest batch has every other turn. With 1,500 packets a batch, a drop that only a phone saw was proved in 9 rounds without the flood, and in 10 with it. So only a complaint that is itself about an old batch, as after a long sleep, waits behind the flood.
- **Tests.** `witnesses_keep_up_with_a_sudden_flood_of_complaints_about_old_batches` is expected to fail. Its twin is `a_complaint_about_a_new_batch_passes_those_that_such_a_flood_has_left_waiting`.
