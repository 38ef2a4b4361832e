# The last check of 0.5.0

A model that wrote none of the code checked it against [the promises](../docs/reference/promises.md).

## Two judges

0.5.0 hashes its lists with [BLAKE3](blake3.md), but signs receipts and returns under 0.4.0's labels. An earlier change of that kind
[expelled five honest relays](bugs/early-upgrade-expels-honest-relays.md), and only an argument said that this one can't.

Networks that 0.4.0 founded each carried a packet three times: before any upgrade, with only their relays upgraded, and wholly upgraded. Upgraded relays do go on mixing under
the old directory. From each trip we made every omission and garbling that its statements allow, with each path under each hashing, and gave those to both releases' `verify`.
None held. Some batches had one packet, since a list of one has the same root under both hashings.

Our first proofs were too gentle. A judge that looked for the wrong hashing's digest would have refused them too, because each layer's secret is bound to the right one. But a sender
chooses that binding, and a relay can't see it. So half of the senders bound theirs to the other release's digests. With those, such a judge convicts an honest relay, and
`nor_does_one_in_a_network_that_is_being_upgraded` fails.
