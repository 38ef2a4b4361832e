# Founding at a meeting

**Problem.** Founding nine seats, two newsrooms and ten relays by the guide took 117 commands and 41 files passed round. Each founder went to its offline
computer four times, and waited for all the others in between.

| Option | Founders' commands | Their files | Why not |
| --- | --- | --- | --- |
| As it was | 37 | 28 | |
| The deals stand as consent, so nobody signs the genesis | 28 | 19 | Still three visits, and a new format for the genesis |
| Also, only a quorum deals | 25 | 16 | The same |
| One online command for each founder, with its root key | 10 | 1 | The root key would be made online |
| **The servers deal and sign, with keys that the root has certified** | 11 | 2 | |

These are counts. Only the last was built.

With shares sealed to each founder, the ceremony needs three rounds: keys, deals, and word that the shares were good. Only the first needs the root. The share ends up on the
authority's server anyway, and trust in a genesis rests on its id, which the founders compare by voice. So a genesis may now be signed by a seat's first
authority key. A thief of all those keys could sign another genesis with the same seats, but it would have another id.

The meeting only stores what the authorities bring and repeats it. It answers on the same masked port as any server, under a password, so a stranger can't take a seat.
Every step is deterministic, so a server or the meeting can restart at any point.

`invite`, `endorse` and `submit` take many at once, and `init --start` goes on to run. A test follows the guide and counts 56 commands. It passes round 15 files: the charter,
the meeting's, the genesis, two petitions and ten invitations. That is not all gain. The offline folder lacks the genesis, so each founder runs one more command,
`finish`, before its root first signs a change. A volunteer who uses the package's service starts it with a second command.

The steps by hand remain, for founders who have no servers yet. Both ways call the same `Ceremony`.
