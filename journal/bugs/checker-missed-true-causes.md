# The checker missed true causes

- **Found by** the simulator's seeds 16001842, 9401279 and 16002778, which are the tests.
- **A late slice.** The exit had filed its notice, but the record noted one only as a witness read it, and all were down. It is now noted as the relay sends it.
- **A cut link.** A relay that had lost its key drained, a hostile entry sent a batch all the same, and the refusal cut that relay's link. It really couldn't serve.
  The checker now excuses that, but only behind a hostile entry, so a drain that fails to reach an honest one still shows.
- **Another cut link.** A relay was wiped while every witness was cut off. With only the genesis it admits no other relay, so it was as good as down. Its outage now lasts until one witness is back.
