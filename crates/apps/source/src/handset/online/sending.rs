//! Tips through replaced keys, lost networks and locks.

use lanternwire_inbox::DeskKeys;
use lanternwire_message::dense_text;

use super::*;

impl Rig {
    fn card(&self) -> lanternwire_protocol::NewsroomCard {
        self.phone().phones.card(NEWSROOM).unwrap().clone()
    }

    pub(super) fn rotate(&mut self) {
        self.world.with(self.desk, |desk, _| desk.0.rotate());
        self.run(20);
    }

    /// Starts a desk with other keys, which then takes the newsroom over.
    pub(super) fn take_over(&mut self) {
        let (root, before) = (self.coalition.newsrooms[0].root.clone(), self.tips());
        self.desk = add_desk(&mut self.world, &self.coalition.network, &root, 8, &self.shown);
        self.world
            .with(self.desk, |desk, io| *desk.0.keys_mut() = DeskKeys::generate(&root, io.rng));
        self.run(10);
        assert_eq!(self.tips(), before);
        self.world
            .with(self.desk, |desk, io| lanternwire_rig::replace_keys(&mut desk.0, &root, io));
    }

    /// A journalist opens the first tip that was shown, and the phone looks for letters.
    fn open_tip(&mut self) {
        let tip = self.shown.borrow()[0].clone();
        self.world.with(self.desk, |desk, _| desk.0.mark_read(&tip.thread, tip.id));
        self.run(4);
        self.with(|phone, _| phone.check_now());
    }

    /// The pieces that have lately left, once so many more rounds have passed.
    fn pieces_in(&mut self, rounds: u64) -> usize {
        let mut slots = std::collections::BTreeSet::new();
        for _ in 0..rounds {
            self.run(1);
            slots.extend(self.phone().carrying.keys().copied());
        }
        slots.len()
    }

    /// The pieces that leave while the desk makes so many cards, one after another.
    fn pieces_over_cards(&mut self, cards: usize) -> usize {
        let before = Vec::from_iter(self.phone().carrying.keys().copied());
        let mut slots = std::collections::BTreeSet::new();
        for _ in 0..cards {
            let serial = self.card().serial;
            self.rotate();
            assert!(self.card().serial > serial);
            slots.extend(self.phone().carrying.keys().filter(|it| !before.contains(it)).copied());
        }
        slots.len()
    }
}

#[test]
fn a_tip_for_a_key_that_was_replaced_while_the_phone_was_off_arrives_with_no_unlock() {
    let mut rig = Rig::new(params());
    rig.stop();
    rig.rotate();
    rig.start();
    rig.send("after the change");
    rig.lock();
    rig.until(30, "it arrives", |rig| rig.tips() == ["after the change"]);
}

#[test]
fn an_unread_tip_is_sealed_afresh_to_a_new_key_and_is_shown_once() {
    let mut rig = Rig::new(params());
    rig.deliver("once");
    rig.stop();
    rig.rotate();
    rig.start();
    assert_eq!(rig.pieces_in(30), 2);
    assert_eq!(rig.tips(), ["once"]);

    rig.open_tip();
    rig.until(20, "its receipt counts", |rig| rig.state() == Progress::Read);
}

#[test]
fn a_tip_that_only_a_lost_desk_could_open_reaches_its_successor() {
    let mut rig = strand_a_tip(params(), |_| ());
    rig.until(60, "it arrives", |rig| rig.tips() == ["stranded"]);
}

#[test]
fn a_tip_that_is_sealed_for_a_new_desk_is_not_called_stored_until_that_sealing_is() {
    let mut rig = strand_a_tip(short_epochs(), Rig::stop);
    rig.run(20);
    rig.start();
    rig.until(20, "it is on its way again", |rig| rig.thread(0).leaving() == 1);
    rig.stop();
    rig.run(7 * ERA + 50);
    rig.start();
    rig.until(60, "it is called stored", |rig| rig.thread(0).leaving() == 0);
    assert_eq!(rig.state(), Progress::Stored);
    rig.stop();
    rig.until(20, "the new desk has it", |rig| rig.tips() == ["stranded"]);
}

