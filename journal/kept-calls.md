# Keeping the call from slot to slot

## The problem

With [one call a slot](one-call.md), five relays still cost 1.3 to 1.8 times what they do in `ebb0eb2`, and phones and relays each spent 45% of
their time in the kernel. Under overload a refused phone cost its door 1,400 bytes each way, nearly all of it the connection.

## Both sides

The same build, with and without the door's one line that keeps a call. They ran at the same time on one busy Zen 5: `one-cascade` with rounds of 4 s,
terms of 900 rounds and 667 packets a second for 288 s. Phones sleep every 300 s on average.

| | A connection a slot | Kept |
| --- | --- | --- |
| Connections a slot | 1.07 | 0.36 |
| Five relays, µs a packet | 442 | 409 |
| A phone, µs a packet | 454 | 385 |
| Bytes sent a packet, in the middle | 4,465 | 4,274 |
| A relay's memory, MiB | 61 | 67 |
| `overload`, confirmed a second (simulated, the commits before and after) | 4,292 | 5,318 |

We kept it, for the lines more than for the cores. A small benchmark had promised a door a third less. A real door gains less, since a socket
that has lain idle for 48 s is in no cache, and three writes of four remain.

`steady` gains least. Its terms last two slots and a term deals new doors, so only 44% of its slots find a kept call, and none in the first 48 s.

With these and a batched SHA-256 of our own, since taken out because a wrong digest could frame a relay, `steady` on 32 cores without AVX-512 went from 37%, 51% and 59% to 94%, 95% and 98%.

| On the packet's path, counted as in [one-call.md](one-call.md) | Released | One call a slot | Now |
| --- | --- | --- | --- |
| The phone, and the shared caller | 3,115 lines, 54 constants | 2,711 and 42 | 2,880 and 42 |
| The relay, without escorts or disputes | 4,475 and 47 | 4,588 and 46 | 4,763 and 51 |
| Its disputes | | 588 and 12 | 782 and 16 |

## The other changes, each by itself

*A tenth* is `steady` with 30 relays, four seats and 4,000 packets a second, for 100 s. These machines vary by half from one hour to the next, so
only the two figures in one row can be compared.

| Change | Scenario | Five relays, µs | A phone, µs | |
| --- | --- | --- | --- | --- |
| The port's poller inside the node's | A tenth | 269 to 289 | 276 to 350 | Lost. Linux walks every connection each time the inner poller is added |
| A crowd rests for half a step, and keeps to one lane (not run apart) | A tenth | 429 to 445 | 529 to 367 | Kept |
| Only the door is polled after a waking that was the door's | `small` | 7% less, against the mailboxes' | Unchanged | Kept |
| A finished kept call ends with a reset | | Not measured | | Kept, as for any finished call |
| An acceptance waits half a round for its answer | A tenth | 379 to 352 | 313 to 307 | Lost, [as a patch](losing-designs/late-acceptance.patch) |
| A step of 120 ms, not 80 | A tenth | 369 to 347 | 314 to 297 | Lost: late slots would have no time for a second door |
| A step of 31 ms, not 10 | `small` | 5% less, against the mailboxes' | 10% less | Lost, for the same reason |

Late acceptances failed three fault tests, and rightly: a phone whose entry died in that half round had no receipt, and so was owed no verdict.

A process may hold 20,000 descriptors, so kept calls need three times as many processes of phones. Each then woke for every response and built
packets in ones and twos, without the eight-lane arithmetic. That, and not the kept call, is why phones first got dearer.

## The floor

What a door must do for a kept call is two reads and four writes. On loopback a write also runs the phone's receiving, and took 13 to 19 µs. So the
socket calls alone are 65 to 90 µs, against about 50 for all of `ebb0eb2`'s two writes and one connection at an entry. The rest of the gap is
coldness: five doors each wake for a fifth of the phones that one entry woke for. Parity needs fewer messages in a slot, not cheaper ones.

## What we got wrong

- **A sealed call could upload without an invitation,** since every later request on it counted as sealed. A review found that.
- **A home could shut its phone out.** A random door for each slot had quietly mended three things: a wary phone, a path that a door had made seem slow, and a
  replayed `Full`. A slot that gets no place is now followed by one at any door.
- **Straying made load.** At first a phone also strayed after one `Full` in four. Leaving and coming back are two connections, so `overload` went from 11,000
  connections a second to 29,000, confirmed 4,483 and cut six sound links. It now strays after eight in a row.

## Ten times the capacity

`overload-tenfold` is still missed. Nineteen phones in twenty are new in its spike, so they have no call to keep and know no pace. Their first connections and
time surveys alone offer each relay 5 to 6 MB/s on a line of 6.25, while slots fall. Lost openings are sent again, and that takes it to between 15 and 24.

| Design (one run each; all cut 3 to 9 sound links) | Confirmed a second, of 945 |
| --- | --- |
| A connection a slot | 63 |
| Kept calls, at five commits | 183, 373, 287, 544 and 201 |
| That, giving up an unanswered call when its round ends | 637 |
| That, and no second door for a waking phone that has heard nothing | 279 |
| That, and hanging up on the silent door before calling another | 467 |

The spread is as wide as the differences, so none was kept. No patience at the relays helps, since a batch did not cross in seven rounds.
We did not let a `Full` placard make a phone skip its next slot: an entry could then refuse all but one suspect, and leave it alone in an honest cascade.
What is left to try is opening connections all through the round, and not only while slots fall.
