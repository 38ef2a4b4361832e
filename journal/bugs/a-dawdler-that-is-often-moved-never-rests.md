# A dawdler that is often moved never rests

- **Found by** a model developer, while [shortening the tail](../the-tail.md).
- **How it showed.** With a draw every 20 rounds, a relay that was slow in every round kept a place for all 100. Its phones ride, which costs each an upload.
- **Cause.** A slow round is one point, a dispute takes 24 or more, and a tally ends when its five change.
- **Still open.** The default term is 900 rounds, so only repairs can move a relay that often.
- **Weighed, and not built.** A tally that outlived its five would seldom meet the same neighbour again. It would also let a hop start ahead of an honest neighbour, which is how [an honest pair](a-restart-before-a-draw-rested-an-honest-pair.md) comes to rest. A lower limit would rest relays whose lines [lose packets](lossy-line-rested-a-neighbour.md) sooner.
- **Test.** `a_dawdler_rests_though_its_cascade_changes_every_20_rounds` is expected to fail.
