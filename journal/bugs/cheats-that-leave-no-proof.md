# Cheats that leave no proof

Only a relay's own signatures may expel it, so a cheat is safe whenever nobody honest holds what contradicts them. In each case here the honest
parties see exactly what they would see of an honest relay. Any rule that expelled the cheat would therefore expel an honest relay too.

| The cheat | Found in | An honest run that looks the same |
| --- | --- | --- |
| Garbles answers, and the hop before it is hostile and passes none on, or has just died | Seeds 9403487 and 13004057 | It sealed them truly, and the hop before kept them or died. Its return signs only a Merkle root, and the two can keep the leaves to themselves |
| Signs a second receipt, and shows it only to a relay that has just died | Seed 9405253 | It signed one receipt, and the message that carried it was lost |
| Drops only loops whose senders then lose their keys | A reading of seed 9200606 | Those packets didn't peel. Only the sender's secret, or the cheat's own mix key, shows that they did |
| Signs for a batch, and goes silent | The design | It crashed |
| Is one of five colluders who keep their lists | The design | All five lost their disks |

- **Tried.** For the first, a witness could work out what the answer to its loop should have been. But a mailbox pads its answer at random, and a proof also needs the
  path to the garbled leaf, which only the two cheats have. A new kind of proof would catch only a garbler that volunteers its lists.
- **What it costs them.** The batch has its verdict in each case but the second and third, which harm no phone. The link is cut, and a relay that stays silent is suspended.
- **Tests.** `a_garbler_is_expelled_though_the_hop_before_it_passes_no_answer_on` and `an_equivocator_is_expelled_though_its_second_receipt_reaches_nobody`, which are expected to fail.
