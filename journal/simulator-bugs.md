# Bugs that the simulator found

One bullet for each: the seed or test, the symptom, the cause and the fix. A seed draws the same scenario only at
the commit that found it, since any change to a machine moves the run.

- Seeds 13, 19, 22: a relay with a wiped disk never answered for batches of two epochs back. It fetched only the
  newest two directories, so it couldn't tell who its neighbours had been. Servers now fetch every directory whose
  lists are still kept, and admit those relays.
- Seed 30: two of four witnesses restarted with wall clocks an hour slow. Others locked to the median of the first
  three answers, dropped their keys, and named sound links. A clock now steps only when a majority of all seats
  agree, servers remember their wall clock's error, and a witness that is a round out rejoins the network's time.
- **Phone, a seed among 0 to 47.** A count of open tries went below zero. The only way to that is a slot given twice,
  which a clock set back by more than two rounds allowed: the second flight replaced the first. A slot that is still in
  flight is now skipped (`a_clock_that_every_server_sets_back_stops_nothing`).
- **Phone, at the start of a run.** A phone that started before the desks stayed without their keys for over 100 rounds.
  It learned of new keys only from answers, and took no slots until it had them. While any key is missing it now asks
  eight times unprompted (`a_sleeping_phone_that_started_before_the_desk_gets_its_key`).
- Seeds 17 and 28 (`4ce90b2`): sound exits were suspended after a mailbox fault. A delivery that came after the exit had
  given up made it drop the slice, and it then had nothing to show the witnesses that asked for it. The exit now keeps
  a slice that it gave up on for the whole 16 rounds.
- **Phone, a witness's disk wiped.** The witness published a new mailbox key, and phones kept the old one for a quarter of
  a key period, so their packets to it went unanswered. Keys are now fetched once three statuses in a row differ
  (`a_new_key_is_fetched_soon_even_after_relays_have_cried_wolf`).
- **Phone, authorities killed.** Cover kept going to the dead witnesses' mailboxes: with three of 17 down, 82% of packets
  were confirmed. A cohort now avoids, with every kind of packet, the mailboxes that its last return listed as failed.
- Seed 118, and a desk's crash points: a restarted desk never showed another tip. The fault was the world's: a poll in which the power failed left a waking in the past, so the node was never polled again, and only a desk hears nothing unasked. A start now clears it.
- A desk's crash point 34: two tips were shown twice. The power failed after they were shown, while a request to a replica was leaving ahead of their marks. The marks now leave first.
- `a_relay_that_wakes_from_a_long_pause_clears_itself_at_any_hop`: an entry that was paused for 16 rounds was suspended
  after it woke. Witnesses had reported it for a round that it skipped, which no signed answer could void. They no longer
  report an entry for a batch that it never signed for.
- Seeds 27 and 56 of a scenario with overlapping disk faults on mailboxes and desks: confirmed replies never reached their phones. A restored desk took a slot for filled because one replica listed it, that replica lost its disk, and the phone stopped at the gap. A slot now counts once two replicas have listed it, and one left in doubt gets an empty letter.
- Seeds 6, 12, 41, 49 and 72 of the same scenario: tips were shown twice. The desk went on showing while two replicas had full disks and dropped its marks, and then lost its own disk. It now fetches only after two replicas have synced its last post, and a replica keeps refused marks in memory and lists them.
- Seeds 6, 12 and 41 of the same scenario: tips were shown twice. The desk went on showing while two replicas had full disks and dropped its marks, and then lost its own disk. It now fetches only after two replicas have synced its last post, and a replica keeps refused marks in memory.
- `one_complaint_expels_a_relay_that_harmed_one_packet_though_two_witnesses_lie`: a dropper escaped. A hostile witness
  told the phone that it was convicted, and the phone, waiting for a directory to bear that out, counted as idle and was
  put to sleep. A waiting phone now counts as busy. It also waits only once, and believes only a directory that lacks one
  of the two relays that it named.
- Seed 7464: all the authorities and witnesses were cut off as one group, just after an entry had accepted their loops.
  They reached a quorum and no relay, and suspended the entry. A witness now reports only while it also hears half of
  the relays.
