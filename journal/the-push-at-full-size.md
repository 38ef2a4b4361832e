# The push at full size

## The question

`push-fifth` now carries its surge. What gives first at five times that, where each gateway has 2½ times as many wakes, and each witness and mailbox five times the packets?
A fifth takes 35 machines, so this needs about 100.
