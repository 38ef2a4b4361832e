//! A thief who has the desk's key, and writes under the desk's own token.

use lanternwire_machine::{Input, Machine};
use lanternwire_message::{Table, period_rounds};
use lanternwire_post::download::Paged;
use lanternwire_post::edition::{Blob, Edition, Whole};
use lanternwire_post::fencing::FencingToken;
use lanternwire_post::note::{Heading, NoteName};
use lanternwire_post::papers::Papers;
use lanternwire_post::talk::Talk;
use lanternwire_protocol::{Params, Signed};
use lanternwire_rig::newsroom::{MAILBOX, Rig};

use crate::tables::offers;
use crate::{desk_key, newsroom, newsroom_with};

/// Says it to every replica, in the desk's name.
fn say(rig: &mut Rig, talk: &Talk) {
    let (from, bytes) = (rig.desk_id(), talk.encode(&rig.params, 0));
    for replica in rig.replicas.clone() {
        rig.world.with(replica, |it, io| {
            it.handle(Input::Peer { from, bytes: bytes.clone() }, io);
            it.poll(io);
        });
    }
}

/// The one under which the desk writes its next table.
fn token(rig: &mut Rig) -> Option<Signed<FencingToken>> {
    let offered = offers(rig);
    rig.run(period_rounds(&rig.params) + 1);
    offered.take().remove(0).heading.token
}

/// An empty one, whose letters the desk can't open. It wins a tie with any of this round.
fn post_a_rivals_table(rig: &mut Rig, token: Option<Signed<FencingToken>>) {
    let table = Table::build(&rig.params.clone(), rig.round(), &[], 0, &mut rig.rng);
    let name = NoteName { writer: u64::MAX, serial: rig.round().0 << 16 };
    let blobs @ [letters, rows] = [Blob::of(&[0]), Blob::of(&table.rows)];
    let heading = Heading { name, token, replaces: Vec::new() };
    let network = rig.coalition.network.id();
    let edition =
        Edition { network, mailbox: MAILBOX, desk: 0, heading, salt: table.salt, rows, letters };
    let whole = Whole { signed: Signed::new(edition, &desk_key(rig)), table, letters: vec![0] };
    say(rig, &Talk::Table(whole.signed.clone().into()));
    for name in blobs.map(|blob| blob.name()) {
        say(rig, &Talk::Page { name, page: 0, bytes: whole.page(name, 0).unwrap() });
    }
}

#[test]
fn a_desk_is_not_done_while_a_rivals_table_answers_in_place_of_its_own() {
    for is_race in [true, false] {
        let (mut rig, desk) = newsroom();
        let mut source = rig.tip(0, "tip");
        rig.run(4);
        let token = token(&mut rig);
        desk.reply(&mut rig, 1, "reply");
        if !is_race {
            rig.run(2);
            desk.unlock(&mut rig, 0);
        }
        post_a_rivals_table(&mut rig, token);
        let (node, patience) = (desk.node, rig.params.rounds(12));
        assert!(rig.world.run_until(patience, |world| world.get(node).unwrap().inbox.is_idle()));
        rig.world.kill(node);
        rig.run(2);
        assert_eq!(desk.replies_stored(), 1);
        assert_eq!(rig.replies(0, &mut source), ["reply"], "side by side: {is_race}");
    }
}

#[test]
fn a_thief_who_signs_the_stolen_key_again_for_longer_does_not_keep_it_in_use() {
    let (mut rig, _desk) =
        newsroom_with(Params { keep_rounds: 60, list_rounds: 30, ..crate::quick() });
    let mut card = rig.keys().card(MAILBOX).unwrap().clone();
    (card.serial, card.lapses) = (card.serial + 1, card.lapses + 1000);
    let token = token(&mut rig);
    let papers =
        Papers { card: Some(Signed::new(card.clone(), &desk_key(&rig))), spares: None, token };
    say(&mut rig, &Talk::Keys { dated: Vec::new(), papers: papers.into() });
    rig.run(70);
    assert!(rig.keys().card(MAILBOX).unwrap().reading_key != card.reading_key);
}
