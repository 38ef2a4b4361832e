# Lost replies were posted many times over

**Found by** a model tester of the desk over weeks.

**How it showed.** The replicas lost 16 replies of one thread, which became over 100 letters. The next reply waited hours behind them.

**Cause.** Each letter that closed a gap started a new search for losses, which queued again every reply whose gap was still open.

**Fix.** Mending asks what is still wanting, and remembers nothing: a reply goes again only if it is in no sound niche, not queued and not on its way.

**Test.** `each_lost_reply_takes_one_letter_and_one_more_for_its_gap`: 66 letters for 12 replies before, and at most 26 now.
