# A look counted as complete, and had asked nothing

- **Found by** a model tester of the clients.
- **How it showed.** `send` was stopped between its last piece and the answer. The desk replied. `read` then exited 0 with `looked` and no reply, on 12 of 12 phones. A lapsed card gave the same for a tip that had left while locked.
- **Cause.** The look was complete whenever the phone did not know that a tip had arrived. It should have had to know that none had.
- **Fix.** A look needs no packet only if every tip has failed unsent. Otherwise it waits for the tip's end and then reads, or with no card it ends incomplete.
- **Also weighed.** At first it waited only for a tip whose opener was known to be stored. One seed of `lives` then sent a whole tip while the disk failed, and so knew nothing of that after a kill. Another had even sealed it so.
- **Cost.** Two reads of the allowance, for an unlock in the middle of a first tip.
- **Test.** `an_unlock_looks_for_the_reply_to_a_tip_whose_last_answer_never_came`, `no_look_passes_over_a_tip_that_left_while_the_disk_noted_nothing` and `that_look_does_not_count_if_the_newsrooms_card_has_lapsed`.
