# When a relay blames its neighbour

No rule may let others make one honest relay file against another. The design gives one round for a receipt, and one
more for each hop further from the stall. Writing adversaries against that rule changed it in these ways.

| Attack or accident | What went wrong | The rule now |
| --- | --- | --- |
| A hostile hop holds several batches and releases them together | They queue on a slow link further on, and the last takes more than a round to cross. With four batches and 0.6 rounds a crossing, two honest relays lost their link | A receipt restarts the wait of every later batch that stands at the same link |
| A hostile hop passes each receipt on at the last moment (`dribble`) | Each one restarts the wait, so an honest hop's notice could come after the round in which witnesses call it silent | Once the batch's time is up, a second timer runs that no news restarts. It is staggered like the first |
| The same, for many rounds | The entry went on closing empty batches until it had too many in flight, and refused its own | It rests while `max_in_flight` batches are out |
| An entry withholds one batch and sends the next | Hop 2 waited only for the round after the newest, so it never filed | It waits for the skipped round |
| A relay gives its two neighbours different receipts | Upstream it only looks slow | A hop that sees the notice shows the filer its own copy, and the two are a fork |
| A hostile entry ignores a proof against a colluder | Only the entry turns phones away, so the harm went on to the end of the epoch | Hop `h` refuses from `h − 1` rounds after the proof, so the first honest hop refuses and no later one has to. The first version allowed two rounds a hop, and a garbling entry then kept its cascade open for 4 rounds |
| A witness asks for a batch that never existed | The obvious answer, a refusal, would let one hostile witness cut any link | A question earns no signature, except about a round from before a restart |
| A neighbour floods forged signatures | Checking them makes the relay late for its honest side | Each server has a share of each round, and 16 bad messages use it up |

These were found by reading the code as an attacker would, and each has a test in `crates/roles/relay/tests/cascade`.
The first one's figures come from taking its fix out again.

A timer also starts at the call after the one that queued the message. A call's clock is read before its work, so
otherwise a relay's own peeling and syncing would be charged to its neighbour.

## Six that drawn seeds found

Each came up once or a few times in thousands of seeds. In each, two honest relays went by different views of the same batches.

| Accident | What went wrong | The rule now |
| --- | --- | --- |
| A directory reaches a cascade long after its start | The entry closed the batch that it had begun, and hop 2 refused it as over 4 rounds past the epoch's end | Each hop counts the end from the newest batch that it holds. Counting from when it heard would let a relay that had slept take batches for hops that had left |
| The first honest hop restarts while colluders ignore a proof | It counted afresh the batches that it takes, and passed on more than the next hop would | It keeps the round of the proof on disk, and counts its own receipts since |
| A hop restarts, and a batch that it has lost then crosses a later link | The receipt restarted the next hop's wait for a later batch, and not its own, so it filed first | It checks such a receipt, takes it as news once, and passes it upstream |
| A relay without its key starts after its epoch has ended | It had the time before it had the next directory, and refused a round that the epoch never had | It volunteers no refusal while witnesses tell of a newer directory |
| A hop restarts, and begins to drain in the same round | The second drain took the place of the first at the entry, which sent a batch for the round of the restart | The entry keeps both |
| A relay drains while a probe is held up before it | A closed round has no parts, so the relay took it to have passed, and refused the probe after its restart | It waits for that round's batch, or until that would be too late |

Seven more seeds were the checker's mistake. It allowed a lost disk the keys of two epochs, but several repairs can be reported before the relay is back.
[A relay that can't hear](a-hindered-relay.md) is a further kind.

## A notice for one phone's eyes

One adversary did escape (`private_notice`, `b2aff1f`). An entry dropped one accepted packet and gave that phone, and
nobody else, its own notice as the batch's verdict. The phone retried and didn't complain, no witness saw the notice,
and the entry could do it for ever at no cost. A phone now shows a witness any notice that its entry gave it, so the
trick costs the link and closes the cascade, as a public notice does.

## What still gets through

- **Slowness within the patience.** A hop can hold every batch's answers for just under its predecessor's patience, which
  is five rounds for hop 2, and lose nothing. Phones try another cascade after 2.75 rounds. Passing returns upstream
  ahead of the answers would shorten this, but a hostile hop could then show one to the entry alone and set it against an
  honest hop 2. It was not built.
- **A drop hidden behind a notice** (`drop_then_notice`). Phones retry a failed batch and don't complain, so a relay that
  drops one packet and then stalls the batch is convicted only if it hit a loop or a phone runs a trace. Like a feigned
  crash, it costs the link and closes the cascade.
- **A drop hidden behind a failed slice.** Phones don't complain about a mailbox that the return lists as failed. An exit
  that drops a packet and gives up on its slice is likewise convicted only by a loop or a trace.
