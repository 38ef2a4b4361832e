# Counting what phones get, and what they cost

## The problem

The lab confirmed a slot when any of its tries was answered. Every try after the first upload carried only cover, so those answers
delivered nothing. The crowd also shared work that separate phones would each have sent to the network.

| What hid | How it showed |
| --- | --- |
| Retries that carried cover | A repair's test confirmed 100% by the old count, and 97.5% by the new |
| Connections | Nothing counted them. With a fifth of the doors shut, the old phones made 2.2 a slot, and 5.1 in the worst round |
| One search or exit check for a whole batch | In a batch of 20 whose slice fails, separate phones ask the middle hops 60 times, and the crowd asked 3 times |
| Shared addresses | Across hosts each had one, and in the simulator without lines the whole crowd had one, so doors limited it as a flood |

## A failed slot's wait

A fragment that fails goes again in its phone's next slot, so that is when its wait ends. Phones used to stop with the load, which would
have made every failure in the last slot period a wait that never ends: at 12 rounds a slot and 5% lost, over 1% of a run of 50 rounds.
So a phone that is awake and unanswered at the end takes up to two more slots. One that a spike's end put to sleep takes none, since
that would prolong the spike in proportion to the damage, and its wait counts as never.

## An address for each phone

| Option | Why not |
| --- | --- |
| Give each host a block of addresses | A rented network may drop packets from any address but the host's own |
| Rewrite the caller's name between the driver and the role | The driver's own rule for a full port would still see one caller |
| Tell the driver which addresses hold crowds, and name their callers by address and port | Chosen. It works alike on loopback, behind lines and across hosts |

A phone's second call then looks like another phone's. That matters only to a limit of two or three calls an address, and there is none.

## Sleep

A phone that slept at a random moment would lose an answer in about 1.7% of its slots, whatever the network did, and no target for
confirmations could be read. So sleeps fall between slots. What is left is the survey of a phone that wakes without the time: 0.1 calls
a slot at the defaults, and 0.47 for one slot period when a spike triples the phones that are awake.

A first version took every phone's first slot for a waking, and showed 1.67 calls a slot in a quiet round. Only a missed slot counts now.