#[test]
fn such_a_tip_arrives_even_if_its_conversation_has_been_cleared() {
    let mut rig =
        strand_a_tip(params(), |rig| rig.with(|phone, _| phone.clear(ThreadId(0))).unwrap());
    rig.until(60, "it arrives", |rig| rig.tips() == ["stranded"]);
}

#[test]
fn a_tip_that_all_left_is_not_called_failed_for_want_of_an_answer_even_if_it_left_while_locked() {
    let mut rig = Rig::new(short_epochs());
    rig.send("unanswered");
    rig.lock();
    rig.until(20, "its last piece leaves", |rig| rig.phone().carrying.len() == 2);
    rig.lose_answers();
    rig.until(200, "it arrives", |rig| rig.tips() == ["unanswered"]);
    rig.stop();
    rig.set_offline(false);
    rig.run(7 * ERA + 60);
    rig.start();
    rig.until(60, "it has gone again", |rig| rig.thread(0).leaving() == 0);
    assert_eq!(rig.state(), Progress::Stored);
    rig.run(20);
    assert_eq!((rig.state(), rig.tips().len()), (Progress::Stored, 1));
}

#[test]
fn a_tip_that_is_past_its_time_for_sending_still_goes_to_a_new_desk_and_keeps_its_era() {
    let mut rig = strand_a_tip(short_epochs(), |rig| rig.run(4 * ERA + 50));
    rig.until(60, "it arrives", |rig| {
        rig.tips() == ["stranded"] && rig.state() == Progress::Stored
    });
    assert_eq!(rig.shown.borrow()[0].written.0, 0);
}

#[test]
fn an_unread_tip_goes_again_each_week_three_times_and_then_only_for_a_new_card() {
    let mut rig = Rig::new(short_epochs());
    rig.deliver("old");
    assert_eq!(rig.pieces_in(4 * ERA + 70), 4 * 2);
    rig.run(70);
    assert_eq!((rig.pieces_in(ERA / 2), rig.thread(0).busy), (0, false));
    rig.world.with(rig.desk, |desk, _| desk.0.rotate());
    assert_eq!((rig.pieces_in(ERA), rig.thread(0).busy), (2, false));
    assert_eq!(rig.tips(), ["old"]);
}

/// A phone gives a tip up only by the date of a directory.
fn short_epochs() -> Params {
    Params { epoch_rounds: 50, ..params() }
}

/// No tip is due to go again by itself for ten times [`ERA`].
fn long_days() -> Params {
    Params { keep_rounds: 60 * ERA, ..params() }
}

/// The desk is lost, a tip to it is stored, and a desk with other keys takes over.
fn strand_a_tip(params: Params, once_stored: fn(&mut Rig)) -> Rig {
    let mut rig = Rig::new(params);
    rig.world.kill(rig.desk);
    rig.send("stranded");
    rig.until(30, "it is stored", |rig| rig.state() == Progress::Stored);
    once_stored(&mut rig);
    rig.take_over();
    rig
}

#[test]
fn a_tip_written_with_no_network_leaves_when_there_is_one_even_if_locked() {
    let mut rig = Rig::new(params());
    rig.stop();
    rig.set_offline(true);
    rig.start();
    rig.send("offline");
    rig.lock();
    rig.run(10);
    rig.set_offline(false);
    rig.until(40, "it arrives", |rig| rig.tips() == ["offline"]);
}

