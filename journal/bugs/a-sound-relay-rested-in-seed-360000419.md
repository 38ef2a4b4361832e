# A sound relay rested in seed 360000419

- **Found by** a sweep of 1,000 fresh seeds. It is open and untraced, and no fix was tried.
- **How it showed.** In epoch 4, a sound relay at hop 1 rested alone. It had disputed hop 2 for three seconds, and had pleaded a restart. It fails in the same way on da3b8576.
- **Test.** `a_sound_relay_that_disputes_and_restarts_does_not_rest_alone`, an expected failure. It depends on the deal: if it passes after an unrelated change, trace the seed on 8e02e493.
