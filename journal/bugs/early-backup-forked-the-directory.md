# Seats that were put back to before the relays joined forked the directory

**Found by** a model tester of the fix for restored seats. They waited for relays, and a new volunteer had them certify epoch 2 again, though every relay held the later documents.

**Cause.** The seats admitted none of those relays, so no link could tell them. And an authority looked in public only if its last directory had cascades.

**Fix.** A server that is out of touch, and is shown an older directory at a public port, announces its own there. The witness then admits the relays, and gets their copies.
An authority that sees too few relays always looks in public, and agrees on nothing once it finds a later directory.

**Test.** `seats_that_are_put_back_to_before_any_cascade_learn_of_the_later_directory_in_public`.

**What is left.** Seats that have all forgotten an epoch can't know of it until somebody tells them, which takes a few rounds. See `restored-seats-agreed-before-they-heard.md`.
