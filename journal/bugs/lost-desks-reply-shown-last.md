# A lost desk's reply was shown after its successor's

**Found by** a model developer, while putting replies in order.

**How it showed.** A desk replied and was lost. Its backup replied too, while the only replica with the first reply was away. The source saw the second reply first.

**Cause.** Order came only from each reply's list of earlier ones, and a restored desk can't name what it has never seen.

**Fix.** A reply carries the round in which it was first posted. That is sealed in the letter, so it lasts when another desk posts the letter again, and the desk still stores no time.
A phone goes by it only between replies that don't name each other, so a wrong time can't upset one desk's own order.

**Rejected.** Having the repost name the replies that it precedes. Only letters that share a niche are posted again, so a lost desk's second reply would still have stood last.

**Cost.** Eight bytes a reply. A vault holds the times of its last 64 replies in each conversation, until they are cleared.

**Tests.** `both_replies_arrive_in_order_when_a_desk_is_restored_while_the_first_is_on_a_replica_that_is_away` and `so_do_two_of_a_lost_desk_and_two_of_its_successor`.
