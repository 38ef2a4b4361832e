# Sending phones deltas

## The problem

Every awake phone fetched the whole directory, 35 KB for 300 relays, after every document and on a connection of its own. Under siege a term is 50
rounds with several repairs, and a phone has a slot every 4. With three repairs that is 11,000 bytes a packet, all sent by entries, where a relay's whole
budget is 5,000. The lab had hidden part of it: its crowd shared one directory, so it never greeted a door of the old epoch.

## Options

Sizes are for 300 relays and nine seats, worked out from the encoding. A term has 12.5 slots, and a packet's fetches spread over five doors.

| Option | A draw | A repair | Bytes a packet at a relay | Extra connections a document |
| --- | --- | --- | --- | --- |
| Whole directory, from the entry | 35 KB | 35 KB | 11,200 at an entry | 1, or 2 with a stale hello |
| Delta, with a new key for each epoch | 11 KB | 11 KB | 710 | 1 |
| Delta and a key for each term, with `WrongEpoch` | 11 KB | 0.7 to 1.7 KB | 240 | 1, and two round trips before the upload |
| The same, pushed in the last slot of an epoch. Chosen | 11 KB | 0.7 to 1.7 KB | 240 | 0 |
| Only the slot's own cascade, with a Merkle path | under 1 KB a try | the same | about 200 | 0 |

The last would change the signed digest, which released archives hold, and a phone could no longer retry or fetch without being told where to go.
A delta over bytes would know nothing of the format, but costs about 44 bytes a relay in a draw against 35.

We first meant to have a phone say which epoch it holds. The door needs no such field: exactly one of a phone's slots is its last in an epoch, and the door can
work out which. Every phone of a cohort is then sent the same bytes. A door that withholds them costs the phone one hello.

## One key for a term

A repair used to bring 300 new keys. Now a relay offers its listed key until no repair can come. That needs no change to the rules that build a document, so the audit is
untouched, and a relay that has lost its key still mends that with the next repair. A packet is bound to its batch, so it can't be replayed in another epoch under the same key.

A repair that is agreed too late becomes a draw, and may carry the old keys. A relay then replaces its key in the next document, whatever kind that is. So a seized
relay opens the packets of one term, or rarely two, and an enemy who times its damage can't stretch that.
