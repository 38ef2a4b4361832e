//! Which notes, or which editions, a desk has merged since it was unlocked.
//!
//! A heading has room for only some of them. So what the desk has read is never judged by its heading.

use lanternwire_post::fencing::FencingToken;
use lanternwire_post::note::{Heading, Note, NoteName};
use lanternwire_protocol::Signed;

pub(crate) struct Ancestry {
    /// With every writer that it knows of, the last merged first.
    whole: Heading,
}

impl Ancestry {
    pub(crate) fn new(writer: u64) -> Self {
        Self {
            whole: Heading {
                name: NoteName { writer, serial: 0 },
                token: None,
                replaces: Vec::new(),
            },
        }
    }

    /// That of the last one which this desk wrote.
    pub(crate) fn name(&self) -> NoteName {
        self.whole.name
    }

    pub(crate) fn has(&self, name: NoteName) -> bool {
        self.whole.covers(name)
    }

    pub(crate) fn has_merged_any(&self) -> bool {
        !self.whole.replaces.is_empty()
    }

    /// For a desk that has merged what the other heads.
    pub(crate) fn include(&mut self, other: &Heading) {
        for name in other.replaces.iter().rev().chain([&other.name]) {
            if !self.has(*name) {
                self.whole.replaces.retain(|one| one.writer != name.writer);
                self.whole.replaces.insert(0, *name);
            }
        }
    }

    /// The heading of its next one. It names first the writers that each replica has `listed`, in
    /// equal shares, so that every replica can drop some however many the others hold.
    pub(crate) fn next(
        &mut self,
        (serial, token): (u64, &Signed<FencingToken>),
        listed: &[Vec<NoteName>],
    ) -> Heading {
        self.whole.name.serial = serial;
        let mut heading = Heading { token: Some(token.clone()), ..self.whole.clone() };
        heading.replaces.sort_by_cached_key(|name| {
            let place = |list: &Vec<NoteName>| {
                list.iter().take(Note::MOST).position(|it| it.writer == name.writer)
            };
            listed.iter().filter_map(place).min().unwrap_or(Note::MOST)
        });
        heading.replaces.truncate(Note::MOST);
        heading
    }
}
