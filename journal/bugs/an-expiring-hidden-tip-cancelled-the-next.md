# An expiring hidden tip cancelled the next, and a reply was lost

- **Found by** a model tester of the operator's tools, once, after several take-overs and a restore. Another cut it down to seven steps.
- **How it showed.** After a take-over, a phone sent the new desk its empty tip and got no letter before it was closed. Forty days later that desk replied, and a third took over. `source read` exited 0 without the reply, for good.
- **Cause.** At the unlock the phone saw the take-over, and noted that it must send an empty tip. It then saw that the earlier one had expired, which needs no new one, and wrote that answer over the note. So the third desk never got the thread's key, without which it can't pass on the second's letters.
- **Fix.** Every reason only raises the flag, and only sending lowers it.
- **The same elsewhere.** No other place assigns it. We ran 102 drawn sequences of take-overs, rotations, restores, looks, tips and sleeps on the simulated network. Of the first 72, one lost a reply so before the fix. None did after it.
- **Wrong guesses.** Five other sequences seemed to lose replies. In those our harness had restarted a desk without its keys, or had it reply in a thread that it didn't know.
- **Test.** `a_take_over_is_heeded_though_the_hidden_tip_for_the_last_one_expires_…`, which fails without the fix.
- **Cost.** None.
