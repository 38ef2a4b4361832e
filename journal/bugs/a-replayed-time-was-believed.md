# A waking phone believed a replayed time

- **Found by** the model that designed [the phone's clock](../a-phones-clock.md).
- **How it showed.** Whoever held all of a waking phone's connections played old answers back, and the phone took their time.
- **Cause.** Nothing in an answer depended on the request.
- **Fix.** From version 3 of the protocol a phone sends each server a nonce, and counts a reading only if that very server has signed it. Unsigned answers still make it fetch directories, or a phone that had slept through a change of keys could never catch up.
- **Also weighed.** Falling back to `Time` for a server that declines would let the enemy decline. Remembering that servers once signed would strand phones on a network that is put back to 0.5.0. Only the charter can say that all of them sign.
- **What failed.** At first the Python client claimed version 3 and went on asking for `Time`, as a model tester of the fix showed. `test_signed_time.py` covers it.
- **Cost.** A signature for each request, and seven checks for a survey. Phones of 0.5.0 stop at the switch, so a coalition must let apps upgrade first.
- **Still open.** A network is covered only after its switch, and a phone once it holds a directory from then. An enemy who also has the keys of three of the surveyed relays can sign any old time. To refuse that, a phone could not start while no witness answers.
- **Test.** `whoever_holds_a_phones_connection_cannot_give_it_an_old_time`. The two expected failures after it show what is left.
