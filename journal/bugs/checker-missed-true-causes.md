# The checker missed true causes

- **Found by** the simulator's seeds 16001842, 9401279 and 16002778, which are the tests.
- **A late slice.** The exit had filed its notice, but the record noted one only as a witness read it, and all were down. It is now noted as the relay sends it.
- **A cut link.** A relay that had lost its key drained, a hostile entry sent a batch all the same, and the refusal cut that relay's link. It really couldn't serve.
  The checker now excuses that, but only behind a hostile entry, so a drain that fails to reach an honest one still shows.
- **Another cut link.** A relay was wiped while every witness was cut off. With only the genesis it admits no other relay, so it was as good as down. Its outage now lasts until one witness is back.

## The cap on suspensions

In seed 73000196 a withholder was not suspended. Witnesses had reported it in time, but full disks and drains had left so few relays live that the document's cap released it at once, as it must.
The checker reckoned the cap from the relays that outlive the run, and waived the check if any later document was at that cap. It now takes each document's own live relays, and waives only for a document that holds the charge.

## A dropper behind another

In seed 82001270 an exit ignored a batch that a hostile second hop had already kept, and the checker wanted the exit's link cut for it. It now goes by the first batch that was sent to that relay.
