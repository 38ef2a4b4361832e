# A reply seemed lost in a siege that was cut short

- **Found by** a model tester, in a scaled-down siege on real processes whose settling was cut short. One reply was "confirmed and never shown".
- **What we found.** No loss. A reply is confirmed once two replicas hold it, and shown only when its phone gets a slot through. A run that stops before then counts it as never shown.
  We did not have that run's record, so we can't say what became of that very reply.

| Run again, with full settling | Messages confirmed | Shown |
| --- | --- | --- |
| `siege-small`, simulated | 1,600 | All |
| 25 relays on three cores, with a spike of 4,000 a second, three killed and four hostile. 27% of slots were confirmed | 2,353 | All. 396 were unshown as settling began, and 45 ten rounds later |
| `audit/starved` on three cores | 3,209 | All |

- **Fix.** None. The checker is right to fail a run that leaves a message unshown.
