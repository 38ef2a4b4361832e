# An epoch of three months stopped every tip

- **Found by** a model tester of the core, on real processes.
- **How it showed.** With two authorities of four down, or the charter expired, tips flowed on days 40 and 80. On day 100 `send` timed out, and said that the tip waited for the newsroom's key. The card was current, and no unlock helped.
- **Cause.** A phone's confirmed time was its newest directory's date, plus the time awake since. That dates a tip, and a date over 18 eras old seals none. Without a new directory, every restart or sleep lost the time. For the same reason no unread tip went again after a week, so one could expire at its mailbox with no second try, and none was ever given up.
- **Fix.** Bulletins say both the time and that no later epoch has started. While they name the newest directory's epoch, and the phone's clock and cards are current, its date moves on by each whole term that the epoch has overrun. The count is stored, so a tip that is written offline still needs no unlock. Nothing changes until an epoch is a whole term late.
- **Also weighed.** Dating tips by the clock whenever it is current is one line. But that clock may be only relays' word, and resends would still have stood still. Taking any signed time would let a waking phone seal under a directory that has long been replaced.
- **Cost.** One small file, written once a term during such an outage and removed after it. A lying witness that names a later epoch spoils each set of bulletins that includes it.
- **Elsewhere.** The Python client dates tips by its clock, which it checks at each run, so it never had this bug.
- **A wrong guess.** The first test of the resend counted pieces tried, and passed without the fix. It now asks whether the desk gets the tip.
- **Tests.** The four in `old_epochs.rs`, such as `a_tip_arrives_however_old_the_running_epoch_is`. Each failed without the fix.
