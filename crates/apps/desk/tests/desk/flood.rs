//! A desk or a mailbox that junk has filled.

use std::cell::RefCell;
use std::rc::Rc;

use lanternwire_machine::{Input, Machine};
use lanternwire_message::Cell;
use lanternwire_post::talk::Talk;
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::Message;
use lanternwire_world::Fate;

use super::*;

fn skip_the_work(office: &mut Office, text: &str) {
    let rig = &mut office.rig;
    let card = NewsroomCard { work_bits: 0, ..rig.keys().card(MAILBOX).unwrap().clone() };
    let tip = rig.conversation().write(&rig.params.clone(), &card, rig.round(), text, &mut rig.rng);
    assert!(rig.store(0, &tip.unwrap()));
}

#[test]
fn a_filling_desk_leaves_the_cheapest_tips_first_and_fetches_them_once_it_has_room() {
    let tiers = [(1_000_000, 3, false), (100_000, 2, true), (15_000, 1, true), (9_000, 0, true)];
    for (room, taken, warns) in tiers {
        let mut office = office();
        let (_, bulk) = office.tip(&"x".repeat(10_000));
        let (mut source, live) = office.tip("live");
        office.change(live, Change::Star(true));
        office.with(|desk, _, _| desk.set_room(room));
        office.follow_up(&mut source, "walrus of a live thread");
        office.tip("walrus that did the work");
        skip_the_work(&mut office, "walrus that did none");
        office.rig.run(4);
        let held = |office: &mut Office| {
            [Folder::Inbox, Folder::Junk]
                .map(|it| office.list(it, "walrus").total)
                .iter()
                .sum::<usize>()
        };
        assert_eq!((held(&mut office), office.warns("leaves")), (taken, warns), "in {room} bytes");

        office.restart();
        office.with(|desk, ada, io| desk.erase(ada, &[bulk], io)).unwrap();
        office.rig.run(6);
        assert_eq!((held(&mut office), office.warns("leaves")), (3, false));
        assert_eq!(office.states(live), [State::Unread; 2]);
    }
}

#[test]
fn a_desk_says_when_its_mailbox_is_so_full_that_it_rations_tips() {
    let mut office = office();
    office.tip("tip");
    assert!(!office.warns("ration"));
    let (desk, replica) = (office.desk.0, office.rig.replicas[0].0);
    let caught = Rc::new(RefCell::new(None));
    let catch = caught.clone();
    office.rig.world.watch(move |passing| {
        if (passing.from, passing.to) == (replica, desk)
            && let Ok(Message::Private(private)) = codec::decode(passing.bytes)
            && let Some(Talk::Listing(listing)) = Talk::decode(&private)
        {
            catch.replace(Some(listing));
            return Fate::Lose;
        }
        Fate::Pass
    });
    office.rig.run(3);
    let mut listing = caught.take().unwrap();
    listing.is_flooded = true;
    let bytes = Talk::Listing(listing).encode(&office.rig.params, 1);
    let from = office.rig.coalition.newsrooms[0].replicas[0].id();
    office.with(|desk, _, io| desk.handle(Input::Peer { from, bytes }, io));
    assert!(office.warns("ration"));
}

#[test]
fn a_desk_blames_its_disk_for_a_pool_that_does_not_fit_until_it_does() {
    let mut office = office();
    let disk = office.rig.world.disk(office.desk);
    // Enough for the desk's own files, and too little for the pool even in shares.
    disk.set_capacity(Some(disk.bytes_used() + (1 << 20)));
    office.rig.run(60);
    assert!(!office.warns("disk is full"));
    let rig = &mut office.rig;
    let cell = |number: u32| Cell(Box::new(std::array::from_fn(|at| number.to_le_bytes()[at % 4])));
    for (replica, lot) in (0..3).flat_map(|replica| (0..520).map(move |lot| (replica, lot))) {
        let from = rig.coalition.newsrooms[0].replicas[(replica + 1) % 3].id();
        let cells = (64 * lot..).take(64).map(cell).collect();
        let bytes = Talk::Cells { id: 0, round: rig.round(), cells }.encode(&rig.params, 0);
        rig.world
            .with(rig.replicas[replica], |one, io| one.handle(Input::Peer { from, bytes }, io));
    }
    for has_room in [false, true] {
        office.rig.run(60);
        let is_blamed = office.report().line == Line::DiskFailing;
        assert_eq!((is_blamed, office.warns("disk is full")), (!has_room, !has_room));
        office.rig.world.disk(office.desk).set_capacity(None);
    }
}
