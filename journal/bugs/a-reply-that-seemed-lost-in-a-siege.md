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

## It came back with pools

Once tips went through pools, a run with 60 s of settling left about 1,050 confirmed messages unshown. We suspected the overload. But nothing was slow: a period lasts 192 s, and the tips that were
stored in it all appeared at its end. The report now has `mail_rounds`, and the lab's page says how long a limit must be.

| Run, with full settling | Confirmed | Shown | Rounds from the load's end to the last |
| --- | --- | --- | --- |
| `overload-third`, simulated | 2,165 | All | Not recorded |
| `overload`, on real processes | 11,781 | All | Not recorded |
| `siege-fifth`, on a starved host that confirmed 4% of slots | 29,299 | All | Not recorded |
| `busiest-desk`, simulated: 44,486 tips and 4,662 replies for one desk | 49,148 | All | 24 |

The full siege, on separate machines, was cut off 420 s after its load with 27 replies unshown. We replayed the plan's draws to find their phones. All were on one host, whose tunnel had choked at 108 s and never recovered.
The other hosts' 167,774 messages were all shown within 189 s. What kept that run from settling was complaints: each witness fetches about ten trails a second, and one still had 3,292 jobs waiting.

Its desks fetched 95 GB. Two quiet newsrooms' desks took 0.2 and 4.3 GB. In the simulator, a replica whose copies come 16 rounds late makes its desk fetch over three times what was stored, since each late lot
becomes a pool and later pools are then read again. We take that for the cause, and have not mended it. A replica could leave out late cells that a pool of their period already holds.

A second siege, on faster hosts, showed all 173,682 messages within 159 s of the load's end. Its desks fetched 12 GB.

We thought of having the lab's desks ask for pools at once while a run settles. We didn't, since that would also rescue a desk whose schedule had stalled.

One wait was needless. A desk built its table as the period began, which is when open apps look, so a look often found the last table and waited a period more. The table now goes a slot earlier.
On the simulator's instant lines that costs 0.9 minutes at the median (4.0 to 4.9). By calculation it saves about two on a 10 Mbit/s uplink, where the upload takes 45 s. We did not measure that.