- Seeds 72, 138, 144 and 189 of that scenario (`scenarios/newsroom-disks.toml`): tips were shown twice. A desk came back from a partition to one replica, showed what it held, and both then lost their disks. It now shows only within half a round of a post that two replicas synced.
- Seed 20364 (`caa85d3`): a relay that signed two receipts was not expelled. The fault was the adversary's: it showed
  the pair only to relays that a partition had kept the batch from, and they had nothing to compare it with. It now shows
  the second only to a hop that holds the first.
- Seed 30 again: the skew began 1.5 s before the restart, too late for the wall clock's error to be saved, and two
  witnesses then told the wrong hour for ever, even once their wall clocks were right. The error is now saved at
  once, and a witness with no agreed time tells its wall clock's.
- `newsroom-disks.toml`, 44 of 200 seeds: "can't start again". The simulator's own bug: it armed a power cut on a
  node that was already down.
- Seeds 861, 912 and 30 or so more (`7ff1734`): replies were lost and cheats escaped after the wall clocks of half the
  authorities stepped an hour ahead, even for a moment. Authorities went by the median of their wall clocks, so they
  certified an epoch that started an hour later, and agreed on nothing more until then. They now take the round from
  the witnesses, like everyone else.
- Seeds 754, 1209, 4047 and 6320 (`7ff1734`): an entry hid a batch while most witnesses were down or cut off, and no
  verdict ever came. Witnesses reported nothing from before the last epoch but one, in case a relay with a lost disk
  didn't know that directory. Relays fetch 16, so the limit is now eight epochs.
- The same seeds' late cases had a second obstacle. A holder that answered about any other batch was assumed to have
  the question in its queue, for ever. It must now be seen to answer about 16 batches in 8 rounds.
- Seed 4150 (`7ff1734`): three of four witnesses were cut off until their case had run out, and the fourth reported
  alone. The others then opened a case on its report, but had no receipt to hold against the entry. A case that runs
  out while its witness is out of touch now starts again, and the entry's receipt goes with each report.
- Seeds 3956, 4848 and 20228 (`7ff1734`): the second hop dribbled a batch past its tenth round, the entry was killed
  while still waiting, and its refusal named only itself. A relay now saves the trail of a batch that it is still
  waiting for in the last round. If it finds that after a start, it files the notice for the missing return.
- Seeds 6177, 30403 and 30461 (`a58b647`): "no packet was answered". About a third of the relays lose their disks every
  2.5 to 9.5 rounds, so each cascade lacks a mix key or a running relay for the whole load. No packet is lost without a
  verdict, and every tip arrives afterwards. The checker asked for too much: delivery may be delayed, and no cascade
  could have carried anything. It now excuses a load without answers only if every cascade had a relay stopped or
  without its key in every round of it, each had one that lost its disk, and packets were answered later
  (`when_lost_disks_leave_no_cascade_every_tip_arrives_once_they_stop`).
- Seeds 1644, 1764, 4787, 6064, 7284 and 7879: a dropper was never expelled, because each batch in which it dropped
  also stalled. Witnesses examined a lost loop only if its batch came back, and phones took the stall for the whole
  story. A witness now examines every lost loop, and phones search a stalled batch's trail. In a large batch only a
  sample searches, and it complains only of the entry: a complaint about a later hop would have tied the packet to
  the few phones that were seen to ask.
- Seed 5524: the same, with the witnesses' loops lost in a kill, so that only phones could find the drop. The first
  search had two faults of its own. Its call ids were in the host's range, so no reply reached it. And a phone hung up
  after two rounds, just when a witness stops waiting for relays that are cut off.
- Seeds 1308 and 5815: of two neighbouring garblers, only one was expelled. The checker asked for too much. A proof
  needs the garbled bytes, and only the two ever held them. It now excuses that case alone.
- Seed 5249: an entry that withheld was suspended but "lost no link". It had cheated only before the second hop's
  wait for a first batch was up, so nobody could file a notice. We excused it in the checker, which was wrong.
- Seed 549 (`a58b647`): the same, one round outside that excuse. We first blamed the three of four witnesses that were
  paused or silent. The cause was that only the entry told the second hop which batches to expect, so it could keep its
  first ones for nothing. Witnesses now show that hop the entry's receipt, and it then waits for the batch whatever the
  entry says. The excuse is gone (`an_entry_that_keeps_a_batch_loses_its_link_though_it_says_to_expect_none`).
