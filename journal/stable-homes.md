# Keeping calls through repairs and slowness

## The problem

In the full siege on separate machines, the healthy spike made 33,000 new calls a second for 120,000 slots. Then five repairs came 8 s apart. New calls rose to 260,000 a second,
5% of TCP's segments were sent again, and 67,000 slots a second were confirmed. We found three causes by reading the code. The run can't say how much each gave.

| Cause | Now |
| --- | --- |
| A lane's doors were a stretch of a ring, and a home was a place in that stretch. Dropping one relay shifted the ring, so about half of all phones changed home at each repair | Relays choose their lanes |
| If a second door brought the answer first, the phone hung up on its home. So one slow token cost two connections | The first call is heard out, and kept |
| If a second door invited first, an untried call counted as forgotten by its path, and that phone kept no call for the rest of the term. Slowness thus made connections for good | A late response takes that back |

A guess had made the last more likely, since its first response is a token, which takes longer than an invitation. An untried call now guesses only if there is time for that.
Two smaller wastes went too, unmeasured: a second call that is too late to be invited, and a guess just after a slot that fetched a directory.

## Dealing doors

[homes.py](losing-designs/homes.py) takes 3, 5, 4, 1, 1, 2 and 4 of 300 relays away in turn, as the siege's repairs did, and then 30. The last column is the busiest door's load at the end, against an even share. With only 60 phones a lane, chance inflates it in the rows that draw.

| Doors | Home | Homes moved by a repair | By losing 30 | Load |
| --- | --- | --- | --- | --- |
| A stretch of the ring | By place | 28% to 56% | 79% | 2.0 |
| | By a hash of each door | 10% to 23% | 44% | 3.1 |
| | Remembered while it is the lane's | 3% to 18% | 45% | 3.7 |
| Each relay ranks every lane | By place | 2% to 11% | 38% | 2.0 |
| **Each has 16 choices, and then takes the next lane with room** | **By place** | **3% to 10%** | 38% | 2.0 |
| | Remembered | 1% to 6% | 19% | 3.4 |

Sixteen choices need one hash for each relay, and no state in the phone. We did not let a phone stay wherever it has a kept call: a hostile entry can cost it that call at an honest door, so phones would
gather at hostile ones. A directory that listed the places of dropped relays would move nobody else, but changes the documents' format.

## The gain

We simulated 100 relays, 4,800 phones and 300 slots a second for 180 s, on lines with no limits. Ten relays dropped packets and were expelled, two at a time. Each row is one run.

| | Calls a slot | Calls a second: between repairs, and at the worst |
| --- | --- | --- |
| Before | 0.34 | 24; 282 |
| After | 0.22 | 25; 89 |

That shows only the deal, since nothing there is slow. The other two changes have a test, but no figure.

## What is left

A ride whose first try is still open needs a new call, and the siege had 30,000 rides a second. A slow token still brings a second call and a second upload, until the phone is wary. A new term moves every home within one slot.
