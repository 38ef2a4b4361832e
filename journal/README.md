# The journal

One file for each design decision: the problem, the options with their numbers, and what failed. Each is true of its own day, so an older one may
describe a mechanism that has since been replaced. [bugs/](bugs) has a file for each bug, and [losing-designs/](losing-designs) the code that lost.

## The packet's path

- [Ten steps, and one timer a link](ten-steps.md)
- [Verdicts as chains of steps](verdicts-as-chains.md)
- [Rides](rides.md)
- [The width](the-width.md)
- [The slots that faults and enemies cost](the-tail.md)
- [A fifth of the siege, on volunteers' lines](the-fifth.md)
- [The siege with steps and rides](the-siege-with-rides.md)
- [Cuts at draws, and pleas that cost a rest](cuts-at-draws.md)
- [Waivers and detours](waivers-and-detours.md)
- [Where Lanternwire departs from Miranda](departures-from-miranda.md)
- [Why nobody honest is expelled: a reader's account](why-nobody-honest-is-expelled.md)
- [What a proof needs, and what escapes one](what-a-proof-needs.md)
- [A second key, and a second return](two-ways-to-frame.md)
- [When a relay blames its neighbour](when-a-relay-blames.md)
- [Blame that asks nobody to diagnose itself](blame-without-diagnosis.md)
- [Whom a witness may report as silent](who-is-reported.md)
- [A relay that can't hear](a-hindered-relay.md)
- [Naming a slow line](naming-a-slow-line.md)
- [A full cascade on thin lines](thin-lines.md)
- [The journey on real processes](the-journey.md)
- [A provider's outage](a-providers-outage.md)
- [Close a cascade on a notice, or carry its link?](close-or-carry.md)
- [How fast a cascade closes on a cheat](how-fast-a-cascade-closes.md)
- [Opening a cascade with a knock](opening-a-cascade.md)
- [One list of failures for a whole batch](one-list-of-failures.md)
- [The relay that deals only with witnesses](escorts.md)
- [What a relay writes, and what it copies](relay-storage-and-copies.md)
- [Disks that fail under a living process](failing-disks.md)
- [Charging relays that obstruct without a lie](charges.md)
- [When a relay disputes](disputes.md)
- [What a relay answers for](lesser-troubles.md)
- [Rests, and repairs that follow damage](rests.md)
- [Obstruction without a lie](obstruction.md)
- [Obstructing rests](obstructing-rests.md)
- [Keeping a witness's duties under any load](a-witness-under-load.md)
- [Traces under a flood, and a complaint's own lists](traces-and-excerpts.md)
- [Keeping floods away from agreement and from real evidence](floods.md)

## Gateways and load

- [Gateways in place of doors](gateways.md)
- [Five doors, and several batches a round](doors-and-parts.md)
- [One call a slot](one-call.md)
- [Keeping the call from slot to slot](kept-calls.md)
- [Four messages a slot, and why not three](four-messages.md)
- [A door over UDP](a-udp-door.md)
- [Keeping calls through repairs and slowness](stable-homes.md)
- [An entry with more phones than connections](crowded-entries.md)
- [True bulletins](true-bulletins.md)
- [Shares under pressure, not caps](fair-ports.md)
- [Staying level when the lines are full](room.md)
- [What happens when the open cascades are too few](overload.md)
- [How much a phone may ask of a network that is slow](retries-under-load.md)
- [Getting 70 MB across a link without blaming anyone](large-batches.md)
- [Sharing a line, and TCP against QUIC](sharing-a-line.md)
- [Long paths that lose packets, and QUIC again](lossy-paths.md)
- [Lines in the lab and the simulator](lines.md)
- [A one-shot seal on the phone's link, against TLS](the-seal.md)
- [When a phone sends, and when it tries again](phones-and-retries.md)
- [A phone's clock](a-phones-clock.md)
- [A cold wake on one connection](a-cold-wake.md)
- [Timestamps: no replay of the past to a phone whose date is slow](timestamps.md)

## Mail

- [An outbox that sends while the phone is locked](the-outbox.md)
- [A tip in one slot](a-tip-in-one-slot.md)
- [Pools and notes](pools-and-notes.md)
- [Replies in tables](tables-and-editions.md)
- [How a phone reads replies from a table](reading-from-a-table.md)
- [The packet format](packet-format.md)
- [Packet size and the hybrid layer, against 2 TB a month](packet-size.md)
- [Replicating a mailbox without showing its tips](mailbox-replication.md)
- [Reading keys](reading-keys.md)
- [One desk at a time](one-desk.md)
- [Ending the known losses](ending-the-losses.md)
- [The recovery charter](the-recovery-charter.md)
- [Showing a tip once, on a desk that can lose its disk](showing-a-tip-once.md)
- [Confirming a tip without showing that it was written](confirming-without-showing.md)
- [Measuring anonymity, and the leaks that it found](measuring-anonymity.md)
- [Attacks, one by one](attacks.md)
- [A vault that doesn't show whether it was used](the-vault.md)

## The coalition

- [Live settings, and ids that never move](live-settings-and-stable-ids.md)
- [Withdrawing an invitation or a relay](withdrawals.md)
- [Closing a newsroom](closing-newsrooms.md)
- [Charters](charters.md)
- [Several seats in one charter](several-seats.md)
- [Spreading a hosting provider](providers.md)
- [Containers, and a drain in 8 s](containers.md)
- [One version of the protocol](one-version.md)
- [Founding at a meeting](founding-meeting.md)
- [Choosing parameters from the readership](sizing.md)
- [Agreeing on reports](agreeing-on-reports.md)
- [Recovering votes after a start](vote-recovery.md)
- [Bringing closed cascades back within an epoch](repairs.md)
- [Fishing for a wholly hostile cascade](fishing.md)
- [Simulating a day of terms](a-day-of-terms.md)
- [Sending phones deltas](directory-deltas.md)
- [Two sets of rules](two-sets-of-rules.md)
- [Telling releases apart](telling-releases-apart.md)
- [Odd keys](odd-keys.md)

## Pages and the desk

- [A phone in a browser](the-browser.md)
- [Keeping a local page from other local programs](local-pages.md)
- [Translating the source's page](translating-the-page.md)
- [Deletions and drafts at the desk](deletions-and-drafts.md)
- [The desk's store](desk-store.md)
- [One way to commit at the desk](one-commit-for-the-desk.md)
- [Search for words as people paste them](desk-search.md)
- [A desk for a team](desk-team.md)
- [Writing to a reporter, and restricted threads](reporters.md)
- [The desk over HTTPS](desk-over-https.md)
- [A list that holds still](a-list-that-holds-still.md)
- [A library that a phone can run](the-phone-library.md)
- [Pictures](pictures.md)

## Speed

- [Where the time goes](where-the-time-goes.md)
- [The baseline](baseline.md)
- [What a line of 250 Mbit/s and 80 ms allows](roofline.md)
- [What a packet costs the whole network](cost-of-a-packet.md)
- [Hashing side by side](hashing-side-by-side.md)
- [Where a packet's cost goes, and why it has not halved](where-a-packets-cost-goes.md)
- [BLAKE3 for packets, answers and trees](blake3.md)
- [The floor of a packet's cost](the-floor.md)
- [Threads for a busy port](threads-for-a-busy-port.md)
- [A relay's memory](a-relays-memory.md)
- [A thousand relays](a-thousand-relays.md)
- [Costs that grew with the square, and limits that were silent](what-grew-with-the-square.md)
- [Batched X25519, and the rest of a hop](batched-x25519.md)
- [HTTPS in the driver](https-driver.md)
- [A cheaper gateway, and one that sheds handshakes](a-cheaper-gateway.md)
- [Cheaper phones in the lab](cheaper-phones.md)
- [What five relays cost without phones](five-relays-at-0.7.0.md)
- [One thread, one loop, and five system calls a packet](driver.md)
- [Where a trip's time goes](the-trip.md)
- [The siege with doors](the-siege.md)

## Testing

- [One interface for every role, with a synchronous disk](machines-without-io.md)
- [Jobs: taking mixing and syncs off a relay's thread](jobs.md)
- [What the lab records, and what it takes on trust](lab-record.md)
- [Running the lab on many machines without a channel for commands](lab-across-machines.md)
- [Phones that wake, and what doors give them](wakes-in-the-lab.md)
- [A slot at each wake](a-slot-at-each-wake.md)
- [The fifths on real processes](the-fifths-on-real-processes.md)
- [What a surge of wakes ran into](a-surge-of-wakes.md)
- [The push at full size](the-push-at-full-size.md)
- [Gateways that put phones off](putting-phones-off.md)
- [Counting what phones get, and what they cost](counting-honestly.md)
- [A stricter checker, and what it found](a-stricter-checker.md)
- [Bugs that the simulator found](simulator-bugs.md)
- [Faults of whole sites in the simulator](sites-in-the-simulator.md)
- [What the fixes of 0.6.0 cost a packet](cost-of-0.6.0.md)
- [Where the promises stop short of the brief](short-of-the-brief.md)
- [A second implementation](second-implementation.md)
- [The audit](audit.md)
- [A review of the code against what it relies on](review.md)
- [The last check of 0.5.0](checking-0.5.0.md)
- [Making CI quick](quick-ci.md)
- [The roles' tests, from doors to gateways](gateways-tests.md)