- Seeds 5856 and 6809 ("never answered"), and 933, 1081, 2225, 2569, 2787, 3074, 4425 and 5356 ("the exit gave up"), at
  `7ff1734`: the nodes that they name were down at the end of the run. The power cut that the simulator armed on a node
  that was already down fell after its next start, and nothing started it again. `10af4f5` fixed that.
- Seed 2560 (`7ff1734`): sound links were named after the network's time jumped by an hour. Three of four witnesses
  were down while their wall clocks came right, so the error that each had saved was now wrong, and they agreed with
  each other. Pings now carry the time, and a witness that starts takes it from the relays that kept running.
- `nothing_is_lost_across_20_boundaries_when_half_the_relays_hear_late` (`96277d8`): tips took up to 70 rounds with no
  packet lost. Each waited behind the polls of 20 older conversations. A conversation's first fragment now goes first.
- `colluders.toml`: "only 0.382 of messages arrived". The simulator asked for traffic from a network of five relays
  after one was rightly expelled. The check now applies only while five are left.
- Seed 41244 (`bbcd4fb`): an entry that targeted senders "was not expelled". The fault was the adversary's: the only
  sender that it had picked was a colluding witness, which hid the evidence of its own loops. Such a witness now sends
  none, like a hostile relay (`a_dropper_is_charged_with_no_loop_of_a_witness_that_hides_evidence`).
- Seed 42230 (`fda3a69`): an entry signed two receipts and was not expelled. It waited half a round to show the second
  to the next hop, which lost power meanwhile, so nobody ever held both. It now shows it at once.
- A garbler beside a relay that files false notices was not expelled. Every batch that it garbled had already ended in a
  verdict, so no sender was handed those answers, and a proof needs one. The garbler now leaves such batches alone, and
  `docs/reference/promises.md` states the limit (`a_garbler_is_charged_with_no_answer_that_a_false_notice_kept_from_its_sender`).
- Seed 7164 (`7564f9f`): a garbler at the second hop was not expelled. The entry had lost power, so its answers reached no
  sender. Two witnesses had carried them, with their own loops' among them, and now check those as they pass
  (`garbled_answers_convict_though_only_their_carriers_see_them`).
- Seed 4821 (`d2aa94f`): a targeted dropper escaped. The witnesses were paused three quarters of the time, and the phone gave each one
  turn. A witness now has up to four. A fresh allowance for each turn would have given a hostile witness four times as many packets to
  link, so the turns share one (`a_complaint_outlasts_a_pause_of_every_witness`).
- Seed 5000630 (`d2aa94f`): a withholder "lost no link". Every authority and witness restarted between the notice and the document, and
  they saved only proofs and changes. Lapses, doubled receipts and reports of silence were lost in the same way. They now save everything but
  descriptors, with the answers that void those reports (`no_kind_of_evidence_is_forgotten_when_every_seat_restarts`).
- Seeds 5936, 9767 and 6059 (`d2aa94f`): a relay on an old disk refused, as it started, every batch that its ledger showed no return for. In 6059
  the ledger didn't even hold the batch: a witness's question had fetched the receipt from the next hop a moment before. An age limit on those refusals
  would have missed that seed, whose batch was 6 rounds old. The relay now waits to be asked, or to be handed the packets again
  (`a_batch_that_returned_after_the_copy_was_made_costs_no_link`).
- Seed 5000033 (`d2aa94f`): the exit refused an honest fourth hop. Each hop timed its refusal from the first batch that came after a proof. The
  proof had overtaken one batch on the last link, so the exit's time was up ten rounds before the others' began. Saving the proof would have
  hidden this seed, but a hostile second hop could have done the same on purpose. Hops now count the rounds that come
  (`a_batch_that_passes_long_after_a_proof_cuts_no_link_further_on`).
- Seed 4072 (`d2aa94f`): a stonewalling entry "was not expelled". The checker asked for too much. The entry harmed two batches and the next hop
  refused both, so nobody else held their lists, and every packet had its verdict. That alone is now excused
  (`a_stonewalling_entry_is_excused_only_if_the_next_hop_refused_every_batch_that_it_harmed`).
