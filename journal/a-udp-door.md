# A door over UDP

## The problem

After [four messages a slot](four-messages.md), a door's TCP writes are still a fifth of what five relays spend on a packet. Each waiting phone also holds a descriptor. A benchmark of bare datagrams had promised 16 µs less a packet,
but it had no loss, no resending and no check of addresses.

## What we built

Many byte streams on one socket, under the same masked and sealed frames as TCP. It is [a patch](losing-designs/udp-door.patch) of about 440 lines.

- A door keeps nothing for a caller until a cookie has come back from its address. Fair shares go by address, so that can't wait until after the request.
- Either end sends again after 400 ms, doubling, and gives up after six sendings. The window is ten datagrams.
- In the first version everything was acknowledged, and a slot took 12 datagrams. In the second the token acknowledges the upload, and a lost token is mended when the upload comes again.

## Figures

The method is that of [four-messages.md](four-messages.md#method). Each cell is TCP, and then UDP at the same moment. Datagrams were dropped at random in both directions, and TCP lost nothing.
A crowd's phones shared one socket, which flatters UDP, since on loopback a door's write includes the receiving.

| | Five relays, µs | A phone, µs | Confirmed over UDP |
| --- | --- | --- | --- |
| First version, kept calls | 198, 219 | 146, 160 | 100% |
| Second version, kept calls | 196, 200 | 144, 155 | 100% |
| The same, losing 2% | 182, 194 | 135, 154 | 99.997% |
| Every call new (90,000 phones, all slots counted), losing 2% | 224, 241 | 202, 209 | 99.98% |

In the first version's profile a door's writes fell from 19% to 11%. Its acknowledgements added 3%, and reading datagrams and finding their sessions 8%, which TCP does in the kernel.

## Why it lost

It was dearer in every pair, by 2% to 11% for relays. We did not send or read several datagrams in one system call, which might bring it level. It is also worse in other ways:

- A door that is killed resets its TCP connections, and their phones collect elsewhere within a quarter of a round. Over UDP they hear nothing.
- A path that forgets an idle flow, or blocks UDP, needs detection and a way back to TCP, which Tor needs anyway. Phones would then differ in a new way.
- A step's datagrams wait in one buffer. With five runs sharing four cores, 13% of all datagrams overflowed buffers of 4 MiB in the first version. It lost 2 to 3% of slots, but TCP lost up to 5% there.
- The patch's headers are masked but not authenticated, and it has no congestion control, no model in the simulator and no second implementation.

It does end the limit of descriptors. But that limit was our test host's 20,000. One cascade at 30,000 packets a second needs about 24,000 open calls at each door, and the packaged service allows more than that. We did not run either door at that rate.
