//! The words of a search, as people type them or paste them from a document, and where a text has them.
//!
//! Punctuation and symbols only part a search's words. Each word may then be anywhere in a text, even
//! inside a longer one, which is what finds it in scripts that are written without spaces. The text
//! may have signs inside it that the search lacks, and the other way round.

use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, GeneralCategoryGroup, LineBreak};
use lanternwire_protocol::fold;
use regex::{Regex, RegexBuilder};

use crate::Error;

/// In characters.
pub(crate) const MAX_SEARCH: usize = 1000;

#[derive(Default)]
pub(crate) struct Words(Vec<Word>);

/// Folded. It matches plain ASCII as that stands, and any other text once that is [`folded`].
pub(crate) struct Word {
    pattern: Regex,
    /// Or what another spelling would make one, as in 14:30.
    has_a_fraction: bool,
}

impl Words {
    pub(crate) fn of(search: &str) -> Result<Self, Error> {
        if search.chars().count() > MAX_SEARCH {
            return Err(Error::LongSearch);
        }
        let mut words = split(search);
        // A search for nothing but symbols means those.
        if words.is_empty() {
            words.extend(search.split_whitespace().map(plain).filter(|word| !word.is_empty()));
        }
        let compile = |word: &String| {
            let pattern = RegexBuilder::new(&pattern(word)).case_insensitive(true).build();
            let mut groups = word.split(|it: char| it.is_ascii_punctuation()).skip(1);
            let is_short =
                |it: &str| (1..3).contains(&it.bytes().take_while(u8::is_ascii_digit).count());
            let has_a_fraction = groups.any(is_short);
            pattern.map(|pattern| Word { pattern, has_a_fraction })
        };
        words.iter().map(compile).collect::<Result<_, _>>().map(Self).map_err(|_| Error::LongSearch)
    }

    pub(crate) fn all(&self) -> &[Word] {
        &self.0
    }
}

impl Word {
    pub(crate) fn is_in(&self, text: &str) -> bool {
        self.find(text).is_some()
    }

    /// A whole number is not found across a decimal sign.
    fn find(&self, text: &str) -> Option<usize> {
        let mut from = 0;
        loop {
            let found = self.pattern.find_at(text, from)?;
            let mut inside = found.start() + 1..found.end().saturating_sub(1);
            if self.has_a_fraction || !inside.any(|at| is_decimal_sign(text, at)) {
                return Some(found.start());
            }
            from = text.ceil_char_boundary(found.start() + 1);
        }
    }

    /// Where a text has it, or the start of the run of letters that does.
    pub(crate) fn position(&self, text: &str) -> Option<usize> {
        let in_odd_run =
            || odd_runs(text).find(|(_, run)| self.is_in(&plain(run))).map(|(at, _)| at);
        self.find(text).or_else(in_odd_run)
    }
}

/// What matches a folded word, whatever signs stand inside it.
fn pattern(word: &str) -> String {
    const FOR_A_SIGN: &str = r"[[:punct:][:space:]\xa0\u2009\u202f]*";
    const FOR_A_GAP: &str = r"[[:punct:][:space:]\xa0\u2009\u202f]+";
    const FOR_A_POINT: &str = "[[:punct:]]";
    const AT_THOUSANDS: &str = r"(?:[[:punct:]]|[-)]?[[:space:]\xa0\u2009\u202f]{1,2})?";
    const IN_A_LONG_NUMBER: &str = r"(?:[[:punct:]]|[-/()[:space:]\xa0\u2009\u202f]+)?";
    const IN_A_NUMBER: &str = r"[-):]?[[:space:]\xa0\u2009\u202f]{0,2}";
    const IN_A_WORD: &str = r"(?:[[:punct:]]|-[[:space:]]+)?";
    let literal = regex::escape(word);
    let (Some(first), Some(end)) = (word.chars().next(), word.chars().last()) else {
        return literal;
    };
    if !is_letter(first) || !is_letter(end) {
        return literal;
    }
    // Phone numbers are grouped in every way, and Indian amounts in pairs.
    let bare_digits = if word.bytes().all(|one| one.is_ascii_digit()) { word.len() } else { 0 };
    // Nobody groups so few digits, so a sign or a space makes two numbers of them.
    let is_short_number = word.bytes().filter(u8::is_ascii_digit).count() < 4;
    let (mut loose, mut last) = (String::from(first), first);
    for (at, letter) in word.char_indices().skip(1) {
        // Elsewhere a point or a stroke would make it another amount or date.
        let digits_left = word[at..].bytes().take_while(u8::is_ascii_digit).count();
        if is_letter(letter) {
            let is_after_digit = |at: usize| word[..at].ends_with(|it: char| it.is_ascii_digit());
            let sign = at - last.len_utf8();
            loose += match last {
                _ if is_decimal_sign(word, sign) => FOR_A_POINT,
                '0'..='9' if is_short_number && digits_left == 2 => ":?",
                '0'..='9' if is_short_number && digits_left > 0 => "",
                _ if !is_letter(last)
                    && is_short_number
                    && digits_left > 0
                    && is_after_digit(sign) =>
                {
                    FOR_A_GAP
                }
                _ if !is_letter(last) => FOR_A_SIGN,
                '0'..='9' if bare_digits > 6 => IN_A_LONG_NUMBER,
                '0'..='9' if bare_digits == 6 => AT_THOUSANDS,
                '0'..='9' if digits_left % 3 > 0 => IN_A_NUMBER,
                '0'..='9' if digits_left > 0 => AT_THOUSANDS,
                _ => IN_A_WORD,
            };
            loose.push(letter);
        }
        last = letter;
    }
    if word.chars().all(is_letter) {
        return loose;
    }
    // With other signs or none it has to stand alone, or R&D would find "third".
    let unlike = |edge: char| if edge.is_ascii_digit() { "[^0-9]" } else { "[^a-z]" };
    format!("{literal}|(?:^|{}){loose}(?:$|{})", unlike(first), unlike(end))
}

