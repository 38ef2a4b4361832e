# Gateways in place of doors

## The problem

Phones used to call relays, as [doors](doors-and-parts.md). That put three costs on volunteers: a public port under any flood, tens of thousands
of descriptors, and phones' bytes on the line that carries batches. It showed phones' addresses to a third of the relays that may be hostile.
The protocol was our own, so it passed no network that allows only the web, no cache could help, and no browser could speak it.

## The choice

Each seat runs gateways, which speak HTTPS to phones and the ordinary link to entries. Every witness has one inside it, so a small network needs no new server.
A gateway is believed in nothing. The entry's receipt is still the only acceptance, so no proof or rule of blame changed.

It deleted the doors, the relays' public port, the mask, the seal, kept calls, and the phone's guesses about a round's parts.

## Options that lost

None of these was built and measured. Each lost on an argument, which is given.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How does a phone learn its batch? | It fetches the entry's signed placard, and then builds one packet. That is one more round trip, which a cache can answer | An unsigned hint, with a rebuild if it was wrong. A read or a complaint must not be sent twice, so a hostile gateway could burn one in every slot |
| How many packets in a request? | One. HTTP/2 already shares the connection | Several. It needs a second framing for responses |
| Who signs the time? | The instance, under a certificate from its seat's authority | The witness. Every cold phone would then cost the one server that must not fall behind a signature |
| Does that certificate expire? | No. It ends with the authority's key | A short life. Gateways would stop whenever their seat's authority was down, which is when they are needed. The price is in [limits.md](../docs/limits.md) |
| How do commands reach a witness? | Through any gateway of its seat, over the link | A second public protocol for witnesses |
| Who makes a packet's Merkle paths? | The entry, as before | The gateway, from the batch's digests. It would save the entry's line two paths a packet, but each of up to 288 instances would need every list |
| How is an entry's room shared? | As credit to seats, by their callers, with an equal share that no other seat can take | First come, first served. One hostile seat could fill every round |

## What it measured

Relays cost a third less than in 0.6.0, and a middle relay sends a quarter less. But the lab's phone costs over twice as much, and the whole network takes 64% more CPU.
No full-size run of gateways has been made.

This is `lanternwire-lab run scenarios/small.toml --settle-s 25`: 30 relays, nine seats, 4,000 packets a second and rounds of 500 ms. Release builds of 0.6.0 (`52ac8bea`)
and gateways (`9a93c788`) ran in turn, three times each, on an idle AMD EPYC virtual machine with 32 cores. The runs are cut short, so they measure only packets.
Microseconds and bytes are for each packet.

| Run | Confirmed | p99 wait, rounds | Five relays, µs | A middle relay, bytes | Phone, µs | Gateways, µs | The host's CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6.0, first | 100% | 1.27 | 849 | 5,780 | 453 | | 433 |
| 0.6.0, second | 100% | 1.25 | 761 | 5,749 | 386 | | 425 |
| 0.6.0, third | 100% | 1.27 | 829 | 5,751 | 413 | | 445 |
| Gateways, first | 100% | 1.23 | 538 | 4,259 | 941 | 1,358 | 692 |
| Gateways, second | 100% | 1.26 | 593 | 4,275 | 988 | 1,489 | 781 |
| Gateways, third | 100% | 1.23 | 545 | 4,269 | 921 | 1,379 | 709 |

The scenario has no separate instances, so the gateways' figure is the witnesses' whole CPU. 0.6.0 reports no such figure, so compare the last column, which is the whole run.
The longest wait was 1.47 to 1.52 rounds with gateways, and 1.39 to 1.42 without. The machine's CPUs waited 0.6, 5.0 and 2.7 s for their host with gateways, and 0.5 to 0.6 s without.

### Where the time goes

