//! Restricted threads, those that are written to a reporter, labels and names.

use lanternwire_desk::*;
use lanternwire_machine::Io;
use lanternwire_message::{Body, Conversation, Era};
use lanternwire_rig::newsroom::MAILBOX;
use serde_json::json;

use crate::office::{Office, PASSPHRASE, office};

fn restrict(names: &[&str]) -> Change {
    let restrict_to = Some(names.iter().map(|name| name.to_string()).collect());
    Change::Details(Details { restrict_to, ..Details::default() })
}

fn describe(title: &str, labels: &[&str]) -> Change {
    let add_labels = labels.iter().map(|label| label.to_string()).collect();
    Change::Details(Details { title: Some(title.into()), add_labels, ..Details::default() })
}

/// All that a member gets by asking about everything, and by trying every act on one thread.
fn probe(desk: &mut Desk, me: &Login, id: ThreadId, names: &[&str], io: &mut Io) -> Vec<String> {
    fn said<T: serde::Serialize>(result: Result<T, Error>) -> String {
        result.map_or_else(|why| why.to_string(), |value| json!(value).to_string())
    }
    let (mut all, ids, report) = (Vec::new(), [id], desk.report(me).unwrap());
    for (folder, search) in Folder::ALL.into_iter().flat_map(|it| [(it, ""), (it, "ledger")]) {
        let query = Query { folder, search: search.into(), limit: 50, ..Query::default() };
        all.push(said(desk.list(me, &query)));
        all.push(said(desk.plan_sweep(me, &query, u64::MAX).map(|it| (it.spared, it.rows))));
    }
    for name in names {
        all.extend([desk.find(me, name), desk.find_to_erase(me, name, 0)].map(said));
    }
    all.extend([
        said(Ok((report.threads, report.labels))),
        said(desk.counts(me)),
        said(desk.digest(me, io.now.steady)),
        said(desk.thread(me, id)),
        said(desk.read(me, id, io)),
        said(desk.copies_of(me, id).map(drop)),
        said(desk.with_copies(me, &ids, u64::MAX)),
        said(desk.plan_deletion(me, &ids).map(|it| it.rows)),
        said(desk.export(me, &ids, io)),
        said(desk.reply(me, id, "who are you?", io)),
        said(desk.change(me, &ids, restrict(&[]), io)),
        said(desk.change(me, &ids, Change::Hold(true), io)),
        said(desk.delete(me, &ids, io)),
        said(desk.undelete(me, &ids, io)),
        said(desk.erase(me, &ids, io)),
        said(desk.log(me)),
    ]);
    all
}

fn sees(office: &mut Office, who: &Login) -> usize {
    let query = Query { folder: Folder::All, ..Query::default() };
    office.with(|desk, _, _| desk.list(who, &query)).unwrap().total
}

#[test]
fn to_an_administrator_who_is_left_out_a_restricted_thread_is_one_that_never_came() {
    let mut office = office();
    let (bo, (mut source, thread)) = (office.hire_bo(), office.tip("the ledger"));
    office.tip("for all");
    let name = office.with(|desk, ada, _| desk.thread(ada, thread)).unwrap().name;
    let names = [&*name, "The clerk", &thread.to_string()];
    let change = |office: &mut Office, change| {
        office.with(|desk, _, io| desk.change(&bo, &[thread], change, io)).unwrap();
    };
    change(&mut office, describe("The clerk", &["harbour"]));
    change(&mut office, restrict(&["bo"]));
    // A follow-up to a deleted thread opens another.
    office.with(|desk, _, io| desk.delete(&bo, &[thread], io)).unwrap();
    office.follow_up(&mut source, "more of the ledger");
    office.restart();
    office.rig.run(4);
    let hidden = office.with(|desk, ada, io| probe(desk, ada, thread, &names, io));
    assert!(hidden.iter().all(|answer| !answer.contains(&name)), "not even in the log");

    let (untouched, both) = office.with(|desk, _, _| {
        let both = [desk.find_deleted(&bo, "the clerk").unwrap(), thread];
        (desk.thread(&bo, thread).unwrap(), both)
    });
    assert!(!untouched.held && !untouched.deleted && untouched.restricted_to.unwrap() == ["Bo"]);
    assert!(matches!(untouched.messages[..], [MessageView { state: State::Unread, .. }]));
    assert_eq!(office.with(|desk, _, io| desk.erase(&bo, &both, io)).unwrap(), 2);
    let mut gone = office.with(|desk, ada, io| probe(desk, ada, thread, &names, io));
    assert!(!gone.pop().unwrap().contains(&name), "the log counts an erasure, and names nothing");
    assert_eq!(hidden[..gone.len()], gone);
}

