# A starved host cuts more sound links than it did

- **Found by** a model developer who ran `small.toml` on four cores before and after a day's fixes.
- **How it showed.** Optimised debug builds on four virtual cores confirm a fifth of that load. Two runs each, with 40 s to settle and other work on the machine:

  | Code | Confirmed | Tries wrongly named | Sound links cut |
  | --- | --- | --- | --- |
  | `9e51dcd` | 18% and 20% | 257 and 327 | 2 and 3 |
  | `03026b8` | 22% and 25% | 762 and 1,330 | 16 and 17 |
  | `161d808` | 23% and 25% | 1,918 and 2,369 | 43 and 47 |
  | `4a7342b` | 15% and 18% | 1,393 and 3,508 | 20 and 31 |

  Nothing was lost in silence, and nobody was expelled. Most later runs also charged sound relays with lapses.
- **Cause.** Not traced. There are two steps, so more than one change adds to it. In the runs that we read, the first links between relays are named as the second epoch starts. Suspects are the relays' copies of documents, the witnesses' shorter sleeps, the longer waits of a hindered relay, and the sync of each trail.
- **Not fixed.** No change was undone, since none has been shown to be the cause.
- **Test.** `a_relay_that_alone_is_overloaded_…` shows the kind, and is expected to fail. No test starves a real host.