#[test]
fn a_tip_written_with_no_card_and_a_wrong_date_is_sealed_once_the_phone_knows_both() {
    for eras in [-5, 5] {
        let mut rig = Rig::new(Params { epoch_rounds: 20, ..params() });
        rig.stop();
        rig.run(5 * ERA + 50);
        lanternwire_machine::Disk::remove(rig.world.disk(rig.phone), "keys").unwrap();
        rig.world.skew(rig.phone, eras * (ERA * rig.params.round_ms) as i64);
        rig.set_offline(true);
        rig.start();
        rig.send("blind");
        assert_eq!(rig.thread(0).messages[0].hindrance.as_deref(), Some(UNSEALED));
        rig.stop();
        rig.set_offline(false);
        rig.start();
        rig.until(40, "it is stored", |rig| {
            rig.state() == Progress::Stored && !rig.tips().is_empty()
        });
        let tip = &rig.shown.borrow()[0];
        assert_eq!((&*tip.text, tip.written.0, tip.worked), ("blind", 5, true));
    }
}

#[test]
fn no_call_on_the_phones_thread_does_the_whole_of_a_newsrooms_work() {
    let mut rig = Rig::new(params());
    rig.deliver("first");
    rig.world.with(rig.desk, |desk, _| desk.0.set_work_bits(lanternwire_message::MAX_WORK_BITS));
    rig.until(40, "the card changes", |rig| rig.card().work_bits > 8);
    let card = rig.card();
    rig.with(|phone, io| {
        phone.write(ThreadId(0), crate::drafts::Place::Thread(1), "more".into(), io).unwrap();
        assert!(!phone.conversation(ThreadId(0)).unwrap().work(&card, 0));
    });
}

#[test]
fn what_happens_while_the_vault_is_locked_outlasts_a_stop() {
    let mut rig = Rig::new(params());
    rig.send("locked");
    rig.lock();
    rig.until(30, "it arrives", |rig| rig.tips() == ["locked"]);
    rig.run(5);
    rig.stop();
    rig.run(5 * ERA);
    rig.start();
    assert!(rig.with(|phone, _| phone.record(ThreadId(0)).unwrap().last_packet.is_some()));
    rig.run(20);
    assert_eq!(rig.state(), Progress::Stored);
}

#[test]
fn a_locked_vault_with_nothing_on_its_way_is_rewritten_unchanged() {
    let mut rig = Rig::new(params());
    rig.deliver("done");
    rig.lock();
    let before = codec::bare(&rig.phone().vault);
    rig.run(20);
    assert!(codec::bare(&rig.phone().vault) == before);
}

#[test]
fn a_sleep_of_any_length_by_the_devices_clock_fails_no_tip() {
    let mut rig = Rig::new(params());
    rig.send("before the sleep");
    rig.until(5, "it sets out", |rig| !rig.phone().carrying.is_empty());
    let params = rig.params;
    rig.with(|phone, io| {
        for step in [5 * ERA, 1, 1, 1] {
            io.now.steady = io.now.steady + params.rounds(step);
            io.now.wall.0 += params.rounds(step);
            phone.poll(io);
        }
    });
    assert!(rig.thread(0).messages[0].is_leaving());
}

#[test]
fn the_source_is_told_of_a_tip_that_expires_unopened_and_clearing_hides_that_at_no_time() {
    let mut rig = Rig::new(short_epochs());
    rig.world.kill(rig.desk);
    rig.send("unseen");
    rig.run(6 * ERA);
    assert_eq!(rig.state(), Progress::Stored);
    rig.with(|phone, _| phone.clear(ThreadId(0))).unwrap();
    rig.until(2 * ERA, "it expires", |rig| rig.state() == Progress::Expired);
    rig.with(|phone, _| phone.clear(ThreadId(0))).unwrap();
    assert_eq!((rig.state(), &*rig.thread(0).messages[0].text), (Progress::Expired, "unseen"));
}

#[test]
fn a_source_who_comes_back_gets_the_reply_first_and_a_tip_that_was_read_does_not_go_again() {
    let mut rig = Rig::new(params());
    rig.deliver(&dense_text(5000));
    rig.stop();
    let tip = rig.shown.borrow()[0].clone();
    rig.world.with(rig.desk, |desk, _| desk.0.mark_read(&tip.thread, tip.id));
    rig.answer(0, "reply");
    rig.rotate();
    rig.start();
    assert_eq!(rig.pieces_in(30), 0);
    assert_eq!((rig.state(), rig.thread(0).replies()), (Progress::Read, 1));
}

