# Were messages late or lost under heavy load?

**Found by** a model that read our own figures. The heavy runs of 0.5.0 were cut short, and all ended with confirmed messages unshown.

**They were late.** We ran each scenario as written on 8553315a, with no `--settle-s`, on 32 cores that did nothing else.

| Scenario | Confirmed messages | Shown | Twice | Accepted tries | Delivered | Packets confirmed |
| --- | --- | --- | --- | --- | --- | --- |
| `one-cascade` | 3,057 | 3,057 | 0 | 782,485 | All | 97.1% |
| `steady` | 25,429 | 25,429 | 0 | 9,582,846 | All | 89.8% |
| `overload` | 12,095 | 12,095 | 0 | 999,800 | All | 30.2%, or 5,153 a second |

None named a link or rested a relay. `one-cascade` still misses its floor of 99.9%: 2.9% of its slots were never accepted, with doors that may open 20,000 files, which was this machine's hard limit. `steady` starved its host, where one process of phones waited 14 seconds for a core.

**A wrong guess.** In `steady`, the open cascades seemed to swing between 0 and 60, even after the load had ended. But the lab's progress line counted the cascades in which a phone had a packet, and called them open. By the witnesses' own status, up to 25 closed while the host was most starved, and none afterwards.

**Cost.** None.
