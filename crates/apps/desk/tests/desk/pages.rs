//! The desk's pages over HTTP, with no network behind them.

use lanternwire_desk::Query;
use lanternwire_message::{Body, MAX_TEXT};

use crate::site::{PASSPHRASE, TIP, is_login, site, site_with};

#[test]
fn nothing_shows_or_changes_without_a_login_and_a_wrong_name_looks_like_a_wrong_passphrase() {
    let site = site();
    let (mut ada, _) = site.sign_in("Ada", PASSPHRASE);
    let (mut stranger, wrong_passphrase) = site.sign_in("Ada", "not the passphrase");
    let unnumbered = |page: &str| {
        let (before, number) = page.split_once("name=\"page\" value=\"").unwrap();
        [before, number.trim_start_matches(char::is_numeric)].concat()
    };
    let wrong_name = site.sign_in("Eve", PASSPHRASE).1.replace("Eve", "Ada");
    assert_eq!(unnumbered(&wrong_name), unnumbered(&wrong_passphrase));
    for path in ["/", "/pulse", "/settings", &format!("/?thread={}", site.thread)] {
        assert!(is_login(&stranger.get(path)), "{path}");
    }
    let page = ada.open();
    for verb in ["delete", "json"] {
        assert!(is_login(&stranger.submit(&page, "reader", &[("verb", verb)])), "{verb}");
    }
    assert!(is_login(&stranger.post("/settings", &[("verb", "backup")])));
    assert!(is_login(&stranger.post("/lock", &[])));
    assert!(ada.get("/").contains("alert(1)"));
    assert!(is_login(&ada.post("/lock", &[])) && is_login(&ada.get("/")));
}

#[test]
fn a_tip_is_exact_and_inert_on_every_page_and_nothing_comes_from_outside() {
    let site = site();
    let (mut ada, inbox) = site.sign_in("", PASSPHRASE);
    let pages = [
        inbox,
        ada.act("notes", TIP),
        ada.act("reply", TIP),
        ada.post("/search", &[("words", "<script>alert")]),
    ];
    for page in &pages {
        assert!(page.contains("&lt;script&gt;alert(1)&lt;/script&gt; مرحبا 你好 👩‍👩‍👧"));
        assert_eq!(page.matches("<script").count(), 2, "the session's and the page's own");
    }
    for text in
        pages.into_iter().chain(["/settings", "/desk.css", "/desk.js"].map(|path| ada.get(path)))
    {
        assert!(!text.contains("://") && !text.contains("url("));
    }
}

#[test]
fn a_reply_that_is_too_long_is_refused_whole_and_given_back() {
    let site = site();
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    let long = "é".repeat(MAX_TEXT / 2 + 1);
    let page = ada.act("reply", &long);
    assert!(
        page.contains("send it in several parts") && page.contains(&format!("{long}</textarea>"))
    );
    ada.act("reply", "two\r\nlines");
    let export: serde_json::Value = serde_json::from_str(&ada.act("json", "")).unwrap();
    assert_eq!(export[0]["messages"].as_array().unwrap().len(), 2);
    assert_eq!(export[0]["messages"][1]["text"], "two\nlines");
}

#[test]
fn removing_a_colleague_or_changing_a_passphrase_ends_the_old_sessions() {
    let site = site();
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    ada.add("Bo");
    let (mut bo, inbox) = site.sign_in("bo", PASSPHRASE);
    assert!(inbox.contains("alert(1)"));
    assert!(bo.set(&[("verb", "backup")]).contains("Only an administrator"));
    let his = bo.open();
    ada.set(&[("verb", "remove"), ("name", "Bo")]);
    assert!(is_login(&bo.get("/")) && is_login(&bo.submit(&his, "reader", &[("verb", "delete")])));

    let (mut elsewhere, new) = (site.sign_in("Ada", PASSPHRASE).0, "a quite different passphrase");
    ada.set(&[("verb", "passphrase"), ("passphrase", new), ("again", new)]);
    assert!(ada.get("/").contains("alert(1)") && is_login(&elsewhere.get("/")));
    ada.post("/lock", &[]);
    assert!(is_login(&site.sign_in("Ada", PASSPHRASE).1));
    assert!(site.sign_in("Ada", new).1.contains("alert(1)"));
}

