# Stopped peers look like a full line

- **Found by** a model tester of [the fix for surges](surge-of-calls-cuts-links.md), in 2 of 12 runs on a busy machine.
- **How it showed.** With one seat, and 30 of 40 relays paused, an entry filed its notice five to seven rounds after the others. Once its verdict was late.
- **Cause.** A missing echo counts until other peers' echoes push it out of the last seven. With under four live peers, none does.
- **Not fixed.** A missing echo should go stale once later ones have come promptly.
- **Test.** `peers_that_have_stopped_show_no_full_line_though_only_three_others_echo`, expected to fail.
