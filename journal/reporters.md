# Writing to a reporter, and restricted threads

**The problem.** Every member of a desk read every thread, and a source who trusted one reporter had no way to say so.

## The list

Every phone fetches every card, and a first start with 40 newsrooms took 129.4 KB of its 130. These figures are calculated from the encoding.

| Option | A first start, at worst | Why not |
| --- | --- | --- |
| Fetch a list when its newsroom is chosen | 129.4 KB | The fetch would show who is about to write, and to whom |
| A reading key for each reporter | 1,216 bytes more for each: 49 KB for one at each newsroom | It would keep administrators out. But the desk fetches and sorts tips with nobody signed in, and a forgotten passphrase would lose them |
| 500 bytes of its own | 170 KB, with full hand-over words too | It doubles what a card can add |
| **The 500 bytes that the hand-over words have** | 150 KB, as before | A newsroom that writes in Arabic or Russian has about 230 letters in all |

A card with no list is the same bytes as before, so stored cards keep their signatures and the 129.4 KB stands. That figure has no words on any card.
An entry costs its name, its line and 8 bytes. Three entries of 45 bytes at all 40 newsrooms would add 6.5 KB, and so miss the aim by 5%.

## The tip

| It names | Why not |
| --- | --- |
| A place in the list | The list may change while the tip waits, which would hand it to someone else |
| The name | Its length would follow the name's, and so would the compression of a text that greets the reporter |
| **Eight bytes of the name's digest, outside the compression** | The desk must remember former names. It keeps 64 |

The bytes are part of the body, so the vault, resealing and the inbox carry them with no change. Every message of a conversation has them, or a follow-up to
an erased thread would be shown to everyone. A name that the desk doesn't know goes to the administrators alone.

The page has one list, with each reporter under the newsroom, because a second list that followed the first would need scripts. The newsroom's name comes first in each line:
otherwise one newsroom could list "Ada, of The Other Paper". If the chosen name leaves the card, nothing is chosen, so a tip never falls back to the whole newsroom.

## The restriction

| Option | Why not |
| --- | --- |
| A check in each list, export and command | The store was read in some sixty places, and the next feature would forget one |
| The store hides threads while a member's call runs | Upkeep runs inside those calls. A backup or a new key would skip the hidden threads |
| **One view of the store for each login, and a lint against the store's own methods** | Upkeep must say that it is upkeep |

The test compares all that a member can ask of a desk that has a restricted thread with the same desk once that thread is erased.

The log is for all to read, so it names no restricted thread, and a backup's entry counts none. The daily digest goes to an address and not to a member, so it counts none
either. A tip to a reporter who was away then waited unseen. So after three days the digest and a warning tell everyone that there is one, and nothing else.
Telling only administrators fails if the reporter is the only one, and lifting the restriction would break the promise to the source.