#[test]
fn delete_all_takes_what_its_own_tab_found_after_listing_it_and_can_be_undone() {
    let site = site_with(&[["real tip"; 4].as_slice(), &["spam offer"; 120]].concat());
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    let spam = ada.post("/search", &[("words", "spam")]);
    ada.post("/search", &[("words", "real")]);
    let question = ada.submit(&spam, "threads", &[("verb", "sweep")]);
    assert!(question.contains("Delete 120 threads?") && !question.contains("real tip"));
    assert_eq!(question.matches("spam offer").count(), 120);
    assert!(ada.get("/").contains("spam offer"), "nothing goes before the answer");

    ada.submit(&question, "question", &[]);
    let done = ada.submit(&question, "question", &[]);
    assert!(done.contains("Deleted 120 threads."), "a second click is answered as the first was");
    let inbox = ada.get("/");
    assert_eq!((inbox.matches("real tip").count(), inbox.matches("spam offer").count()), (4, 0));
    assert!(ada.submit(&done, "flash", &[("verb", "undo")]).contains("Brought back 120 threads."));
}

#[test]
fn delete_all_on_a_search_from_an_earlier_sign_in_takes_nothing() {
    let site = site_with(&["real tip", "spam offer"]);
    let spam = site.sign_in("", PASSPHRASE).0.post("/search", &[("words", "spam")]);
    let page = site.sign_in("", PASSPHRASE).0.submit(&spam, "threads", &[("verb", "sweep")]);
    assert!(page.contains("out of date") && page.contains("real tip"));
}

#[test]
fn backups_and_staff_changes_need_the_passphrase_again_and_a_new_one_is_typed_twice() {
    let site = site();
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    assert!(ada.add("Bo").contains("Added.") && ada.add("Bo").contains("Added."), "it acts once");
    let new = [("passphrase", PASSPHRASE), ("again", PASSPHRASE)];
    for (verb, name) in [("backup", ""), ("add", "Eve"), ("remove", "Bo"), ("passphrase", "")] {
        let fields = [[("verb", verb), ("name", name)], new].concat();
        assert!(ada.post("/settings", &fields).contains("not your passphrase"), "{verb}");
    }
    for verb in ["add", "passphrase"] {
        let fields =
            [("verb", verb), ("name", "Eve"), new[0], ("again", "lantern wire harbor heron")];
        assert!(ada.set(&fields).contains("passphrases differ"), "{verb}");
    }
    let settings = ada.get("/settings");
    assert!(settings.contains("Bo") && !settings.contains("Eve"));
    assert!(ada.set(&[("verb", "backup")]).starts_with("lanternwire/1/desk-backup"));
}

#[test]
fn a_reply_whose_form_comes_again_after_a_new_sign_in_is_sent_once_and_the_same_text_twice_is_two()
{
    let site = site();
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    let (page, send) = (ada.open(), [("verb", "reply"), ("reply", "Thank you")]);
    ada.submit(&page, "reader", &send);
    let page = site.sign_in("", PASSPHRASE).0.submit(&page, "reader", &send);
    assert_eq!(page.matches("Thank you</div>").count(), 1);
    assert!(!page.contains("Thank you</textarea>"));
    assert_eq!(ada.submit(&page, "reader", &send).matches("Thank you</div>").count(), 2);
}

