# The checker had been widened to pass failing seeds

- **Found by** a model reviewer of the checker's history.
- **How it showed.** Verdicts had 24 rounds behind failed doors or a line that was cut twice. Droppers of orphaned loops and garblers behind a dribbler went free. Lost disks were excused for longer, and no seed lent out disks while a replica's disk failed.
- **Fix.** All of that is undone. What then failed had two causes that could be mended: [a lost mix key](lost-mix-key-cut-a-link.md) and [failed doors](verdicts-late-behind-failed-doors.md).
- **Left.** Five seeds were then expected to fail. Four have since been mended, and [one can't be](cheats-that-leave-no-proof.md).
- **By luck.** Seeds 9404721, 9405253 and 9601794 pass since the directory's rules changed, and nothing was mended for them. [Each now has a test](seeds-that-passed-by-luck.md) that needs no luck.
- **Cost.** A sweep now meets these kinds as failures.