#[test]
fn a_thread_whose_last_reader_is_removed_falls_to_the_administrators_and_not_to_a_namesake() {
    let mut office = office();
    let (bo, ada, (_, thread)) = (office.hire_bo(), office.ada.clone(), office.tip("tip"));
    office.change(thread, Change::Assign(Some("Ada".into())));
    let mut change = |change| office.with(|desk, _, io| desk.change(&bo, &[thread], change, io));
    assert!(matches!(change(restrict(&["Bo", "Cy"])), Err(Error::NoMember(name)) if name == "Cy"));
    change(restrict(&["Bo"])).unwrap();
    assert!(matches!(change(Change::Assign(Some("ada".into()))), Err(Error::NotInAudience(_))));
    let backup = office.backup();
    office.restore(&backup);
    assert_eq!([&ada, &bo].map(|who| sees(&mut office, who)), [0, 1]);
    assert_eq!(office.with(|desk, _, _| desk.thread(&bo, thread)).unwrap().assignee, None);

    office.with(|desk, ada, io| desk.remove_member(ada, "Bo", io)).unwrap();
    let namesake = office.hire_bo();
    assert_eq!([&ada, &namesake].map(|who| sees(&mut office, who)), [1, 0]);
    office.change(thread, restrict(&[]));
    let disk = office.disk();
    let namesake = office.opens(disk, "Bo", PASSPHRASE).unwrap();
    assert_eq!(sees(&mut office, &namesake), 1);
}

#[test]
fn a_name_and_labels_find_a_thread_and_a_wrong_one_changes_nothing() {
    let mut office = office();
    let (first, second) = (office.tip("one").1, office.tip("two").1);
    office.change(first, describe(" The  clerk ", &["Port Authority", "légal"]));
    office.change(second, describe("", &["LEGAL", "legal"]));
    let many = ["1", "2", "3", "4", "5", "6", "7"];
    for wrong in [describe("New", &["a,b"]), describe("New", &many), describe("\x1b[2J", &["new"])]
    {
        assert!(office.with(|desk, ada, io| desk.change(ada, &[first], wrong, io)).is_err());
    }
    office.restart();
    let labels =
        json!([{"label": "légal", "threads": 2}, {"label": "Port Authority", "threads": 1}]);
    assert_eq!(json!(office.report().labels), labels);
    assert_eq!(office.with(|desk, ada, _| desk.find(ada, "the CLERK")).unwrap(), first);
    assert_eq!(office.previews(Folder::All, "clerk legal"), ["one"]);
    let query = Query { label: Some(label_mark("port authority")), limit: 9, ..Query::default() };
    let rows = office.with(|desk, ada, _| desk.list(ada, &query)).unwrap().threads;
    assert!(matches!(&rows[..], [only] if only.title.as_deref() == Some("The clerk")));
    let views = office.with(|desk, ada, io| desk.export(ada, &[first], io)).unwrap();
    for export in [Format::Txt, Format::Csv, Format::Json].map(|format| format.write(&views)) {
        assert!(export.contains("The clerk") && export.contains("Port Authority"));
    }
}

fn write_to(office: &mut Office, source: &mut Conversation, recipient: &str, text: &str) {
    let (card, rig) = (office.rig.keys().card(MAILBOX).unwrap().clone(), &mut office.rig);
    source.work(&card, u64::MAX);
    let heading = source.begin(Era::of(&rig.params, rig.round()), 0, &mut rig.rng);
    let body = Body::from(text).to(Some(recipient));
    let tip = source.seal(&rig.params, &card, heading, body, &mut rig.rng);
    assert!(rig.store(0, &tip));
    rig.run(2);
}