#[test]
fn text_that_comes_after_a_lock_goes_back_to_its_writer_alone() {
    let site = site();
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    ada.add("Bo");
    let (page, late) = (ada.open(), [("verb", "reply"), ("reply", "Meet me on Friday")]);
    ada.post("/lock", &[]);
    let door = ada.submit(&page, "reader", &late);
    assert!(is_login(&door) && door.contains("not sent") && !door.contains("Friday"));
    let (mut bo, _) = site.sign_in("Bo", PASSPHRASE);
    assert!(is_login(&bo.submit(&page, "reader", &late)) && !bo.open().contains("Friday"));
    assert!(site.sign_in("Ada", PASSPHRASE).1.contains("Meet me on Friday</textarea>"));
}

#[test]
fn text_for_a_thread_that_has_been_erased_is_given_back() {
    let site = site();
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    let (page, question) = (ada.open(), ada.act("delete", ""));
    ada.submit(&question, "question", &[("erase", "on")]);
    let answer = ada.submit(&page, "reader", &[("verb", "notes"), ("notes", "Ask the clerk")]);
    assert!(answer.contains("Nothing was sent or saved") && answer.contains("Ask the clerk"));
}

#[test]
fn undo_brings_back_its_own_deletion_though_the_source_has_written_again() {
    let site = site_with(&["first words"]);
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    let mut delete = || {
        let question = ada.act("delete", "");
        ada.submit(&question, "question", &[])
    };
    let first = delete();
    site.follow_up(1, "second words");
    delete();
    site.follow_up(2, "third words");
    assert!(ada.submit(&first, "flash", &[("verb", "undo")]).contains("Brought back 1 thread."));
    let thread = ada.open();
    let shown = ["first words", "second words", "third words"].map(|text| thread.contains(text));
    assert_eq!(shown, [true, false, true]);
}

#[test]
fn a_page_of_a_deleted_thread_erases_and_undeletes_that_one_though_the_source_has_written_again() {
    let site = site_with(&["first words"]);
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    let question = ada.act("delete", "");
    ada.submit(&question, "question", &[]);
    let deleted = ada.open();
    site.follow_up(1, "second words");
    let question = ada.submit(&deleted, "reader", &[("verb", "erase")]);
    assert!(question.contains("first words") && !question.contains("second words"));
    let name = site.thread.to_string();
    let login = site.service.sign_in("Ada", PASSPHRASE).unwrap();
    assert!(
        site.service.with(move |desk, _| desk.find_deleted(&login, &name)).is_ok(),
        "so can a command"
    );
    let thread = ada.submit(&deleted, "reader", &[("verb", "undelete")]);
    assert!(thread.contains("first words") && thread.contains("second words"));
}

#[test]
fn keep_both_keeps_every_line_of_each_and_their_common_start_once() {
    let site = site();
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    for (start, theirs, mine) in [
        ("", "Rang\nThe clerk\nconfirms", "Rang\nThe mayor\nconfirms"),
        ("To check\n", "The date\n\ndone", "The sum\n\ndone"),
    ] {
        let stale = ada.act("notes", start);
        ada.act("notes", &format!("{start}{theirs}"));
        let notes = format!("{start}{mine}");
        let choice = ada.submit(&stale, "reader", &[("verb", "notes"), ("notes", &notes)]);
        let page = ada.submit(&choice, "reader", &[("verb", "both-notes"), ("notes", &notes)]);
        assert!(page.contains(&format!(">\n{start}{theirs}\n{mine}</textarea>")), "{start}");
    }
}

#[test]
fn a_reply_that_one_tab_has_sent_is_neither_kept_nor_sent_again_by_another() {
    for (typed_there, verb) in [("Helo", "star"), ("Hello", "star"), ("Hello", "reply")] {
        let site = site();
        let (mut ada, _) = site.sign_in("", PASSPHRASE);
        let here = ada.open();
        ada.submit(&here, "reader", &[("verb", "draft"), ("reply", "Helo")]);
        let there = ada.open();
        ada.submit(&there, "reader", &[("verb", "hold"), ("reply", typed_there)]);
        ada.submit(&here, "reader", &[("verb", "reply"), ("reply", "Hello")]);
        assert!(!ada.open().contains("lo</textarea>"), "{typed_there}");
        let page = ada.submit(&there, "reader", &[("verb", verb), ("reply", typed_there)]);
        assert!(!page.contains("lo</textarea>"), "{typed_there}, {verb}");
        assert_eq!(page.matches("Hello</div>").count(), 1);
    }
}

