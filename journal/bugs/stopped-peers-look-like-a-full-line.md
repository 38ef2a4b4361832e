# Stopped peers look like a full line

- **Found by** a model tester of [the fix for surges](surge-of-calls-cuts-links.md), in 2 of 12 runs on a busy machine.
- **How it showed.** With one seat, and 30 of 40 relays paused, an entry filed its notice five to seven rounds after the others. Once its verdict was late.
- **Cause.** A missing echo counts until other peers' echoes push it out of the last seven. With under four live peers, none does.
- **Fix.** A missing echo stops counting once any echo comes promptly, half a second or more after it went missing.
- **Test.** `peers_that_have_stopped_show_no_full_line_though_only_three_others_echo`, which was an expected failure.
- **Cost.** A hostile peer can call its echoes prompt, and so take away the part of a full line's excuse that old missing echoes gave. A relay that hears nobody at all still counts as hindered.
