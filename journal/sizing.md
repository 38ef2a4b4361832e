# Choosing parameters from the readership

**Problem.** The defaults assumed two million phones that never sleep: 60 lanes and 12 rounds a slot, so 720 cohorts. With 100,000 readers who look
for 15 minutes a day, 1,042 phones are awake, and a cohort has 1.4 of them. Nothing told the founders, and nothing showed the real crowd afterwards.

**What `coalition size` does,** in this order:

1. **Lanes.** One for each 2,500 phones that share a round, up to the number of cascades.
2. **Slots.** 12 rounds, or down to 4 if the crowd would be under 300, or longer if it would be over 5,000. 300 allows for quiet hours at a third of the average.
3. **`stored_share`.** The largest that keeps a desk under 17 GB a day, and at least 0.1.
4. **`least_line`.** In steps of 50 Mbit/s, in proportion to a batch at three times the average, noise included.

Those 100,000 readers get one lane, four rounds a slot and a crowd of 260, with a warning. Two million who never sleep get the old defaults and a share of 0.1, which a test pins.

**Options that lost.**

| Option | Why not |
| --- | --- |
| Slots of one or two rounds, for a crowd of up to 1,042 | A failed packet could not be tried again before the next slot, and a desk sends a table every four slots |
| Refusing a readership that is too small | A pilot has few readers and knows it. It gets a warning in capitals, and later a notice on its status page |
| Letting the authorities move `lanes` by the measured crowd | An enemy's phones count too, so it could add lanes and then leave |

The threshold of 100 is a judgement. No measurement shows a cliff there.

**The forecast.** My first guess was 2,400 bytes a slot beside the packet and its answer, and 60 KB a round. The simulator showed that to be far too high.

| Phones on one cascade | First guess, GB a month | Simulated | Crowd foretold | Crowd that the witness reported |
| --- | --- | --- | --- | --- |
| 600 | 859 | 620 | 50 | 52 |
| 12,000 | 3,965 | 2,624 | 1,000 | 989 |

One constant of 950 bytes fits both. The test uses 600 and 4,800 phones, and the second was not fitted: it gave 1,500 GB for a forecast of 1,480. TLS and TCP are left out. The desk's and replicas' figures are arithmetic only.

**The real crowd** comes from the entry's receipts for a witness's own loops, which state the batch's size, less the witnesses' loops. Only cascades that a lane
is using count. Otherwise one lane among 60 cascades would give a median of nobody.
