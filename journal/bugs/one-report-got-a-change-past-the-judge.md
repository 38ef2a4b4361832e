# One seat's report got a change past the judge

**Found by** a model developer, reading its own fixes for clashing and stale petitions. Tests then showed all five cases.

**How it showed.** One lying seat of four could list a stolen root key again with an old petition, put a rival in the place of a confirmed change, bring in a charter that had expired,
or keep a renewal out for ever by reporting a stuck charter with a lower digest. A witness with one damaged document took a stale petition with no liar at all.

**Cause.** Only `submit` and a witness's public port judged a change. Peers pooled whatever was validly signed, and the builder applies whatever one report holds. The search of the archive took a document that it couldn't fetch for one that showed no change.

**Fix.** `Clerk::vet` judges every change that a server pools, wherever it comes from, and pooled admissions are judged again when the newsrooms change. An authority objects to a report with a change that it hasn't pooled.
Proposers leave such reports out, and voters back no new proposal that has one, by one function. A document that can't be read now fails the search, and is fetched again.

**Options.**

| Option | Why, or why not |
| --- | --- |
| A new version of the protocol, whose builder judges | Phones of 0.5.0 refuse every directory of a later version, and networks are founded on version 1. The fix would be off until a coalition shut its old phones out. And the switch is itself a charter, which the liar could keep out |
| Count a change only if *f* + 1 reports hold it | It changes the builder too |
| Never vote for a report that one objects to | Honest seats differ when rivals reach two witnesses at once, and a seat of 0.5.0 judges nothing. Documents would stop |
| **That for a stale petition in at most *f* reports, and otherwise only in the first views and while the rest are enough** | Chosen. All seats judge staleness by one archive, and it can bring a thief back, so it is worth a wait |

**A bug that the fix made.** A model tester of the fix asked for a newsroom's first name back with the tools of 0.5.0, while one seat of four still ran that. Its witness confirmed the petition, the others called it stale, and with one of them down no document came.
We had taken every such petition for a late one. Among servers, only one that brings back a key is stale now. So a liar can use an endorsed petition to bring back a name or an address, as it can [a mistyped one](a-superseded-petition-took-effect.md).
The test is `one_such_seat_brings_back_an_earlier_name_that_it_has_confirmed_even_with_a_seat_down`.

**What is left.** A seat of 0.5.0 that reports a stuck charter still keeps a later one out if the quorum needs that seat, since its builder and its report are both fixed. Upgrading it ends that.
A liar whose report the quorum needs can still push a rival through, though not a stale petition. It could as well stop all documents then, by silence: one seat of four down and one lying leave two honest signatures, and a certificate needs three.
Leaving its report out always would trade the rival for that stop, also between honest seats that were handed rivals. Three tests are expected to fail:
`documents_go_on_with_one_seat_of_four_down_and_another_lying`, `a_confirmed_change_keeps_its_place_though_the_quorum_needs_a_liars_report` and `so_does_a_confirmed_charter`.

**Cost.** A bad proposal costs a view. If the quorum needs a seat that reports a stale petition, documents wait until the seat that is down returns, and `status` names it.

**Tests.** `vetting.rs` in the authorities' tests pushes each lie by gossip, by a report and by a proposal. Six of its tests fail without the fix, and two hold that documents go on beside seats that disagree.
