# Phones that wake, and what doors give them

## The problem

The lab's phones never slept, and `confirmed_share` counts only slots. A real phone runs for under 30 s, and on the real library only 32 of 103 such runs sent a
packet. The report saw none of that. The client's schedule was also about to change, so the lab must know nothing of it.

## The options

| Option | Outcome |
| --- | --- |
| Wake phones of the crowd, and have the lab make their fetches for them | Not built. The crowd shares one clock, directory and ring, so a slot would never wait for its phone's fetches, and the lab would have to copy the client's rules |
| A client of its own for each wake, as shipped | By the sizes in the code, over 1 MB each in outbox and keys, and 93,000 are awake at the peak of `push-fifth` |
| **The same, sharing only bytes and checks** | Chosen. Files are shared until changed, equal keys are decoded once, and a phone with no tip has no outbox file. It took about 2 ms and 290 KB a wake, from two simulations at 1 and 100 wakes a second |

A sleeper needs an older directory, and none can be forged for a network whose first epoch is number 1. So an idle epoch comes before time 0.

A packet may outlast its wake. Those that were already late are traced. At first the trace's verdict was held to round 12, and an outage then failed the run, since
a trace asks dead relays in turn and took up to 27 rounds. No phone had waited for it, so that deadline no longer applies to such a trace.

## What 0.6.0's design gets

This is one simulation at `37510ff7`, which still has doors. It is of **a third of `push-fifth.toml`**, with the same timeline, regions and lines, and the same load
for each cascade. The whole fifth ran out of the 12 GiB that it was given about 100 s into its calm part, where it confirmed 160 packets a second from 400 wakes.

| Changed | To |
| --- | --- |
| Size | 20 relays, of which the provider has 6; 13 newsrooms; no gateways |
| Load | 133 wakes a second, and 1,247 in the spike; 333 hostile clients; one relay in each pause |
| Hostile relays | One each of `ack_then_drop`, `ack_then_delay`, `withhold` and `false_notice`, and one `swallow` in place of the gateway's |

| Of 201,997 wakes | Got | The bound |
| --- | --- | --- |
| `wake_confirmed_share` | 26.8% | |
| `worst_minute` | 24.4% | 99% |
| `outage_minute` | 18.7% | 90% |
| `tips_in_one_wake`; `tips_in_spike` | None; none | 95%; 70% |
| `calm_batch_packets`; `batch_packets.p50` | 58; 509 | 2,000 |
| `bytes_per_wake`: p50; p99 | 11 KB; 96 KB | 60 KB at p50 |
| `relay_tb_month` | 0.89 | 2 |

Even in calm times only about 40% of wakes get a packet confirmed, since a slot comes every 48 s. For 24 s of the outage nothing was confirmed at all. The two bounds
on bytes are met only because so little is sent. All 2,022 tips arrived once their phones stayed awake, and no packet was lost in silence. Five verdicts counted as
late, but the run had the fault with traces that is described above, so that says nothing of the network.

The spike's batches took this many rounds from the close. The run's times for the mailboxes are left out: thinning a long record spoilt them, which is now mended.

| Reached | Half | Last | The limit |
| --- | --- | --- | --- |
| Hop 2 | 0.10 | 0.14 | 0.05 |
| The exit | 0.40 | 0.54 | 0.18 |
| The entry again | 0.79 | 0.97 | 0.33 |

Relays computed for 2.4% of the time, by the simulator's reckoning, and sent 18% of what their lines carry. So the schedule is what fails, and not the hardware.

Three things flatter these figures. A ring has 22 mailboxes' keys and not 49, and in a network's first day only two periods of them. Cards never grow old. And the 43% of
phones that slept for over 16 terms hold no directory, so they ask the witnesses first, which spares the relays' thin lines.