#[test]
fn tips_that_the_replicas_lose_with_their_disks_go_again_once_the_desk_is_back() {
    for (is_cleared, is_locked) in [(false, false), (true, false), (false, true)] {
        let mut rig = Rig::new(long_days());
        rig.world.kill(rig.desk);
        rig.send("lost");
        rig.until(30, "it is stored", |rig| rig.state() == Progress::Stored);
        if is_cleared {
            rig.with(|phone, _| phone.clear(ThreadId(0))).unwrap();
        } else if is_locked {
            rig.lock();
        }
        rig.wipe_replicas();
        rig.run(20);
        rig.world.start(rig.desk).unwrap();
        if is_locked {
            rig.run(60);
            rig.unlock();
        }
        rig.until(200, "it arrives", |rig| rig.tips() == ["lost"]);
    }
}

#[test]
fn so_do_they_for_a_restored_backup_once_it_has_taken_over() {
    let mut rig = Rig::new(long_days());
    rig.world.kill(rig.desk);
    rig.send("lost");
    rig.until(30, "it is stored", |rig| rig.state() == Progress::Stored);
    let key = rig.card().reading_key;
    rig.wipe_replicas();
    rig.run(20);
    rig.world.start(rig.desk).unwrap();
    rig.world.with(rig.desk, |desk, _| desk.0.keys_mut().set_on_trial(true));
    rig.run(20);
    assert_eq!(rig.world.status(rig.desk)["recall_waits"], true);
    rig.world.with(rig.desk, |desk, _| desk.0.keys_mut().take_over());
    rig.until(200, "it arrives", |rig| rig.tips() == ["lost"]);
    assert_eq!(rig.card().reading_key, key);
}

#[test]
fn they_go_again_though_their_source_is_away_until_their_time_for_sending_is_over() {
    for is_cleared in [false, true] {
        let mut rig = Rig::new(short_epochs());
        rig.world.kill(rig.desk);
        rig.send("lost");
        rig.until(30, "it is stored", |rig| rig.state() == Progress::Stored);
        rig.run(2 * ERA + 20);
        if is_cleared {
            rig.with(|phone, _| phone.clear(ThreadId(0))).unwrap();
        }
        rig.stop();
        rig.wipe_replicas();
        rig.run(20);
        rig.world.start(rig.desk).unwrap();
        rig.run(2 * ERA + 50);
        rig.start();
        rig.until(60, "it arrives", |rig| rig.tips() == ["lost"]);
    }
}

#[test]
fn a_tip_that_has_gone_only_once_goes_again_with_no_new_card_however_late_its_source_is_back() {
    let mut rig = Rig::new(short_epochs());
    rig.deliver("tip");
    rig.stop();
    rig.run(4 * ERA + 70);
    rig.start();
    assert_eq!(rig.pieces_in(ERA), 2);
}

#[test]
fn endless_new_cards_send_an_unread_tip_again_only_three_times_however_its_phone_is_used() {
    let uses: [fn(&mut Rig); 4] = [
        |_| (),
        |rig| rig.with(|phone, _| phone.clear(ThreadId(0))).unwrap(),
        |rig| {
            rig.stop();
            rig.start();
        },
        |rig| {
            rig.stop();
            rig.start();
            rig.lock();
        },
    ];
    for (number, between) in uses.into_iter().enumerate() {
        let mut rig = Rig::new(long_days());
        rig.deliver("tip");
        let sent = [(); 3].map(|()| {
            between(&mut rig);
            rig.run(10);
            rig.pieces_over_cards(3)
        });
        // A locked phone seals nothing, and catches up only with the last card at its next unlock.
        assert_eq!(sent, if number == 3 { [0; 3] } else { [6, 0, 0] }, "use {number}");
    }
}