- Seed 5967 (`d2aa94f`): a "late expulsion". Reports that come too late for a repair make the draw, so it had been agreed before the proof existed,
  while the checker took every draw to be reported for `lead_rounds` ahead. It now reads the round from the document, for such a draw alone. After
  other changes the seed passed for a bad reason: the run ended without the expulsion, which nothing asked of a feigned restart. Any proof that an
  honest witness holds must now end in one.
- Seed 400309 (`189c3fa`): a sound link was cut. An entry that had been cut off went on with its epoch 6 rounds past the end, and its batch met a
  third hop that had drained and restarted, as it was free to. The second hop now refuses from the fifth round on. Before that, the same can still
  happen (`the_second_hop_stops_an_entry_that_goes_on_long_after_its_epoch`).
- Seed 400221 (`b96ac70`): two entries named sound links soon after a newsroom was cut off. Every phone of a small batch with a failed slice
  fetches its trail from the entry, which served those at up to 16 MiB a second on a line of 2. They now get an eighth of the least line.
- Seed 9001182 (`2f31134`): 14 confirmed tips could never be opened. A desk sent a new card with its spare keys, and the card became public. Failing disks,
  restarts and one old disk then left no replica with those spares, and the desk was restored. Now the spares go first, a replica lists them only from its disk, and the card follows
  once two list them. A restored desk takes spares that are ahead of the card. A take-over does the same.
- Seed 9002221 (`2f31134`): six tips were shown twice. The desk was destroyed 3 ms after showing them, on a line that takes 5 ms to cross. The replicas held what they
  would have if it had died just before, so any successor repeats the tips in one case or never calls them new in the other ([showing a tip once](showing-a-tip-once.md)).
  The checker now allows a repeat of a showing that came within a one-way delay before its own desk's loss, and no other. Seed 45 does the same in the very step of the loss.
- Seed 9201339 (`2f63489`): eight accepted packets had no verdict, ever. Their entry hid the batch, the second hop was dead, and three seats of four changed their keys in the
  next 20 rounds, as quick repairs now allow. Reports counted only from the witnesses of the batch's own directory. Spacing the changes out would have left late inquiries without
  a verdict, so a later witness now signs that the entry gave no account, and the verdict carries its seat (`a_batch_gets_its_verdict_after_every_seat_has_changed_its_keys`).
- Seed 9101028 (`2f63489`): four witnesses were cut off when an entry filed its notice, and named that entry as soon as they were back. A first mend held the verdict back once a witness
  was in touch again, but that takes it a round or two to notice, and the seed failed again. Now only a question that follows a relay's ping or a phone's inquiry counts
  (`witnesses_that_were_cut_off_ask_the_entry_again_before_they_name_it`).
- Seeds 9001229 and 9200442 (`2f63489`): one full disk was two lapses. A refusal counted two rounds after its batch's round, but is signed a round or more after that, so a repair could
  charge it and place the relay again on a stale offer. Giving it no place in that document would have cost a whole term a cascade for a disk that was full for a moment. Counting the refusal
  only after 16 rounds mended the seeds, but let a relay that feigns it hold a cascade down that long. A witness now passes it on once its relay offers again, so one that has gone is charged once, as absent (`a_full_disk_is_one_lapse_even_if_its_refusal_is_heard_before_its_relay_is_missed`).
- Seed 9302132 (`cf97f59`): 14 sound relays lapsed at once. A change that waits lets an authority report with no relay live, and so kept its wait for offers running through a
  partition. The wait now starts again when five operators are back (`relays_that_are_heard_again_get_their_time_to_offer_even_while_a_change_waits`).
- Seed 9102381 (`2f63489`): 52 cuts among 16 relays left one cascade of three that no order could part. Such a cascade is now left out, unless there would be under two.
- Seeds 9101654, 9102237, 9200701, 9200813, 9200829 and 9202850 (`2f63489`): "late verdicts". The entry had each in time, but every door that the phone asked was dead or kept it. The checker's
  ten rounds dated from when phones called the entry. No phone can meet them behind three hostile doors unless all of a stalled batch's phones go to the witnesses at once. Each overdue
  try now names its doors. One sound door among them holds it to ten rounds, and otherwise it has the witnesses' 24.
