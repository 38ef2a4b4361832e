# A tip was dated and sealed by what the phone knew months ago

- **Found by** a model tester of the clients.
- **How it showed.** A tip that was written offline after 190 days away turned to Failed at once, unsent. After 100 days it left under a key that the desk had erased, and the phone called it accepted.
- **Cause.** Offline, the phone sealed to whatever card it held, and took the era from its last directory, however old they were.
- **Fix.** Nothing is sealed to a card whose key may be gone, or dated over 90 days back. Offline, the device's date decides, since at worst it makes a tip wait, and the source is told. If that date was wrong, or the phone sleeps on, the outbox drops every unopened envelope of such a card, blanks too. The next unlock seals the tip again, under a new era if it needs one and no mailbox has had its opener.
- **Also weighed.** A date on the disk for each envelope would be exact across restarts, but a new card ahead of an old one would show a tip. So a restart dates them by the stored cards. An envelope that outlasts two cards may then still leave in vain, and goes again at the next unlock. At first that dropped a sound tip whose card a full disk had refused, as 3 of 8 seeds of `lives` showed. The outbox now notes the latest lapse of all cards, which is the same on every phone, and so knows when the stored ones are behind.
- **Cost.** After 60 to 90 days away, a tip that is written offline needs one unlock with a network. No fix can remove that: the only key that the phone holds is erased. A copy of a phone that is put back after 180 days, with a tip that had never been online, may have that shown twice.
- **Test.** Those of `handset::online::sleeps`.
