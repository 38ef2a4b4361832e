//! Names, searches and exports, in the forms in which people really type and open them.

use super::*;

#[test]
fn search_finds_a_word_however_its_accents_and_apostrophes_were_typed() {
    let mut office = office();
    let text =
        format!("{}Ask Muñoz, O’Dwyer and D`Arcy in İzmir, cafe\u{301}.", "Well. ".repeat(40));
    let (_, thread) = office.tip(&text);
    office.tip("plain resume of O'Neill");
    for words in
        ["MUÑOZ", "Munoz", "café", "O'Dwyer", "d’arcy", "izmir", "résumé", "O’Neill", "ｐｌａｉｎ"]
    {
        assert_eq!(office.list(Folder::All, words).total, 1, "{words}");
    }
    assert!(office.previews(Folder::All, "munoz")[0].contains("Muñoz"));
    office.change(thread, Change::Notes("See Łukasz".into()));
    assert_eq!(office.list(Folder::All, "lukasz").total, 1);
}

#[test]
fn staff_may_have_any_real_name_and_spellings_of_one_name_are_one_member() {
    let mut office = office();
    let mut add = |name| {
        office.with(|desk, ada, io| desk.add_member(ada, Member::new(name, PASSPHRASE, false)?, io))
    };
    add("Siobhán O'Brien").unwrap();
    add("लक्ष्मी").unwrap();
    assert!(matches!(add("siobhan  o’brien"), Err(Error::NameTaken)));
    let disk = office.disk();
    let login = office.opens(disk, "SIOBHAN O’BRIEN", "ｌａｎｔｅｒｎ\u{3000}wire harbour heron");
    assert_eq!(login.unwrap().name(), "Siobhán O'Brien");
}

#[test]
fn a_name_that_is_blank_or_commands_the_display_is_refused() {
    for name in ["", " ", "\u{3164}", "\u{200b}", ". .", "Ada\u{202e}", "Ada\x1b[2J"] {
        assert!(matches!(Member::new(name, PASSPHRASE, false), Err(Error::BadName)), "{name:?}");
    }
}

#[test]
fn no_cell_of_an_export_is_a_formula_whichever_separator_opens_it() {
    let mut office = office();
    let (_, thread) = office.tip("a;=1+1\n=2+2\r\n +3\t@x;\"=4\";-5");
    let csv = Format::Csv.write(&[office.with(|desk, ada, _| desk.thread(ada, thread)).unwrap()]);
    for cell in csv.split([';', '\t', '\n']) {
        let start = cell.trim_start_matches([' ', '"']);
        assert!(!start.starts_with(['=', '+', '-', '@']), "{cell}");
    }
}

#[test]
fn every_export_says_which_zone_its_days_are_in() {
    let mut office = office();
    let (_, thread) = office.tip("tip");
    let view = [office.with(|desk, ada, _| desk.thread(ada, thread)).unwrap()];
    for format in [Format::Txt, Format::Json, Format::Csv] {
        assert!(format.write(&view).contains("UTC"), "{format:?}");
    }
}

#[test]
fn a_reply_with_nothing_to_see_is_refused() {
    let mut office = office();
    let (_, thread) = office.tip("tip");
    for blank in [" \n", "\u{feff}", "\u{200b}\u{3164}"] {
        assert!(office.with(|desk, ada, io| desk.reply(ada, thread, blank, io)).is_err());
    }
}

#[test]
fn notes_replace_your_own_but_not_a_colleagues() {
    let mut office = office();
    let (_, thread) = office.tip("tip");
    let bo = Member::new("Bo", PASSPHRASE, false).unwrap();
    office.with(|desk, ada, io| desk.add_member(ada, bo, io)).unwrap();
    let disk = office.disk();
    let bo = office.opens(disk, "Bo", PASSPHRASE).unwrap();
    office.change(thread, Change::Notes("a first try".into()));
    office.change(thread, Change::Notes("hers".into()));
    let mut write = |change| office.with(|desk, _, io| desk.change(&bo, &[thread], change, io));
    assert!(matches!(write(Change::Notes("his".into())), Err(Error::ColleaguesNotes)));
    write(Change::Notes("hers, and his".into())).unwrap();
    for (hers, his) in [("verified", "unverified"), ("paid 100", "paid 1000"), ("50", "50,000")] {
        office.change(thread, Change::ReplaceNotes(hers.into()));
        let written =
            office.with(|desk, _, io| desk.change(&bo, &[thread], Change::Notes(his.into()), io));
        assert!(matches!(written, Err(Error::ColleaguesNotes)), "{his}");
    }
}

#[test]
fn search_finds_words_as_they_are_pasted_from_a_document_in_any_script() {
    let mut office = office();
    office.tip("Nothing of the kind, in 17 cases, for 50 people and 1,000 more.");
    for (text, searches) in [
        (
            "The harbour contract",
            &[
                "\"harbour contract\"",
                "harbour, contract",
                "“Harbour—con- tract.”",
                "• (harbour/contract¹)…",
            ][..],
        ),
        ("Acme paid £50,000 in case-7", &["Acme™", "£50,000.", "‘case‑7’", "paid:50,000"]),
        (
            "the procure-\r\nment of well-\nknown ﬁrms",
            &["procurement", "well-known", "firms", "pro\u{ad}curement"],
        ),
        ("港口合\n同已经签署", &["「港口合同」", "港口，签署。", "合同 已经"]),
        ("สัญญาท่าเรือ", &["“ท่า\u{200b}เรือ”"]),
        ("عقـــد الميناء كبير ٢٠٣١", &["«عَقْد»، الميناء؟", "کبیر", "2031", "۲۰۳۱"]),
        ("बंदरगाह का दस्तावेज़", &["बंदरगाह।", "दस्तावेज"]),
        ("ΟΔΟΣ и Ёлка", &["„οδός“;", "«елка»"]),
        ("O'Brien of the co-operative", &["obrien", "O’Brien", "cooperative", "co‑operative"]),
        ("DArcy", &["D'Arcy"]),
        ("a 🐙 and a ∑", &["🐙", "∑"]),
    ] {
        let (_, thread) = office.tip(text);
        for search in searches {
            let found =
                Vec::from_iter(office.list(Folder::All, search).threads.iter().map(|row| row.id));
            assert_eq!(found, [thread], "{search}");
        }
    }
}