/// As in 1.5 and 1.000,00. A date, a phone number or an Indian amount has the same sign again, and
/// 2024.03 is a month.
fn is_decimal_sign(text: &str, at: usize) -> bool {
    /// Longer than any number that people write.
    const REACH: usize = 32;
    let (before, [sign @ (b'.' | b','), after @ ..]) = text.as_bytes().split_at(at) else {
        return false;
    };
    let digits = after.iter().take(3).take_while(|it| it.is_ascii_digit()).count();
    let is_in_number = |it: &&u8| it.is_ascii_digit() || it.is_ascii_punctuation();
    let number = before.iter().rev().take(REACH).take_while(is_in_number).count();
    let is_again = |pair: &[u8]| pair[0].is_ascii_digit() && pair[1] == *sign;
    let is_month = before.iter().rev().take(5).take_while(|it| it.is_ascii_digit()).count() == 4
        && matches!(before, [.., b'1', b'9', _, _] | [.., b'2', b'0', _, _])
        && *sign == b'.'
        && matches!(after[..digits], [b'0', b'1'..=b'9'] | [b'1', b'0'..=b'2']);
    (1..3).contains(&digits)
        && !is_month
        && before.last().is_some_and(u8::is_ascii_digit)
        && !matches!(after[digits..], [next, b'0'..=b'9', ..] if next == *sign)
        && !before[before.len() - number..].windows(2).any(is_again)
}

/// Whether a search finds a text, or `None` if it is too long.
pub fn finds(search: &str, text: &str) -> Option<bool> {
    let (words, odd) = (Words::of(search).ok()?, folded([text].into_iter()));
    Some(words.0.iter().all(|word| word.position(text).is_some() | word.is_in(&odd)))
}

/// The folded words of a search, or of a thread's name.
pub(crate) fn split(search: &str) -> Vec<String> {
    let letters = Vec::from_iter(search.chars());
    // As in U.S.A. and Ph.D. By itself it would find nearly every text.
    let is_initial = |at: usize| {
        letters[at].is_alphabetic() && !letters.get(at + 1).copied().is_some_and(is_letter)
    };
    let is_kept = |at: usize| {
        let sides = (at.checked_sub(1).map(|at| letters[at]), letters.get(at + 1).copied());
        match sides {
            _ if is_letter(letters[at]) => true,
            (Some(last), Some(next)) if is_letter(last) && is_letter(next) => {
                joins(last, letters[at], next) || (letters[at] == '.' && is_initial(at + 1))
            }
            _ => false,
        }
    };
    let spaced = (0..letters.len()).map(|at| if is_kept(at) { letters[at] } else { ' ' });
    plain(&String::from_iter(spaced)).split_whitespace().map(str::to_owned).collect()
}

/// Whatever of these texts differs from its plain form by more than case, in that form.
pub(crate) fn folded<'a>(texts: impl Iterator<Item = &'a str>) -> String {
    let odd = Vec::from_iter(texts.flat_map(odd_runs).map(|(_, run)| run));
    if odd.is_empty() { String::new() } else { plain(&odd.join(" ")) }
}

/// The words that folding may change, each with its place. One that a line's end has broken is whole again.
fn odd_runs(text: &str) -> impl Iterator<Item = (usize, String)> {
    let mut words = if is_odd(text) { text } else { "" }.split_whitespace().peekable();
    std::iter::from_fn(move || {
        loop {
            let first = words.next()?;
            let (mut last, mut joined) = (first, String::new());
            while let Some(next) = words.peek().copied()
                && let Some(start) = unbroken(last, next)
            {
                joined += start;
                last = words.next()?;
            }
            if is_odd(first) || !joined.is_empty() {
                return Some((first.as_ptr().addr() - text.as_ptr().addr(), joined + last));
            }
        }
    })
}