#[test]
fn nor_do_they_start_a_long_tip_over_more_often_or_keep_it_from_arriving() {
    let text = dense_text(20_000);
    let whole = lanternwire_message::SealedTip::pieces_of(&(&text).into());
    for restarts in [false, true] {
        let mut rig = Rig::new(long_days());
        rig.send(&text);
        let mut slots = std::collections::BTreeSet::new();
        for card in 0..16 {
            rig.world.with(rig.desk, |desk, _| desk.0.rotate());
            for _ in 0..20 {
                rig.run(1);
                slots.extend(rig.phone().carrying.keys().copied());
            }
            if restarts {
                rig.stop();
                rig.start();
            }
            assert!(card < 4 || rig.tips().len() == 1, "the first sending was cut short");
        }
        let resent = if restarts { 16 } else { 0 };
        assert!((4 * whole..=4 * whole + resent).contains(&slots.len()), "{}", slots.len());
        assert_eq!(rig.thread(0).messages[0].hindrance.as_deref(), Some(RESTING));
        rig.open_tip();
        rig.until(40, "its receipt counts", |rig| rig.state() == Progress::Read);
    }
}

#[test]
fn a_tip_that_is_finished_after_lost_disks_is_not_called_stored_in_part() {
    for cards in [0, 2, 3] {
        let mut rig = Rig::new(long_days());
        rig.send(&dense_text(60_000));
        rig.until(20, "it sets out", |rig| rig.state() == Progress::Accepted);
        rig.pieces_over_cards(cards);
        rig.run(6);
        assert_eq!(rig.state(), Progress::Accepted);
        rig.wipe_replicas();
        for _ in 0..300 {
            rig.run(1);
            if rig.state() == Progress::Stored {
                rig.until(12, "the mailbox has more than its end", |rig| rig.tips().len() == 1);
            }
        }
        assert_eq!(rig.tips().len(), 1);
    }
}

#[test]
fn a_tip_that_cards_can_hurry_no_more_still_goes_for_the_next_after_its_time_for_sending() {
    let mut rig = Rig::new(short_epochs());
    rig.deliver("tip");
    rig.pieces_over_cards(3);
    rig.run(4 * ERA + 20);
    rig.world.with(rig.desk, |desk, _| desk.0.rotate());
    assert_eq!(rig.pieces_in(2 * ERA), 2);
}

#[test]
fn a_tip_that_every_replica_finds_damaged_goes_again_once_the_desk_is_back() {
    for restarts in [false, true] {
        let mut rig = Rig::new(long_days());
        rig.world.kill(rig.desk);
        rig.send("lost");
        rig.until(30, "it is stored", |rig| rig.state() == Progress::Stored);
        rig.run(40);
        for replica in rig.replicas.clone() {
            let disk: &mut dyn lanternwire_machine::Disk = rig.world.disk(replica);
            for file in disk.list().unwrap().iter().filter(|file| file.starts_with("pool-")) {
                let len = disk.size(file).unwrap().unwrap();
                disk.write(file, len - 100, &[0; 16]).and_then(|()| disk.sync(file)).unwrap();
            }
            if restarts {
                rig.world.kill(replica);
                rig.world.start(replica).unwrap();
            }
        }
        rig.world.start(rig.desk).unwrap();
        rig.until(200, "it arrives", |rig| rig.tips() == ["lost"]);
    }
}

/// A tip is stored while the desk is away, and the stopped replicas' files of mail are spoilt.
fn after_spoiling(spoil: impl Fn(&mut dyn lanternwire_machine::Disk, &str)) -> Rig {
    let mut rig = Rig::new(long_days());
    rig.world.kill(rig.desk);
    rig.send("lost");
    rig.until(30, "it is stored", |rig| rig.state() == Progress::Stored);
    rig.run(40);
    rig.replicas.iter().for_each(|replica| rig.world.kill(*replica));
    for replica in rig.replicas.clone() {
        let disk: &mut dyn lanternwire_machine::Disk = rig.world.disk(replica);
        let files = disk.list().unwrap();
        files.iter().filter(|file| file.starts_with("pool-")).for_each(|file| spoil(disk, file));
        rig.world.start(replica).unwrap();
    }
    rig.world.start(rig.desk).unwrap();
    rig.until(200, "it arrives", |rig| rig.tips() == ["lost"]);
    rig
}