#[test]
fn a_new_colleague_gets_nothing_that_a_removed_one_of_the_same_name_typed() {
    let site = site();
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    ada.add("Bo");
    let (mut bo, _) = site.sign_in("Bo", PASSPHRASE);
    let page = bo.act("draft", "Kept on Friday");
    ada.set(&[("verb", "remove"), ("name", "Bo")]);
    bo.submit(&page, "reader", &[("verb", "draft"), ("reply", "Late on Friday")]);
    // In another order, since a form that comes again is not acted on again.
    ada.set(&[("verb", "add"), ("passphrase", PASSPHRASE), ("again", PASSPHRASE), ("name", "Bo")]);
    let (mut successor, _) = site.sign_in("Bo", PASSPHRASE);
    assert!(!successor.open().contains("Friday"));
    assert!(!successor.post("/logout", &[]).contains("not sent"), "nobody is left to fetch it");
}

#[test]
fn text_that_a_change_of_passphrase_cut_off_goes_back_to_its_writer() {
    let site = site();
    let ((mut here, _), (mut there, _)) =
        (site.sign_in("", PASSPHRASE), site.sign_in("", PASSPHRASE));
    let (page, new) = (there.open(), "a quite different passphrase");
    here.set(&[("verb", "passphrase"), ("passphrase", new), ("again", new)]);
    assert!(is_login(&there.submit(&page, "reader", &[("verb", "draft"), ("reply", "Friday")])));
    assert!(site.sign_in("", new).1.contains("Friday</textarea>"));
}

#[test]
fn saving_one_setting_on_an_old_page_does_not_undo_a_change_to_the_other() {
    let site = site();
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    let old = ada.get("/settings");
    ada.set(&[("verb", "rules"), ("retention_days", "365"), ("work_bits", "0")]);
    let page = ada.submit(&old, "limits", &[("retention_days", "90"), ("work_bits", "17")]);
    assert!(page.contains("value=\"365\"") && page.contains("value=\"17\""));
}

