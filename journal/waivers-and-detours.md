# Waivers, detours and late deliveries

[Ten steps](ten-steps.md) left four ways to blame the wrong party, or the right one too late, besides [a long overload](bugs/a-long-overload-names-sound-links.md). Each had a test that was expected to fail.
Options without figures were weighed on paper.

## A batch that is sent at the last moment

A hostile hop sends a batch just before its limit. The next link has one round, and needs more. It was cut, and its honest ends disputed each other.

| Option | Why not |
| --- | --- |
| Limits 1¼ rounds apart | Ten rounds then leave the first link too little for one free spell, and a link that needs 1½ is framed as before |
| A hop declines what it can't pass on in time | That is the same, with the limits chosen by each hop |
| Cut only on an end's dispute | A relay with a recent setback signs none, so a dropper beside it would keep its link |
| Witnesses time the steps | They first ask at round 3, and the ends need the same rule for their disputes |

**Chosen:** an end that had under three rounds waives the cut, and a witness passes none up if both do. A cut only serves an honest end, so nothing need be proved. A dropper's honest neighbour has waited five rounds or more, and doesn't waive.
Step 2 is never waived, since an entry could otherwise hide its receipt until the last moment.

The test also showed hop 3 disputing hop 2, nine rounds after hops 1 and 2 had disputed each other. It had emptied its tally, but judges each round five later, so the same closed rounds filled it again. A mate's dispute now writes them off.

**What stays.** The batch is lost, and its verdict names the link at which it stopped: signatures prove no time, and a later limit would break the promise of ten rounds. The test used to ask that nothing be lost, and now asks
for no cut and no dispute of that link. A hostile seat can still pass the loss up. And a colluder's one free spell can buy a dropper one batch with no cut.

## A broken path

Steps already went round a broken path, through the mates. Only the cargo didn't, so both ends rested.

Now a relay that has heard nothing from its neighbour for 1⅛ rounds sends the cargo to a mate as well. It needs no new message, since a batch and its answers show which link they belong to.
We first meant the receiver to ask a mate, and the sender to remember that. But a hostile mate could then double a sound link's load by asking in the receiver's name. Silence is something that only the two ends can bring about.

A spoilt batch from a neighbour gets a refusal, which names the link. So one that a mate brings is checked first, and dropped if it fails. Each of the four links has been broken for 70 rounds, with no lost batch and no dispute.
That was without limits on the lines. At full load the detour may be slow enough to fill a tally.

## A dropper beside a strained relay

An overloaded relay let a notice stand for a round before it took back any grant. Taking them back at once cost `overload-third` 7%: a step that came a moment late threw away two rounds.
But nothing is sent until a round closes. So it now waits only until the round's last eighth, which confirms 2,294 a second against 2,293.

The old test could never have passed. It looked at the newest batch of either of two cascades, and strained a relay that was no end of the stalled link.

## A mailbox that is late

The exit goes on without a mailbox after a round. Waiting longer would delay every other newsroom's answers for one, and let a hostile mailbox stall every cascade. Answers can't follow later, since a hop seals only one set.
So those phones do go without an answer, and send again. The test used to ask that they needn't.

What was wrong is that a trace named the mailbox, though it had signed for the packets in time. The exit and the entry now add such a delivery to their trails, and a trace finds the packets delivered.
Verdicts that are chains of steps leave it out, so their format is unchanged.

That was half a cure. On a starved host, a fifth of the siege still named sound links for 1,082 tries, most of them a mailbox's. Three things were missing. A mailbox dropped a slice unopened once its exit had gone on,
so there was nothing to add. Witnesses' late deliveries were not kept. And a trace that was made at once came before any of them. A mailbox now opens such slices last, until the tenth round, and a trace names none before then.

The lab's crowd makes no trace for a failed slice, since each would fetch megabytes. It went on counting those links as named, and so failed the long overload's test once more.
The checker now leaves a slice out of `wrongly_named` if it saw the delivery reach the exit in time. It still counts under `named`.
