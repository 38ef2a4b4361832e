# A lost reply was not posted again if its thread had grown a second part

**Found by** a model developer, while mending replies that were posted many times. It was shown on simulated time.

**Cause.** The parts of a long thread share their niches. The first part to be mended took the lost niches off the list, so the others found nothing lost.

**Fix.** Mending no longer changes that list.

**Test.** `a_lost_reply_goes_again_though_its_thread_has_since_grown_a_second_part`.
