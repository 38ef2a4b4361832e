# Seats that woke from a pause placed a draining relay

- **Found by** the simulator, in seed 101000141.
- **How it showed.** A relay began to drain while two seats of four were paused. It was placed again when they woke, so one drain was two lapses and a short rest.
- **Cause.** Traced on 0.5.0, the woken authorities reported in the instant of waking, with their witnesses' lists of live relays from before the pause. An authority waits two ticks after it regains a quorum. But it read its peers' waiting messages before it next looked, so it never saw that it had lost one.
- **Fix.** A gap in its own witness's greetings starts that wait too.
- **Test.** The seed, which failed on every deal that we tried and is now kept with no waiver. A smaller scenario of the same shape passed without the fix, so we dropped it.
- **Cost.** Up to 2 s before the first report after a pause.
