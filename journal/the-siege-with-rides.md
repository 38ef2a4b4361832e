# The siege with steps and rides

## The questions for separate machines

One machine of 32 cores is full at about 25,000 packets a second: `steady` confirmed 49% to 69% there, with every core busy. The siege has 120,000.
The simulator has unlimited cores, and its lines are a model. So two things can only be asked of many machines:

1. At full size, which slots are slow, and does anything give that the simulator doesn't count, such as a witness's thread or a relay's memory?
2. Is the trip as short over the kernel's TCP, on lines of 250 Mbit/s and 80 ms, as it is in the model?

Each takes the layout on which 0.4.0 was measured, so that the figures compare.