#[test]
fn search_lists_apart_what_it_finds_in_deleted_and_a_pasted_pseudonym_names_its_thread() {
    let mut office = office();
    let [kept, deleted] = ["harbour dues", "harbour contract"].map(|text| office.tip(text).1);
    office.with(|desk, ada, io| desk.delete(ada, &[deleted], io)).unwrap();
    let found = office.list(Folder::All, "harbour");
    assert_eq!((found.total, found.total_deleted, found.deleted[0].id), (1, 1, deleted));
    let pasted = format!("“{}”,", found.threads[0].name);
    assert_eq!(office.with(|desk, ada, _| desk.find(ada, &pasted)).unwrap(), kept);
}

#[test]
fn a_passphrase_that_is_easy_to_guess_is_refused() {
    let refusal = |passphrase| Member::new("Siobhán O'Brien", passphrase, false).err();
    for easy in [
        "passwordpassword",
        "password password",
        "q w e r t y u i o p",
        "P@ssw0rd12345!",
        "ｑｗｅｒｔｙｕｉｏｐ１２",
        "aaaaaaaaaaaaaaaaaaaa",
        "Lanternwire2031",
        "siobhan lanternwire",
        "парольпароль",
    ] {
        assert!(matches!(refusal(easy), Some(Error::GuessablePassphrase)), "{easy}");
    }
    assert!(refusal("тихий луг медный фонарь").or(refusal("quiet meadow copper river")).is_none());
}

#[test]
fn search_overlooks_the_signs_inside_a_word_or_a_number_on_either_side() {
    for alike in [
        &["USA", "U.S.A.", "u.s.a"][..],
        &["PhD", "Ph.D."],
        &["50000", "50,000", "50.000", "50’000", "٥٠٬٠٠٠"],
        &["02079460018", "020-7946-0018", "020 7946 0018", "(020) 7946\u{a0}0018"],
        &["2025550123", "202.555.0123"],
        &["0301234567", "030/1234567"],
        &["100000", "1,00,000"],
        &["12/03/2024", "12.03.2024", "12-03-2024"],
        &["AB-1234", "AB1234", "AB-\r\n1234"],
    ] {
        for (search, text) in alike.iter().flat_map(|one| alike.iter().map(move |it| (one, it))) {
            assert_eq!(
                finds(search, &format!("See:{text} 14:00")),
                Some(true),
                "{search} in {text}"
            );
        }
    }
    for (search, other) in [("50,000", "500.00"), ("50000", "500.00"), ("1/12/2024", "11/2/2024")] {
        assert_eq!(finds(search, other), Some(false), "{search}");
    }
    for search in ["U.S.A.", "Ph.D.", "R&D", "1.5"] {
        assert_eq!(finds(search, "A third of a thousand photos, in 2015"), Some(false), "{search}");
    }
}

#[test]
fn search_does_not_take_one_amount_for_another() {
    for pair in [
        ["100000", "1000.00"],
        ["100000", "1.000,00"],
        ["1.5 million", "15 million"],
        ["1,5 million", "15 million"],
        ["250.50", "25050"],
        ["14.30", "1430"],
        ["3-4 million", "34 million"],
        ["1/2", "12"],
        ["2024.50", "202450"],
    ] {
        for [search, other] in [pair, [pair[1], pair[0]]] {
            assert_eq!(
                finds(search, &format!("Paid {other}.")),
                Some(false),
                "{search} in {other}"
            );
        }
    }
    for (search, text) in [
        ("1.5", "1,5"),
        ("1000.00", "1.000,00"),
        ("1000", "1,000.00"),
        ("100000", "1000.00, or 100.000,00"),
        ("14:30", "14.30"),
        ("3-4", "3 - 4"),
        ("0123456789", "01.23.45.67.89"),
        ("+12125550187", "+1 (212) 555-0187"),
        ("0301234567", "030 / 1234567"),
        ("5558675309", "555 - 867 -\n    5309"),
    ] {
        assert_eq!(finds(search, &format!("Paid {text}.")), Some(true), "{search} in {text}");
    }
}

#[test]
fn search_finds_a_month_or_a_time_by_its_digits_and_no_amount_in_a_range() {
    for (search, text, is_found) in [
        ("202403", "2024.03", true),
        ("2024.03", "2024-03", true),
        ("1430", "14:30", true),
        ("930", "9:30", true),
        ("100200", "100 - 200", false),
        ("100200", "100 / 200", false),
        ("100200", "100 200", true),
    ] {
        assert_eq!(finds(search, &format!("See {text}.")), Some(is_found), "{search} in {text}");
    }
}
