# The last check of 0.5.0

A model that wrote none of the code checked it against [the promises](../docs/reference/promises.md).

## Records of faults

Real servers, desks and phones ran in network namespaces of their own, on four shared cores with 1 s rounds. Phones and desks wrote and read through the command line, and the outside audit's
loops went into every cascade. No relay was hostile. We held all that was sent and shown to these promises:

- An accepted packet is delivered in ten rounds, or has a verdict by the twelfth. No sound link is named or cut, no honest relay is expelled, and a relay shows its receipt again.
- Every witness serves the same documents, and their audit passes.
- A confirmed tip, reply or picture is shown once and unaltered, in one thread. No state goes back, and *read* and *seen* are true.
- A tip leaves a phone that stays locked and is killed again and again.

| Code | Faults | Loops | Tips, replies, pictures | Result |
| --- | --- | --- | --- | --- |
| `6b13df58` | 35 on single hosts, and a seat handed on | 968 | 77, 89, 15 | **A loss:** [a picture dropped the text piped in with it](bugs/a-picture-dropped-the-piped-text.md). Our script also never fetched the locked phones' replies |
| `19873edf`, with that mended | 59, of which 6 were old or empty disks and 5 restored desks, and a seat handed on | 2,186 | 161, 132, 20 | Every promise held |
| The same | Kills, pauses and splits of many hosts at once, 100 in all | 1,048 | 88, 116, 10 | Every promise held |
| `2d462e5c` | 56, of which 9 were old or empty disks and 3 restored desks, and a seat handed on | 1,667 | 131, 91, 16 | Every promise held. So did upgrades from all four releases |
| `48193787` | 47, of which 14 were old or empty disks, and a seat handed on | 918 | 84, 83, 8 | Nothing lost or doubled. A wiped entry showed no receipt while its only neighbour was paused, as promise 3 allows |
| `48193787` | 47, of which 14 were old or empty disks, and a seat handed on | 918 | 84, 83, 8 | Nothing lost or doubled. A wiped entry showed no receipt while its only neighbour was paused, as promise 3 allows |

Each of the four earlier releases also founded a network, which `6b13df58` upgraded with tips unfetched, one still leaving, and a short and a long reply waiting. Every text came once,
at the desk and on its phone, and a backup from before the upgrade had every tip. Two of those runs reported a reply out of place. That was our script's mistake: it had answered a thread without reading it.

## Two judges

0.5.0 hashes its lists with [BLAKE3](blake3.md), but signs receipts and returns under 0.4.0's labels. An earlier change of that kind
[expelled five honest relays](bugs/early-upgrade-expels-honest-relays.md), and only an argument said that this one can't.

Networks that 0.4.0 founded each carried a packet three times: before any upgrade, with only their relays upgraded, and wholly upgraded. Upgraded relays do go on mixing under
the old directory. From each trip we made every omission and garbling that its statements allow, with each path under each hashing, and gave those to both releases' `verify`.
None of the 5,260 held. Some batches had one packet, since a list of one has the same root under both hashings.

Our first proofs were too gentle. A judge that looked for the wrong hashing's digest would have refused them too, because each layer's secret is bound to the right one. But a sender
chooses that binding, and a relay can't see it. So half of the senders bound theirs to the other release's digests. With those, such a judge convicts an honest relay, and
`nor_does_one_in_a_network_that_is_being_upgraded` fails.

## The checker, against 0.4.0's

| Change | Finding |
| --- | --- |
| A slice that was late, but made its limit, named nobody wrongly | Too wide: it also passed a mailbox that is slow by itself, and a trace that does name the link. It now needs a spike or a starved host, and a try that nobody traced. `delivered_late` counts them |
| `confirmed_share` counts rides | Nine scenarios' floors had become easier. Each now has the same floor for `first_try_share`. We simulated five: `doors-keep` misses both, with 91.0% and 87.0%, where 0.4.0 had 94.7% |
| An untimely link may be named in an overload | As designed. The overload scenarios and the simulator's tests still forbid it |
| A cut is due at the next draw, and `false_notice` need bring none | As designed |
| A verdict is due by round 12 | Two rounds later behind a sound entry, and twelve sooner behind any other |
| A lone rest is excused by a fault just before the disputed round, or by a host that stood still | Wider, but each is measured outside the product |

## The anonymity experiments

- **Running phones seemed to leak more than their model:** first of 20 in 55.4% of 600 trials, against 46%. The row failed. Its bound allowed for the sources' sampling error, but
  most of the error comes from the few innocent phones that outrank a source. One run gave 37% to 56%, by which of its eight newsrooms the innocent were weighed for. We now weigh them for all eight,
  with the same bound. Four seeds give 46.1%, 46.9%, 45.4% and 44.4%. Our other guess, that a source's looks for replies lengthen its run, was wrong.
- **Three bounds for forced rides on a busy network had been set above their values.** The values are 15.9%, 49.1% and 95.7%, and the aims 17%, 39% and 87%. The last two are now `missed` rows and a known issue.
- The observer's game allows one tip in 40 to miss its window, where it allowed one in 2,000. A tip now has only the slots that draw a newsroom. We left that.
- The bounds on cuts are tighter than they were. The rows for polls and for unpadded replicas went with those mechanisms.

## Fuzzing

Eighteen targets each ran for three minutes on shared cores, which gave them 47 to 180 s of processor time. The vault's and the outbox's are slow, and tried under 8,000 inputs each.
There were two findings, and neither loses data:

- A document's withdrawn keys were read in any order, so it had many encodings. Any but the rising one is now refused.
- A desk believed the stored weight of its unfinished tips, which could overflow. Only its own key seals that file. The weight is no longer stored. The new target `progress` found this.

No target reaches the desk's files for its team, or the inside of its sealed notes.
