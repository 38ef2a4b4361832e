# Whom a witness may report as silent

Suspension is the one sanction that rests on others' word, so it is where an enemy will try to get an honest relay
removed. The design says to report an end of a link that "doesn't produce a batch that it acknowledged, or answers
nothing". Turning that into rules took several attempts.

## The rule

We first meant to report a receiver that was offered a valid batch and gave no receipt. But a hostile sender can sign
a batch for any round of any old epoch, and an honest relay that has forgotten the epoch can't answer it. So a relay is
reported only for a batch that it signed for itself, which nobody else can forge, or for answering nothing at all. The
price is that a relay which ignores batches but answers questions only loses links.

A witness doesn't trust the notice to say where a batch is. It polls all five relays for signed statements and works
out who holds it. One procedure then serves notices, overdue loops, inquiries and colluders who file no notice at all.

## Ways round it that we found

| Attack or accident | Found by | Change |
| --- | --- | --- |
| An entry that was paused skipped a round, and was reported for a batch that never existed. No signature could void that | `a_relay_that_wakes_from_a_long_pause_clears_itself_at_any_hop` | The second hop's notice is the verdict, and nobody is reported |
| A mailbox answers the exit late. The exit drops the slice, and can't produce it | Simulator seed 17; the test for it counted 130 reports | The exit keeps failed slices |
| Neighbours hide their receipts for a batch whose lists the victim has deleted | Reading, then a test that failed | No reports once lists may be gone, or for a batch that a loop saw return |
| An exit restarts after a failed slice | Reading, then a test that failed | It signs a refusal |
| False complaints fill a relay's queue for one witness with that witness's own requests for trails, so its question goes unanswered | Reading | Any answer about any batch shows that a relay isn't mute |
| A hostile relay hands a witness junk answers to carry. The receiver stops reading that witness, and seems silent | Reading | Witnesses check all that they carry |
| A hostile entry signs many old batches, so that a witness's questions exceed what a relay reads from one server | Reading | Questions about old batches are rationed |
| A deaf receiver makes nine witnesses pull each batch from a slow, honest sender | Reading | Witnesses take turns, and stop when three have carried it. The test counts 3 or 4 pulls |

The last four share a cause: a limit that protects a relay from a witness can make the relay look silent to it. Any
new limit on that link needs the same question asked. The rationing has no test of its own.

## An entry that tells nobody

If an entry signs receipts for phones and sends nothing on, in a cascade whose second hop expects nothing, no server
knows that the batch exists. Having the second hop sign "I never got it" on request would let any client cut honest
links by naming batches that never were. So a phone's inquiry carries the entry's receipt. Everyone in the batch
holds the same one, so it names no packet.
