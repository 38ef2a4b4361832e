# A review of the code against what it relies on

A model that wrote none of the code fuzzed it, and read it against its dependencies' sources.

## Fuzzing

Eight targets ran for 90 seconds each on one core of a busy machine: 39 million inputs, and no finding.

| Target | Inputs, in millions | Edges covered |
| --- | --- | --- |
| `wire` | 4.2 | 4,959 |
| `private` | 7.6 | 2,156 |
| `document` | 4.5 | 3,314 |
| `payload` | 3.7 | 872 |
| `storage` | 5.9 | 392 |
| `scenario` | 0.7 | 4,093 |
| `exhibit` | 5.4 | 1,861 |
| `chain` | 7.0 | 3,850 |

That is a short run. Inputs stop at 64 KiB, so it could not find the faults of size below: reading did. Checksums
keep `storage` from the roles' own records. Nothing fuzzes whole machines, `Chain::take_answers` or `examine`.

## Found and fixed

| Fault | How it was shown | Fix |
| --- | --- | --- |
| After a wipe, the answer to a packet in flight marked the next tip as stored, and it was not sent | A test, which failed first | Open packets stop speaking for the phone's mail. Counting ids on would show that conversations came before |
| Any admitted relay could fill a mailbox's queue with slices of an unknown epoch, and honest exits were refused for two rounds | A test, which failed first | A separate bound for those, and the sender is checked before queueing |
| A list of empty digest lists took six times its size in memory | Reading | Over six lists don't decode |
| A signed return could hold millions of failed mailboxes. A witness would keep it, and a fork with it was too long for the judge | Reading | Over 512 don't decode |
| A witness, or a relay fetching a copy, hashed lists of any length | Reading | `Chain` checks lengths first |
| After a kill between a rename and its folder's sync, the next process acted on a snapshot that was not durable | Reading; no test, as it takes a real power cut | `FileDisk::open` syncs the folder |

## Read, and found sound

- **HPKE.** The key schedule matches the text of RFC 9180, and tests compare both directions with another
  implementation. Refusing the low-order points stands in for the check for an all-zero secret.
- **rustls 0.23.49.** Client authentication is mandatory by default, the handshake's signature is checked against the
  key that `peer_of` names, only Ed25519 keys pass, and resumption is off at both ends.
- **Malachite 0.8.2.** `is_met` is a strict inequality, so the two thresholds come to the quorum and to one more than
  the liars. Its assertions on a proposal's earlier round sit behind its own checks, so a hostile `prevoted` can't
  reach them. It trusts certificates and proposers unchecked, and the tally and `take_ballot` check both.
- **Replacing files.** The store, the desk's pages, the vault and key files all write a draft, sync, rename and sync the folder.

## Left

- A message is still decoded, and some are hashed, before its sender's allowance is looked at. That costs time in
  proportion to bytes that the sender had to send. Relays, witnesses and mailboxes count messages a round, not bytes.
- A hostile relay can still crowd out slices of an epoch that a mailbox has yet to hear of, and a hostile exit can fill the
  other queue while the mailbox is catching up.
- If a sync fails and the process restarts without a reboot, a journal reads the unwritten pages from the cache and
  takes them as durable. Within one process it writes them again.
- `Home::create` doesn't sync the folder above a new home.
