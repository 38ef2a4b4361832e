# Exceptions that were written into the promises

A model reviewer of the history listed the limits that were added to the documents after failing runs. Each is a bug until it is mended, or shown to have no mend.
These are the ones about blame. Those about [overload](surge-of-calls-cuts-links.md) and about anonymity have their own entries.

## Mended

| The exception | Now |
| --- | --- |
| A stuttering entry has two honest relays rested as a pair | [No hop forgives a round](closed-rounds-rested-an-honest-pair.md) that a later one counts |
| An entry silences most of its phones for ever | [It rests](a-skimming-entry-kept-its-place.md) |
| A phone behind silent doors asks for its verdict only in round 20 | It asks [witnesses](verdicts-late-behind-failed-doors.md) by round 9, and then [the entry](verdicts-late-behind-failed-witnesses.md) |
| A verdict is late behind a line that keeps being cut | [Lost answers are sent again](answers-let-go-before-the-reminder.md) |
| A hop that dribbles out its receipts puts a verdict off to the sixteenth round | [The entry asks past it](a-dribbler-put-off-the-verdict.md). Part of this remains |
| A dropper gains ⅞ of a round while its neighbour's door turns phones away | It gains that only while the neighbour is really [hindered](../a-hindered-relay.md) |
| A tip may be shown twice if its desk is lost within a round trip | It is [marked first](tip-shown-before-its-mark.md) |
| A witness or a relay that restarts forgets its loops | [Neither](restarted-witness-forgot-its-loops.md) [does](restarted-relay-never-looked-for-its-loops.md) |

## No mend is possible

In each of these, an honest relay can be in a run that looks the same to everyone else. "No honest relay is ever expelled" comes first.

| The exception | The run that looks the same | Expected to fail |
| --- | --- | --- |
| The wait for a receipt is longer while the sender is hindered, or bridging | The next hop has signed, and its receipt is in the sender's own full line | `ignoring_a_batch_costs_the_link_in_one_round_though_its_sender_is_hindered` |
| A relay that drops a whole batch in silence is suspended, or has three free lapses, and is not expelled | It crashed. For the same reason, floods can use up an honest relay's lapses | `a_relay_that_signs_for_a_batch_and_drops_all_of_it_is_expelled` |
| An honest relay rests with a hostile neighbour | The two have swapped parts. [Escorts](../escorts.md) were tried, to tell them apart | `an_obstructor_takes_no_honest_neighbour_out_with_it` |
| An entry keeps its place while it loses under a third of its packets, shows a token and leaves the packet out, or fills its batches itself | A third of its doors are hostile and lose those packets, or it has a crowd of real phones. It has signed nothing for them | `an_entry_that_keeps_a_tenth_of_its_answers_loses_its_place` |
| A garbler in a batch that doesn't return, an exit that alters a phone's packet in a large failed slice, and an entry whose lists nobody else has, may all go free | [Each](cheats-that-leave-no-proof.md) has one. A phone in a large batch could find its own loss, but the search and the complaint would single it out | `a_garbler_is_expelled_though_…` |
| A verdict that only witnesses can give takes about 20 rounds | The relays are paused, and will still deliver | `a_verdict_comes_in_ten_rounds_though_the_entry_…` |
