# Unfinished fixes

None of these has passed all of `.ci/run`, or been seen by a tester.

| Patch | What it is for |
| --- | --- |
| `rests` | Paused and lossy relays, a strained path, and entries that skim together |