- Seeds 9001924 and 9200606 (`2f63489`): a dropper "escaped". All that it had dropped were a probe's loops, whose senders lost their disks within a tenth of a round. Only a sender can prove
  a drop, so that alone is now excused (`a_dropper_goes_free_only_if_all_that_it_harmed_could_be_loops_whose_senders_then_stopped`).
- Seed 9301373 (`cf97f59`): seed 9002221 again, but the power failed a quarter of a round before the disk was lost. The checker now counts from when the desk last ran.
  Seed 9401795 (`542c774`) is the same without lines: the power failed between the showing and the send.
- Seed 9403487 (`542c774`): a garbler "escaped". The hop before it was a dribbler that passed no answer on, which the promises already list as a limit. That alone is now excused.
- Seed 9401277 (`542c774`): a verdict took 12 rounds with a sound entry. A later link was cut for half a round in every two or three, and its answers came in dribs, so its sender's
  notice waited for its last timer. That is the bound that a dribbler has, and the checker now gives it to a cascade with a partitioned line.
- Seed 9405549 (`542c774`): verdicts took 25 rounds behind a paused entry. A phone that heard in the 20th round that its batch was back waited two more for an answer, which no door holds after the tenth.
  It now waits only up to the 16th.
- Seed 9404721 (`542c774`): a confirmed tip was lost. One replica's disk was full, and the two that synced the tip both lost those disks at once. A write has two copies, so no seed now draws that.
- Seed 9405253 (`542c774`), not mended: an equivocator "escaped". It showed its second receipt only to a relay that had just been killed. The checker asks for an expulsion although nobody saw both.
- Seeds 9403885 and 9404189 (`542c774`) took over 9 GB each, and ended a sweep. While syncs failed, a mailbox's journal wrote its unsynced records again at each try, and the simulated
  disk kept every copy. It now skips a write that changes nothing.
- Seeds 9500749 and 9503709 (`05dd299`): two honest relays rested as a pair. A drain that was called off left two closed rounds with empty batches, and the second hop took their missing loops for
  the entry's neglect. It now counts a drain as it does a failure (`an_entry_is_not_taken_to_neglect_the_rounds_that_a_drain_closed`).
- Seed 9503698 (`05dd299`): the one "sound" door that a late phone had asked had drained and stopped. Seed 9101969 came to draw a garbler whose previous hop was wiped as the answers reached it,
  and seed 9002221 a mark that was lost 6 ms into a crossing that the simulator rounds up to 6.25. The checker's rules for doors, garblers and repeats now cover these.
- Seed 9601794 (`7cf755a`): a newsroom's three replicas all went back to old disks while its desk was dead, so none had its key. The verdicts rightly named them. Their excuse now lasts until the desk is back.
- Seed 9610880 (`7cf755a`): two honest relays rested as a pair. The entry was cut off for 0.3 of a round, which no ping showed, and lost that round's loops and the next one's placard. Two
  empty rounds were enough for neglect, and it now takes three (`an_entry_that_is_cut_off_as_it_posts_a_placard_is_not_taken_to_neglect_phones`).
- Seed 9612288 (`7cf755a`): a confirmed reply was never shown. A desk whose syncs failed was offered the same word of lost letters at every poll, and posted an older reply again each time,
  in dozens of niches ahead of the new one. Each loss is now mended once (`a_lost_reply_is_posted_once_more_however_often_the_loss_is_taken`).
- Seed 9800374 (`112faa4`): a quorum of seats was cut off from every relay while a change of keys waited, reported nobody live, and charged ten placed relays as absent. Only a draw now goes ahead so.
- Seed 9802509 (`112faa4`): a desk that had lost the round showed two tips, and showed them again after a restore. See [showing-a-tip-once.md](showing-a-tip-once.md).
- Seed 9802829 (`112faa4`): a phone's one sound door turned its `Collect` away as past its share, and the verdict came in the 18th round. A verdict now goes past the share.
- Not traced, not mended, and so not kept yet. Of 3,000 just before those three mends: late verdicts in 9911181 and 9912637, and two honest relays resting as a pair in 9912699.
  Of 3,000 just after them: a late verdict in 9920937, an epoch that ran over by 55 rounds in 9921575, a sound link cut in 9921974, and an honest pair in 9922654.