This is the third run with gateways, the median by cost. A slot waited 0.89 rounds at the median and 1.23 at p99, against limits of 0.64 and 0.93.
[The lab's manual](../docs/development/lab.md#where-the-time-goes) explains the columns. The report's reasons why the last batches were last were not kept.

| Rounds from the close until a batch is at | Half | 90% | Last | The limit |
| --- | --- | --- | --- | --- |
| Hop 2 | 0.04 | 0.05 | 0.05 | 0.02 |
| The exit | 0.14 | 0.16 | 0.16 | 0.06 |
| The last mailbox | 0.18 | 0.21 | 0.21 | 0.08 |
| The exit again | 0.20 | 0.23 | 0.23 | 0.08 |
| The entry again | 0.28 | 0.31 | 0.31 | 0.08 |

| Role | Computing, of one core | Queued for a core | On disk | Sending | Waiting |
| --- | --- | --- | --- | --- | --- |
| Relay | 7.3% | 2.8% | 3.0% | 22.5 Mbit/s | 86.9%, for the close or the hop before |
| Mailbox | 2.1% | 2.2% | 3.3% | 6.0 Mbit/s | 92.3%, for slices |
| Witness, with its gateway | 61.3% | 11.4% | 4.8% | 36.3 Mbit/s | 22.5%, for the next round or its loops |
| A process of phones | 36.9% | 2.0% | 0.0% | 7.6 Mbit/s | 61.1%, for slots and answers |

One profile of a witness under light load, in a development build on a busy host, was flat. It had 59% of its samples in the eight HTTPS threads, and nearly half of those
in the kernel, waking and switching threads. [Fewer threads, in turns,](a-cheaper-gateway.md) took three tenths off.

### An earlier benchmark collapsed

The same command ran at `152dcd60`, where the lab put 1,000 slots a second on each process of phones. It now puts 400, so the runs above avoid this fault and don't show it fixed.

| Three runs each | 0.6.0 | Gateways |
| --- | --- | --- |
| Confirmed | 100%, 100%, 100% | 45.2%, 64.3%, 98.6% |
| Five relays, µs | 737, 808, 884 | 1,057, 761, 507 |
| A middle relay, bytes | 5,785, 5,747, 5,735 | |
| Phone, µs | 395, 419, 455 | 2,580, 1,572, 735 |
| The CPUs' wait for their host, s | | 130, 106, 0.3 |

Phones made up to 18,000 new connections a second, for 4,000 slots. Our reading, which was not traced, is this. Each process of phones does its handshakes on one thread.
Once that is behind, tries time out, drop their half-made connections and hedge to more seats, which keeps it behind. More processes avoid it in the lab,
but nothing in the phone damps it, and a gateway that is short of CPU would start the same.
Untried: doubling the phone's estimate of its path after a try that hears nothing, and keeping a half-made connection to its home.

## What a reading of the first version found

A second reader, who was writing the specification from the code, found ten faults before any of it had run. Eight were fixed:

| A hostile seat could | The rule now |
| --- | --- |
| Walk a phone's clock forward, with thousands of statuses in one response | One status counts from before the upload, and one from after |
| Silence a phone for a term, by feigning a path so slow that no second seat fits | A ride begins at another seat, and so does the slot after a failed first try |
| Use up a slot by answering each request just in time | One deadline covers all of a seat's requests |
| Make entries refuse honest phones, by claiming endless callers | A seat keeps its equal share until it is sure not to need it |
| End a sound try with another part's closed placard | Only a placard of that part or an earlier one ends it |

Strangers could also queue trails ahead of the time, and fill the requests to a relay so that verdicts waited: each kind now has its own queue.
And a phone whose stored gateways were all gone never tried the witnesses.

Two stay as limits: the certificate without an end, and the extra uploads behind a proxy that buffers.

## What is weaker than with doors

- With every seat's gateways down, no packet is sent. Relays used to carry on alone.
- A phone that slept while every seat was replaced can't find the network, since it knows no relay's port.
- Nine operators see all phones' addresses between them, where three hundred each saw a few.

## What a second search found

Someone who had written none of it ran a network and tried to break it. The upgrade from 0.6.0, separate instances and bad input all held. These did not:

| Found | How | The rule now |
| --- | --- | --- |
| Plain `GET`s from two addresses rested a sound entry in three rounds. Questions spent the allowance that the seat's packets need | Run | A relay keeps a separate allowance for questions |
| Junk through three seats of nine, with bursts at the rest, rested a sound entry in 44 rounds | Run | *f* + 1 seats out of credit excuse the entry. It was over a third. A hostile entry with two hostile seats now needs junk at one seat to be excused, and not at two |
| If no listed URL worked, no change could be handed in, not even a new list | Run | Commands also ask each witness's own port |
| A seat could send more by adding gateways between two divisions | Reading | It is held to its last share |
| A hostile entry could fill about 5 GB of a gateway's memory | Reading | Credit is at most `max_batch`, and 4 MiB is kept for ended requests of one entry and round |

The simulator's overload test found one more. Rides come before a round's first refusal, and took 1.6% of a full cascade's places where doors gave them 0.04%. They are now refused once the entry has signed `Full`.

## Still open

- **`Full` ends a try.** Two flooded seats and two hostile ones lose four ninths of an entry's loops, and only two seats report it. Letting loops go on after `Full` would stop that, but
  an entry could then starve five seats' phones unseen. Counting a seat as short only once it has spent its credit is the better lead.
- **Seed 410000693,** the one failure in 1,000 fresh seeds, rests two sound entries some rounds after a blackout. A guess: only a gateway can dial its link to an entry, and does so late.
- **An entry that ignores a few packets** is judged only by loops, as before. Gateways could count what it leaves unanswered.
- **The time** is asked of five seats at each start, which is most of a sleepy phone's 45 MB a month.
- **Obstructors are weaker than they were.** A relay's `obstruct`, `strip` and `divert` also acted as doors, and no scenario yet pairs them with hostile gateways.
- **Two of the fixes above have no test:** the excuse with nine seats, and handing in a change past a wrong list.
- **A flood of requests for many batches' trails** has no test. Nor has one caller spending a capped relay's month through gateways.
- `coalition show` doesn't say which of a seat's gateways has failed, and doesn't check their keys. `new-gateway` ignores `--listen` and `--behind` on an existing folder.