#[test]
fn so_does_one_whose_file_has_gone_without_a_sign() {
    after_spoiling(|disk, file| disk.remove(file).unwrap());
}

#[test]
fn old_damage_brings_no_new_card_at_later_starts() {
    let mut rig = after_spoiling(|disk, file| {
        let len = disk.size(file).unwrap().unwrap();
        disk.write(file, len - 100, &[0; 16]).and_then(|()| disk.sync(file)).unwrap();
    });
    rig.run(20);
    let serial = rig.card().serial;
    rig.replicas.iter().for_each(|replica| rig.world.kill(*replica));
    rig.replicas.iter().for_each(|replica| rig.world.start(*replica).unwrap());
    rig.run(60);
    assert_eq!(rig.card().serial, serial);
}

#[test]
fn so_do_tips_that_they_lose_by_being_put_back_to_a_copy() {
    let mut rig = Rig::new(long_days());
    rig.world.kill(rig.desk);
    let copies =
        Vec::from_iter(rig.replicas.iter().map(|one| (*one, rig.world.disk(*one).clone())));
    rig.send("lost");
    rig.until(30, "it is stored", |rig| rig.state() == Progress::Stored);
    for (replica, copy) in copies {
        rig.world.kill(replica);
        *rig.world.disk(replica) = copy;
    }
    rig.replicas.iter().for_each(|replica| rig.world.start(*replica).unwrap());
    rig.world.start(rig.desk).unwrap();
    rig.until(200, "it arrives", |rig| rig.tips() == ["lost"]);
}

#[test]
fn news_from_before_an_unlock_does_not_confirm_a_sealing_that_was_made_after_it() {
    let mut rig = Rig::new(params());
    rig.world.kill(rig.desk);
    rig.send("locked");
    rig.lock();
    rig.run(30);
    rig.take_over();
    rig.run(30);
    rig.with(Handset::save).unwrap();
    // The program stops before its next slot, so only the changes are written.
    rig.with(|phone, io| {
        phone.unlock(Key::quick(phone.salt()), io).unwrap();
        while phone.phones.seal_next(ME, io) {}
        phone.take_events(io);
        assert_eq!(phone.threads().unwrap()[0].leaving(), 1);
        phone.note_change(io);
        while !phone.recent.is_written() {
            phone.recent.beat(true, io.disk).unwrap();
        }
    });
    rig.world.kill(rig.phone);
    rig.start();
    rig.until(40, "it arrives", |rig| rig.tips() == ["locked"]);
}

#[test]
fn a_tip_whose_answer_no_gateway_gives_is_still_said_to_wait_for_its_mailbox() {
    let mut rig = Rig::new(params());
    rig.replicas.clone().into_iter().for_each(|replica| rig.world.kill(replica));
    rig.lose_answers();
    rig.send("for a mailbox that is down");
    let why = |rig: &Rig| rig.phone().threads().unwrap()[0].messages[0].hindrance.clone();
    rig.until(30, "a reason is given", |rig| why(rig).is_some());
    for _ in 0..40 {
        assert_eq!(why(&rig).unwrap(), "The newsroom's mailbox did not answer.");
        rig.run(1);
    }
}

#[test]
fn a_card_counts_once_though_it_came_while_the_phone_was_locked() {
    for restarts in [false, true] {
        let mut rig = Rig::new(long_days());
        rig.world.kill(rig.desk);
        rig.send("lost twice");
        rig.until(30, "it is stored", |rig| rig.state() == Progress::Stored);
        rig.lock();
        rig.world.start(rig.desk).unwrap();
        rig.world.with(rig.desk, |desk, _| desk.0.rotate());
        rig.run(60);
        rig.world.kill(rig.desk);
        if restarts {
            rig.stop();
            rig.world.start(rig.phone).unwrap();
        }
        rig.unlock();
        rig.run(60);
        rig.world.start(rig.desk).unwrap();
        assert!(rig.pieces_over_cards(1) > 0, "the second card did not send it again");
    }
}

