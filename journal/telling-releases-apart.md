# Telling releases apart

Two releases both called themselves 0.1.0 and wire version 1. Each told the other's users to check their connection, and the
older called an upgraded vault damaged. Every version number was raised by hand, and none was. So there is now one number, taken from the
crate's version, on every call, link and file.

| Where a call could name it | Result |
| --- | --- |
| The codec's version byte | Not built. Exported files and invitations share that byte, and must stay readable |
| The frame's header | Not built. A released server hangs up on it, and the caller learns nothing |
| The first byte of the padding | Released servers ignore it and answer with a zero there, so a new phone names them as older. It adds half a byte to a message on average |

On a link the caller offers every release's protocol name up to its own. A first frame would also tell, but only after both ends had
taken the link as open, so each message would have cost a new handshake.

A file's own version was the obvious place, but the vault's contents changed under encryption while its outer layout didn't. So the release
goes in every file's opening bytes. The price is that no release can be undone in place.

Against the last release's real servers, a new phone, desk and relay each named them as older, and that release's program asked for an upgrade on
a new vault and a new desk. Its own phones can't be told, since they look for no such answer.

The phone's message at first came and went: part of a long response counted as an answer, and only its end names the release.
