# A hostile proposer could fill a quorum with stale reports

**Found by** reading, in an earlier review by a model. With one fresh honest report among them, the liars decided which relays were live.

**Cause.** Only *f* + 1 of a proposal's reports had to be fresh.

**Fix.** 2*f* + 1 must be, so *f* + 1 honest ones are. That many honest seats always report, and an honest proposer includes every fresh report that it holds.

**Test.** `a_proposer_can_not_fill_a_quorum_with_reports_from_when_the_relays_were_away`.

**Still open,** each with a test that is expected to fail. A basis that was locked before an outage is decided after it, since some authority may already have decided on it.
The audit can't catch a quorum that lies alike, nor tell from a folder alone that an archive was cut short.
