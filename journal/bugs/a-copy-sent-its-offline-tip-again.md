# A copy of a phone had its offline tip shown twice

- **Found by** the model whose [fix for old dates](a-tip-was-sealed-by-old-knowledge.md) brought it in.
- **How it showed.** A phone was copied while an offline tip was queued. The tip arrived. Half a year later the copy was put back, and the desk showed the tip again.
- **Cause.** A desk remembers a tip for 36 eras, and refuses an older one. The copy took its tip's old era for the work of a wrong date, and gave it the present one. A tip that waited unsealed was likewise dated by its sealing.
- **Fix.** A tip bears the era of its writing, however late it is sealed. No copy can have sent it earlier, so the desk's memory outlasts it. The phone finds that era from the tip's age by the device's date, which its rank already records. A wrong date measures an age as well as a right one.
- **Also weighed.** A phone that slept for half a year and a copy that is put back have the same disk and the same clock. So only a desk that remembered every tip for ever, erased ones too, could take the one and refuse the other. Delivery may be refused, but never doubled.
- **What failed.** At first an announcement, which has no rank, counted as written in 1970. On a simulated network that begins then, it failed and was made afresh without end, as `lives` showed.
- **Cost.** An offline tip that is still unsent after 160 to 165 days shows as Failed. So does one whose device's date had stood still for that long, and was put right between the writing and the next unlock, as a model tester of the fix showed. We kept the fix: such a tip needs that unlock anyway, and its source then sees the failure and still has the text. If the date at the writing was impossible and has since been set, the tip is dated by the present, and a copy of it is not covered.
- **Tests.** `a_copy_that_is_put_back_after_half_a_year_does_not_send_its_offline_tip_again`, and the four after it. The expected failure after those shows the cost.