#[test]
fn a_restart_with_a_packet_in_flight_does_not_hold_its_tip_back() {
    for locks in [false, true] {
        let mut rig = Rig::new(params());
        rig.lose_answers();
        rig.send("interrupted");
        rig.until(10, "it sets out", |rig| rig.state() == Progress::Accepted);
        if locks {
            rig.lock();
        }
        rig.stop();
        rig.set_offline(false);
        rig.start();
        rig.until(15, "it is stored", |rig| rig.state() == Progress::Stored);
    }
}

#[test]
fn a_tip_that_the_outbox_has_no_room_for_says_that_it_may_need_an_unlock() {
    let mut rig = Rig::new(long_days());
    rig.deliver("first");
    let write = |rig: &mut Rig| {
        let place = crate::drafts::Place::Thread(1);
        rig.with(|phone, io| phone.write(ThreadId(0), place, "more".into(), io)).unwrap();
    };
    for _ in 0..12 {
        (0..8).for_each(|_| write(&mut rig));
        rig.until(100, "they are stored", |rig| rig.thread(0).leaving() == 0);
    }
    rig.world.kill(rig.desk);
    rig.take_over();
    rig.until(60, "all go again", |rig| rig.thread(0).leaving() > 90);
    rig.await_kept();
    let why = |message: Option<&crate::Message>| message.unwrap().hindrance.clone();
    let messages = rig.thread(0).messages;
    assert!(why(messages.first()).is_none() && why(messages.last()).unwrap().contains("unlock"));
}

#[test]
fn a_tip_goes_again_if_a_restored_desk_signs_another_key_under_its_cards_serial() {
    for wait in 0..30 {
        let mut rig = Rig::new(Params { keep_rounds: 60 * ERA, ..params() });
        let card = |rig: &Rig| rig.phone().phones.card(NEWSROOM).unwrap().clone();
        let relays = rig.coalition.relays.iter().map(|it| rig.world.node_of(it.id()).unwrap());
        let servers = Vec::from_iter(relays.chain([rig.witness.0]));
        let newsroom = Vec::from_iter(rig.replicas.iter().map(|it| it.0).chain([rig.desk.0]));
        let copies = Vec::from_iter(newsroom.iter().map(|it| (*it, rig.world.disk(*it).clone())));
        rig.run(wait);
        rig.world.with(rig.desk, |desk, _| desk.0.rotate());
        rig.until(40, "the new card comes", |rig| card(rig).serial == 1);
        rig.world.kill(rig.desk);
        rig.send("tip");
        rig.until(40, "it is stored", |rig| rig.state() == Progress::Stored);
        let lost = card(&rig);
        rig.stop();

        let all = [&servers[..], &newsroom].concat();
        all.iter().for_each(|node| rig.world.kill(*node));
        for (node, file) in servers.iter().flat_map(|it| [(it, "key-ring"), (it, "replica-writes")])
        {
            lanternwire_machine::Disk::remove(rig.world.disk(*node), file).unwrap();
        }
        copies.into_iter().for_each(|(node, disk)| *rig.world.disk(node) = disk);
        all.iter().for_each(|node| rig.world.start(*node).unwrap());
        rig.world.with(rig.desk, |desk, _| desk.0.rotate());
        rig.run(40);
        rig.start();
        rig.run(100);
        // If the lost card wins the tie, the desk says that it must take over.
        if rig.world.status(rig.desk)["displaced"] == false {
            assert!(card(&rig).serial == lost.serial && card(&rig) != lost);
            return assert_eq!(rig.tips(), ["tip"]);
        }
    }
    panic!("the new card never won the tie");
}
