# A follow-up went to another newsroom

**Found by** a model tester of mail.

**How it showed.** With a new coalition's genesis copied in, `reply` wrote to whichever newsroom now had the old one's number.

**Cause.** A conversation keeps only that number, and a vault opened under any genesis.

**Fix.** The vault names its network. For an older vault the conversations' work stands in: a nonce is the first that solves a puzzle which names the network.

**Test.** `a_vault_opens_only_under_the_genesis_that_it_was_made_with`.

**Left.** An older vault's check is only as strong as the work: at the usual 22 bits, one conversation in about a thousand passes under a wrong genesis.
