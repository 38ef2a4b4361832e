# A chain of charters

## The problem

The genesis fixed the seats' root keys, their number, the parameters and the seed's key. A tenth seat or fewer lanes meant founding again, which strands every vault.
Three expected failures showed the rest: a seat's former owner took it back with `rekey`, shares stolen over the years foretold every draw, and retired keys certified a directory for a new phone.

## Where the chain travels

| Option | Cost |
| --- | --- |
| A directory names its charter's digest, and holders fetch the links that they lack | A request, a store and a waiting state in every holder: follower, search, phone, desk, exhibits, commands and two Python checkers |
| **Every directory carries every link** | About 1.2 KB a charter in a whole directory, by the layout, and nothing in a delta |

The second keeps `Certified::verify` a pure function of the genesis, so no holder's logic changed. A link lists roots and serials and not whole seats, which is what makes it small.
The price is a bound: 256 charters of 31 seats still fit the limit on a directory's size. The first design was not built.

The directory that brings a charter in is agreed by the old seats, so it lists them as `former`, and they certify it. A newcomer need not be running.

## The seed's key

The plan was to run the founding ceremony again, with fresh sealing keys. That takes three passes over the offline computers, and then a new file on every running authority.
We seal the shares to the authorities' online keys and put them in the document. An absent seat finds its share there, and nothing restarts.
A thief who holds a seat's present key gets its share, but that thief already votes for the seat. One who holds only retired keys gets nothing,
unless the petition lists those. `endorse` refuses that for its own seat, but an absent seat can't object.

The plan also said to accept a quorum. **That would have let two liars stop the network for good.** A dealer gives bad shares to the three seats that don't sign. Of the six that do, two lie, and four honest shares
can't make a seed that takes six. No later charter could mend it, since a charter needs a document.

| Option | Why not |
| --- | --- |
| Eight of nine must sign | With three seats dead, none could be replaced |
| Publicly verifiable sharing, by cut and choose | About 20 KB a share by our estimate, so over 1 MB for nine seats |
| The key always takes four shares | Needlessly weak when all are present |
| **A key of *t* shares needs *t* + *f* signatures, and the proposer picks *t* from *q* − *f* to *q*** | |

## Retired keys

A thief's directory looks exactly like the last one of a network that has lost its quorum, and the thief can sign any time. Only two things are out of its reach: what came with the app, and the device's date.
So `genesis.bin` may end in a directory, and charters expire. Shipping a whole directory and not just the link cost no new rule, since the phone simply holds it, and it also brings the present addresses.

We found no way to keep a phone with a date years ahead working as well. It is told to check its date. The 90 days of grace, and the warning 120 days before, leave room for ordinary errors.

A holder prefers a later charter to later keys. The other order fails once most seats have been replaced: few roots are then common to both directories, and two liars among them can put a forgery ahead.
A chain that lacks the held charter is refused however long it is, or former seats could capture everyone.

## Versions

At first a phone that was too old kept its slots and its pace of fetches, and so downloaded directories without end. Now the refusal waits for a valid certificate, which no liar can show early, and then the phone stands down.

The switch needed a small real difference to be tested with. We first thought of binding the seed's message to the last directory. That would turn a thief who can foresee draws into one who can choose among them.
Version 2 shortens deltas, which every phone must read.

## Not done

- `max_batch`, `max_in_flight`, the rooms and the periods of keys and storage stay fixed. They size memory at a start, or date what is stored.
- New keys still join no repair of the epoch that seats them. Nothing in a charter tells new servers from ones that were put back.

## Runs

| Run | Result |
| --- | --- |
| Two liars, splits and restarts around adding, removing or replacing one of nine seats, 300 fresh seeds | One document for each epoch, and the charter came in every time |
| 200 fresh seeds of the whole simulator, which draws no charters | All passed |
| Ten guards taken out together | Ten tests failed, one for each |
| Directories that two outdated phones download in 200 rounds | 400 while one kept its slots, and at most 20 now |
| The year, on real processes with rounds of 1 s | Passed in 193 s |
| The same again | Failed in the outside audit, which didn't count the outgoing key of a `rekey`. That was the checker's fault, and is mended |
| Ten more, four and then six at once on four cores | All passed, in about 220 s and 450 s |