fn list(office: &mut Office, name: &str, about: &str) -> Result<(), Error> {
    office.with(|desk, ada, io| desk.add_recipient(ada, (name, about), &["bo".into()], io))
}

fn on_the_card(office: &mut Office) -> Vec<String> {
    office.rig.run(6);
    let words = office.rig.keys().card(MAILBOX).unwrap().words.clone();
    words.recipients.into_iter().map(|one| one.name).collect()
}

#[test]
fn a_thread_that_is_written_to_a_reporter_starts_restricted_even_after_an_erasure() {
    let mut office = office();
    let (both, mut source) = ([office.ada.clone(), office.hire_bo()], office.rig.conversation());
    let (bo, thread) = (&both[1], [source.thread()]);
    let seen = |office: &mut Office| both.each_ref().map(|who| sees(office, who));
    list(&mut office, "Courts", "Trials and the police").unwrap();
    assert_eq!(on_the_card(&mut office), ["Courts"]);
    write_to(&mut office, &mut source, "Courts", "first");
    assert_eq!(seen(&mut office), [0, 1]);

    office.with(|desk, _, io| desk.change(bo, &thread, restrict(&[]), io)).unwrap();
    write_to(&mut office, &mut source, "Courts", "second");
    assert_eq!(seen(&mut office), [1, 1], "a follow-up undoes nothing");

    office.with(|desk, _, io| desk.erase(bo, &thread, io)).unwrap();
    office.with(|desk, ada, io| desk.remove_recipient(ada, "courts", io)).unwrap();
    assert!(on_the_card(&mut office).is_empty());
    office.restart();
    write_to(&mut office, &mut source, "Courts", "third");
    assert_eq!(seen(&mut office), [0, 1]);
}

#[test]
fn a_restored_desk_keeps_the_cards_list_and_shows_a_later_reporters_tips_to_administrators_alone() {
    let mut office = office();
    let (both, backup) = ([office.ada.clone(), office.hire_bo()], office.backup());
    list(&mut office, "Courts", "").unwrap();
    assert_eq!(on_the_card(&mut office), ["Courts"]);
    office.restore(&backup);
    office.take_over();
    assert_eq!(on_the_card(&mut office), ["Courts"]);
    let mut source = office.rig.conversation();
    write_to(&mut office, &mut source, "Courts", "tip");
    assert_eq!(both.each_ref().map(|who| sees(&mut office, who)), [1, 0]);
    assert_eq!(office.report().recipients[0].staff, ["Ada"]);
}

#[test]
fn a_list_that_the_card_has_no_room_for_is_refused_and_a_reporter_who_leaves_comes_off_it() {
    let mut office = office();
    office.hire_bo();
    office.with(|desk, ada, io| desk.set_hand_over(ada, &"x".repeat(470), io)).unwrap();
    list(&mut office, "Bo", "Courts").unwrap();
    assert!(matches!(list(&mut office, "Sport", ""), Err(Error::LongWords(503))));
    assert_eq!(on_the_card(&mut office), ["Bo"]);
    office.with(|desk, ada, io| desk.remove_member(ada, "Bo", io)).unwrap();
    assert!(on_the_card(&mut office).is_empty());
}

#[test]
fn everyone_learns_that_a_restricted_tip_has_been_unread_for_three_days_and_no_more_than_that() {
    let mut office = office();
    let (bo, mut source) = (office.hire_bo(), office.rig.conversation());
    let told = |office: &mut Office| {
        let digest = office.with(|desk, ada, io| desk.digest(ada, io.now.steady)).unwrap();
        assert!(!digest.contains("Courts") && !office.warns("Courts"));
        [digest.contains("unread for 3 days"), office.warns("unread for 3 days")]
    };
    list(&mut office, "Courts", "").unwrap();
    assert_eq!(on_the_card(&mut office), ["Courts"]);
    write_to(&mut office, &mut source, "Courts", "tip");
    office.tip("for all");
    office.leap(2);
    assert_eq!(told(&mut office), [false; 2]);
    office.leap(1);
    assert_eq!(told(&mut office), [true; 2]);
    office.with(|desk, _, io| desk.read(&bo, source.thread(), io)).unwrap();
    assert_eq!(told(&mut office), [false; 2]);
}
