//! Names as people type them. See "Names" in `docs/spec/documents.md`.

use icu_casemap::CaseMapper;
use icu_normalizer::properties::CanonicalCombiningClassMap;
use icu_normalizer::{ComposingNormalizer, DecomposingNormalizer};
use icu_properties::CodePointSetData;
use icu_properties::props::{Dash, DefaultIgnorableCodePoint};

/// The form in which names are compared and text is searched. Case, spacing, accents, invisible
/// characters, full-width forms and the kind of apostrophe, quotation mark or dash make no
/// difference to it. It is never shown or stored in place of what was typed.
///
/// Authorities must agree on which operators are one, so what this returns is a rule of the network.
pub fn fold(text: &str) -> String {
    let decompose = DecomposingNormalizer::new_nfkd();
    // A spacing acute would decompose into a space and an accent.
    let text = text.replace('´', "'");
    let cased = decompose.normalize(&text);
    let caseless = CaseMapper::new().fold_string(&cased);
    let mut plain = String::with_capacity(caseless.len());
    for letter in decompose.normalize(&caseless).chars().filter(|letter| !is_unread(*letter)) {
        match plainer(letter) {
            Some(other) => plain.push_str(other),
            None => plain.push(letter),
        }
    }
    let words: Vec<_> = plain.split_whitespace().collect();
    ComposingNormalizer::new_nfc().normalize(&words.join(" ")).into_owned()
}

/// Invisible characters, accents, and the optional points of Hebrew and Arabic. Marks that spell a
/// word, such as Indic and Thai vowels and the voicing of kana, have other combining classes.
fn is_unread(letter: char) -> bool {
    let class = CanonicalCombiningClassMap::new().get_u8(letter);
    matches!(class, 1 | 10..=36 | 200..)
        || CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(letter)
}

/// What a plain keyboard has in place of the characters that Unicode doesn't decompose.
fn plainer(letter: char) -> Option<&'static str> {
    Some(match letter {
        '‘' | '’' | '‚' | '‛' | 'ʼ' | 'ʻ' | 'ʹ' | '′' | '`' | '׳' => "'",
        '“' | '”' | '„' | '‟' | '«' | '»' | '״' => "\"",
        'æ' => "ae",
        'đ' | 'ð' => "d",
        'ħ' => "h",
        'ı' => "i",
        'ł' => "l",
        'ø' => "o",
        'œ' => "oe",
        _ if CodePointSetData::new::<Dash>().contains(letter) => "-",
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_name_fold_alike() {
        let names: [(&str, &[&str]); 9] = [
            (
                "cafe hackspace",
                &[
                    "Café Hackspace",
                    "Cafe\u{301} Hackspace",
                    " CAFÉ \t HACKSPACE\n",
                    "Café\u{a0}Hack\u{ad}space\u{200b}",
                    "Ｃａｆé\u{3000}Ｈａｃｋｓｐａｃｅ",
                    "\u{feff}Café \u{200e} Hackspace",
                ],
            ),
            ("siobhan o'brien", &["Siobhán O’Brien", "Siobhan OʼBrien", "Siobhán O´Brien"]),
            ("izmir", &["İzmir", "IZMIR", "ızmır"]),
            ("strasse", &["Straße", "STRAẞE"]),
            ("lodz-tromso", &["Łódź–Tromsø", "Lodz\u{2011}Tromso"]),
            ("οδοσ", &["Οδός", "ΟΔΟΣ"]),
            ("nguyen", &["Nguyễn"]),
            ("محمد", &["مُحَمَّد"]),
            ("ガス", &["ｶﾞｽ", "カ\u{3099}ス"]),
        ];
        for (folded, spellings) in names {
            for spelling in spellings.iter().chain([&folded]) {
                assert_eq!(fold(spelling), folded, "{spelling:?}");
            }
        }
    }

    #[test]
    fn marks_that_spell_a_word_are_kept() {
        for (one, other) in [("कुल", "कल"), ("लक्ष्मी", "लकषमी"), ("ガス", "カス"), ("ดู", "ดุ")]
        {
            assert_ne!(fold(one), fold(other));
        }
        assert!(!fold("한국").contains(&fold("하")));
    }

    /// Authorities and auditors that fold one name differently would build different documents.
    #[test]
    fn a_new_version_of_unicode_has_changed_no_folding() {
        let all: String = ('\0'..=char::MAX).flat_map(|letter| [letter, ' ']).collect();
        let digest = crate::Digest::of("test", &[fold(&all).as_bytes()]);
        assert_eq!(digest.short(), "fe021992");
    }

    #[test]
    fn folding_twice_changes_nothing() {
        for letter in '\0'..'\u{20000}' {
            let once = fold(&format!("a{letter}b"));
            assert_eq!(fold(&once), once, "{letter:?}");
        }
    }
}
