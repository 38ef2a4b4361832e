# Three ways to single out one phone

**Found by** model reviewers of the journal, which admitted each.

## An old time

Whoever holds all of a waking phone's connections can replay an old time. Alone that only stops the phone, as cutting the line would: no honest relay takes a packet of an old round.
It exposes something when the enemy also has relays, and picks a past draw that suits it.

| Option | Why not |
| --- | --- |
| Never go back past the last time that the phone saw | The enemy records while the phone sleeps. It would pass the test and mend nothing |
| Servers sign a nonce | It stops the enemy who has no relays, who was harmless. One with three of the seven surveyed signs for itself |
| Only witnesses' signatures of a nonce count | This would do. But no phone could then start while the witnesses are down or blocked, and one can't tell that from this attack |
| Distrust a time behind the device's date | Phones with a wrong date must start, and the enemy can often set that date too |

**Test.** `whoever_holds_a_phones_connection_cannot_give_it_an_old_time`, expected to fail.

## A false list of failed mailboxes

An entry and an exit can no longer steer a phone's next packet, since every hop's seal must bear the list out. But the entry's word alone still started the check of the exit, whose calls show the phone's address.

Waiting for the seals there would be worse. In a real outage a later hop could damage one answer, and see which phone doesn't call: that traces a packet across honest hops.
Waiting only for the second hop's seal would stop an entry that acts alone, but give that trace to the second hop, across an honest entry.
The call must rest on something that holds for the whole batch.

**Fix.** In a small batch with a failed slice, each answer carries all five returns, and the phone calls only if they agree. They form a chain that ends in the exit's receipt, so the three calls
that asked the middle hops for that receipt are gone too.

**Test.** `a_list_that_only_the_entry_has_signed_makes_no_phone_call_the_cascade`.

## A timed placard

An entry gives its closed placard to one honest witness just before listings end. Two hostile seats complete that listing for one door.

A later deadline for placards that witnesses pass on only moves the moment, since a hostile seat can pass one on. Deadlines that grow with a chain of signatures would do, but take three more steps within the quarter round.
Asking for five bulletins fails in the same way, with three honest witnesses in place of one.

Echoing a listing that *f* + 1 witnesses hold makes all of them agree, but lets the enemy choose when, and so move only the last phone to call. A deadline on echoes is again a last moment.

**It is a limit,** for two reasons. Honest witnesses would have to agree on one bit that a liar gave them, which takes *f* + 1 timely exchanges, and a flood can spoil any of those.
And agreement would protect nobody. The same entry and door, with no seat and no timing, can close the round to everyone else and keep that one phone, which leaves it alone in its batch.
A door by itself can make the phone ride, which also puts its piece in a batch that its cohort is not in. Hops' noise is the defence against all three.

**Test.** `witnesses_list_alike_unless_a_placard_is_timed_within_one_delay_of_the_last_moment` holds the window to one link's delay.