#[test]
fn every_format_of_export_has_the_notes() {
    let site = site();
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    let page = ada.act("notes", "=Ask the clerk");
    let mut export = |verb| ada.submit(&page, "reader", &[("verb", verb)]);
    assert!(export("txt").contains("=Ask the clerk") && export("json").contains("=Ask the clerk"));
    assert!(export("csv").contains(r#""notes","Ada","","'=Ask the clerk""#));
}

#[test]
fn keep_both_does_not_repeat_a_last_line_that_both_added_to() {
    let site = site();
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    let stale = ada.act("notes", "To check:");
    ada.act("notes", "To check: the date");
    let notes = ("notes", "To check: the sum");
    let choice = ada.submit(&stale, "reader", &[("verb", "notes"), notes]);
    let page = ada.submit(&choice, "reader", &[("verb", "both-notes"), notes]);
    assert!(page.contains(">\nTo check: the date\nthe sum</textarea>"));
}

#[test]
fn undeleting_leads_to_the_joined_thread_which_is_still_muted() {
    let site = site_with(&["first words"]);
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    ada.act("mute", "");
    let question = ada.act("delete", "");
    ada.submit(&question, "question", &[]);
    site.follow_up(1, "second words");
    let deleted = ada.get("/?folder=deleted");
    let id = deleted.split("id=\"row-").nth(1).unwrap().split('"').next().unwrap();
    let page = ada.get(&format!("/?folder=deleted&thread={id}"));
    let page = ada.submit(&page, "reader", &[("verb", "undelete")]);
    assert!(page.contains("first words</div>") && page.contains("second words</div>"));
    assert!(page.contains("id=\"mute\" name=\"verb\" value=\"unmute\""));
}

#[test]
fn a_page_past_the_end_of_a_list_shows_the_last() {
    let tips = Vec::from_iter((0..51).map(|number| format!("spam offer {number}")));
    let site = site_with(&Vec::from_iter(tips.iter().map(String::as_str)));
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    for offset in [100, usize::MAX] {
        assert!(ada.get(&format!("/?offset={offset}")).contains("51–51 of 51"), "{offset}");
    }
}

#[test]
fn undo_does_not_reverse_a_colleagues_deletion() {
    let site = site();
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    ada.add("Bo");
    let (mut bo, _) = site.sign_in("Bo", PASSPHRASE);
    let (hers, his) = (ada.act("delete", ""), bo.act("delete", ""));
    bo.submit(&his, "question", &[]);
    let done = ada.submit(&hers, "question", &[]);
    assert!(ada.submit(&done, "flash", &[("verb", "undo")]).contains("Nothing came back"));
    assert!(ada.act("delete", "").contains("nothing to delete"));
}

#[test]
fn a_removed_colleagues_page_is_covered_without_scripts() {
    let site = site();
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    ada.add("Bo");
    let (mut bo, _) = site.sign_in("Bo", PASSPHRASE);
    assert!(!bo.get("/curtain").contains("Locked"));
    ada.set(&[("verb", "remove"), ("name", "Bo")]);
    assert!(bo.get("/curtain").contains("Locked") && !ada.get("/curtain").contains("Locked"));
}

#[test]
fn a_reply_of_control_characters_is_empty() {
    let site = site();
    let page = site.sign_in("", PASSPHRASE).0.act("reply", "\u{1} \u{7}\u{1b}");
    assert!(page.contains("empty") && !page.contains("article class=\"newsroom\""));
}

#[test]
fn a_reply_waits_until_its_writer_has_seen_a_colleagues_and_stands_ahead_of_an_unseen_tip() {
    let site = site();
    let (mut ada, _) = site.sign_in("Ada", PASSPHRASE);
    ada.add("Bo");
    let (mut bo, _) = site.sign_in("Bo", PASSPHRASE);
    let (send, before) = ([("verb", "reply"), ("reply", "Do not come")], ada.open());
    bo.act("reply", "Come on Monday");
    let held = ada.submit(&before, "reader", &send);
    assert!(held.contains("Bo has answered") && held.contains("Come on Monday"));
    assert!(held.contains("Do not come</textarea>") && held.matches("<article").count() == 2);
    site.follow_up(1, "May I bring it?");
    let sent = ada.submit(&held, "reader", &send);
    let messages = sent.split("id=\"messages\"").nth(1).unwrap();
    assert!(messages.find("Do not come").unwrap() < messages.find("May I bring it?").unwrap());
}

#[test]
fn what_a_hostile_source_sends_as_a_picture_is_refused_and_is_in_no_page_or_export() {
    let site = site();
    let (mut ada, _) = site.sign_in("Ada", PASSPHRASE);
    let dot = b"GIF89a\x01\0\x01\0\x80\0\0\0\0\0\0\0\0,\0\0\0\0\x01\0\x01\0\0\x02\x02\x44\x01\0;";
    let sound = [lanternwire_picture::prepare(dot).unwrap().jpeg(), b"PAYLOAD"].concat();
    let mut huge = sound.clone();
    let frame = huge.windows(2).position(|marker| marker == [0xff, 0xc2]).unwrap();
    huge[frame + 5..][..4].fill(0x30);
    for (number, sent) in (5..).zip([&sound[..], &huge, b"\xffPAYLOAD", &sound[..frame + 30]]) {
        site.follow_up(number, Body::with_picture(format!("Caption {number}"), sent));
    }
    let page = ada.open();
    assert_eq!(page.matches("That picture is not shown").count(), 3);
    assert_eq!((page.matches("./picture?").count(), page.contains("Caption 7")), (1, true));
    for number in 5..9 {
        let path = format!("/picture?thread={}&message=0{number}{}", site.thread, "01".repeat(15));
        let file = ada.get(&path);
        assert!(
            file.contains(if number == 5 { "IDAT" } else { "damaged" })
                && !file.contains("PAYLOAD")
        );
    }
    for verb in ["txt", "json", "csv", "zip"] {
        let file = ada.submit(&page, "reader", &[("verb", verb)]);
        assert!(file.contains("Caption 7") && file.contains(".png") && !file.contains("PAYLOAD"));
        assert_eq!(file.matches("Refused, because").count(), if verb == "zip" { 3 } else { 0 });
    }
}

#[test]
fn a_hold_that_passes_over_a_thread_which_a_colleague_has_deleted_says_so() {
    let site = site_with(&["first words", "other words"]);
    let (mut ada, list) = site.sign_in("", PASSPHRASE);
    let (login, first) = (site.service.sign_in("", PASSPHRASE).unwrap(), site.thread);
    let other = site.service.with(move |desk, io| {
        desk.delete(&login, &[first], io)?;
        desk.list(&login, &Query { limit: 1, ..Query::default() })
    });
    let [first, other] = [first, other.unwrap().threads[0].id].map(|id| id.to_string());
    let page =
        ada.submit(&list, "threads", &[("verb", "hold"), ("thread", &first), ("thread", &other)]);
    assert!(page.contains("left out 1 thread, deleted meanwhile"));
}

#[test]
fn a_sign_in_that_comes_again_gets_its_session_only_with_the_passphrase() {
    let site = site();
    let form = |passphrase| [("page", "7"), ("name", "Ada"), ("passphrase", passphrase)];
    let [mut first, mut second] = [(); 2].map(|()| site.sign_in("Ada", "a slip").0);
    assert!(!is_login(&first.post("/login", &form(PASSPHRASE))));
    assert!(is_login(&second.post("/login", &form("a guess"))));
    assert!(!is_login(&second.post("/login", &form(PASSPHRASE))));
    second.post("/logout", &[]);
    assert!(is_login(&first.get("/")));
}

#[test]
fn a_strangers_wrong_code_is_counted_and_refused_without_opening_a_locked_desk() {
    use lanternwire_desk::{Code, Error, GENESIS};
    let site = site();
    let (service, genesis) = (&site.service, site.service.home().path().join(GENESIS));
    let remotely = |code: &str| service.sign_in_with("Ada", PASSPHRASE, Code::Remote(code.into()));
    // Whatever goes on to open the desk trips over this file.
    let lock = || {
        service.lock();
        std::fs::write(&genesis, "junk").unwrap();
    };
    lock();
    assert!(matches!(remotely("no set-up code"), Err(Error::WrongCode)));

    std::fs::remove_file(&genesis).unwrap();
    let ada = service.sign_in("Ada", PASSPHRASE).unwrap();
    let enrolled = service.with(move |desk, io| {
        let secret = totp_rs::Secret::try_from_base32(desk.offer_factor(&ada, io)?.secret).unwrap();
        let app = totp_rs::Builder::new().with_secret(secret).build().unwrap();
        desk.confirm_factor(&ada, &app.generate(io.now.wall.0.as_secs()).to_string(), io)
    });
    let (spares, _) = enrolled.unwrap();
    lock();
    for _ in 0..5 {
        assert!(matches!(remotely("wrong"), Err(Error::WrongCode)));
    }
    assert!(matches!(remotely("wrong"), Err(Error::TooManyCodes(_))));

    std::fs::remove_file(&genesis).unwrap();
    remotely(&spares[0]).unwrap();
    service.lock();
    assert!(matches!(remotely(&spares[0]), Err(Error::WrongCode)), "it was spent");
}
