# Unfinished fixes

None of these has passed all of `.ci/run`, or been seen by a tester.

| Patch | What it is for |
| --- | --- |
| `moves-and-petitions` | A false `--lost`, moves on stale word, superseded petitions, and founding on version 3 |
| `a-tip-after-any-sleep` | A tip that fails after 160 days. Its longer cards deal seeds anew, and drawn seed 45 then failed as 220001309 does. The limits and the specification still need rewriting for it |
| `rests` | Paused and lossy relays, a strained path, and entries that skim together |
| `verdicts` | Sound links that are named in seeds 220001309 and 220001190 |
| `upgraded-conversations` | A reply whose thread was erased on 0.4.0. It also records a failed attempt to bind backups to a machine |