/// The start of a word that goes on in `next`: after a hyphen, or in a script that has no spaces.
fn unbroken<'a>(word: &'a str, next: &str) -> Option<&'a str> {
    let next = next.chars().next().filter(|next| next.is_alphabetic())?;
    match word.strip_suffix(['-', '\u{2010}', '\u{ad}']) {
        Some(start) => start.ends_with(char::is_alphabetic).then_some(start),
        None => (is_unspaced(next) && word.ends_with(is_unspaced)).then_some(word),
    }
}

fn is_odd(text: &str) -> bool {
    !text.is_ascii() || text.contains('`') || text.contains('\'') || text.contains('-')
}

fn is_unspaced(letter: char) -> bool {
    use LineBreak as Class;
    let class = || CodePointMapData::<Class>::new().get(letter);
    !letter.is_ascii()
        && [Class::Ideographic, Class::ConditionalJapaneseStarter, Class::ComplexContext]
            .contains(&class())
}

/// Superscripts and signs such as ™ are left out, since they cling to words that stand without them elsewhere.
fn is_letter(letter: char) -> bool {
    use GeneralCategory::{DecimalNumber, Format, LetterNumber};
    let kind = CodePointMapData::<GeneralCategory>::new().get(letter);
    GeneralCategoryGroup::Letter.union(GeneralCategoryGroup::Mark).contains(kind)
        || [DecimalNumber, LetterNumber, Format].contains(&kind)
}

/// Whether a sign is part of a word, as in O'Dwyer, AT&T, 50,000 and case-7.
fn joins(last: char, sign: char, next: char) -> bool {
    let numbers = [last, next].into_iter().filter(|side| side.is_numeric()).count();
    match &*fold(&sign.to_string()) {
        "'" | "@" | "&" | "+" | "=" => true,
        "-" | "_" | "/" => numbers > 0,
        "." | "," | ":" => numbers == 2,
        _ => false,
    }
}

/// [`fold`] is a rule of the network, so what only a search overlooks is added here: apostrophes, a hyphen
/// between letters, the script of a digit, and the letters and marks that keyboards for one script disagree on.
fn plain(text: &str) -> String {
    let kinds = CodePointMapData::<GeneralCategory>::new();
    let is_digit = |code: &u32| kinds.get32(*code) == GeneralCategory::DecimalNumber;
    let plainer = |letter: char| match letter {
        '\'' => None,
        _ if letter.is_ascii() => Some(letter),
        // Arabic's stretching stroke, and the nuktas of Devanagari, Bengali and Gurmukhi.
        'ـ' | '\u{93c}' | '\u{9bc}' | '\u{a3c}' => None,
        'ی' | 'ى' => Some('ي'),
        'ک' => Some('ك'),
        'ة' => Some('ه'),
        'ٱ' => Some('ا'),
        '٬' => Some(','),
        '٫' => Some('.'),
        // Unicode keeps each script's digits in a row, from zero.
        _ if is_digit(&letter.into()) => {
            let value = (0..letter.into()).rev().take_while(is_digit).count() % 10;
            char::from_digit(value as u32, 10)
        }
        _ => Some(letter),
    };
    let (folded, mut plain) = (fold(text), String::new());
    let mut letters = folded.chars().filter_map(plainer).peekable();
    while let Some(letter) = letters.next() {
        let joins_letters = letter == '-'
            && plain.ends_with(char::is_alphabetic)
            && letters.peek().is_some_and(|next| next.is_alphabetic());
        if !joins_letters {
            plain.push(letter);
        }
    }
    plain
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_text_is_found_by_pasting_it() {
        use rand::seq::IndexedRandom as _;
        let letters = Vec::from_iter(
            "aZ7 \n-'`´’,./@™¹ﬁİßς\u{301}\u{ad}\u{200b}\u{2028}港、ｶﾞ한\u{1161}ـع٣٫ำก़क🐙\u{fe0f}"
                .chars(),
        );
        let rng = &mut <lanternwire_crypto::Rng as rand::SeedableRng>::seed_from_u64(1);
        for _ in 0..20_000 {
            let text = String::from_iter((0..6).filter_map(|_| letters.choose(rng)));
            assert_eq!(finds(&text, &text), Some(true), "{text:?}");
        }
    }

    #[test]
    fn folding_changes_only_the_case_of_a_word_that_is_not_odd() {
        for word in ('!'..='~').map(String::from).filter(|word| !is_odd(word)) {
            assert_eq!(plain(&word), word.to_lowercase());
        }
    }
}
