//! What a phone knows of one thread's letters, and which slips it still wants.
//!
//! It reads the newest letter, and follows `previous` back to one that it has had. A miss proves
//! nothing unless the answering table has the read's date, and no miss is believed for good, since a
//! broken replica can feign any.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{Params, Round};

use crate::dates::{Heard, Periods, Spent};
use crate::{
    Answer, Date, Era, Filed, Letter, LetterName, MessageId, ReplyKey, Salt, Side, Slip, Tag,
    period_rounds,
};

const HEAD: Filed = Filed { under: LetterName::NEWEST, index: 0 };

/// The names that are kept of a chain that has been read to its end. The desk may withdraw the newest.
const NAMES_KEPT: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reader {
    chains: BTreeMap<Side, Chain>,
    letters: BTreeMap<LetterName, Known>,
    spent: Spent,
    /// The room that a whole letter waits for.
    #[borsh(skip)]
    needs: usize,
}

/// One desk's letters.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Chain {
    newest: Option<LetterName>,
    /// When the table that named it was built.
    table: Round,
    heard: Option<Heard>,
    /// The newest letter is to be read again, by a packet of this round or later.
    #[borsh(skip)]
    doubted: Option<Round>,
    /// Letters that were not where they should be. They are asked for again at the next look.
    #[borsh(skip)]
    missed: BTreeSet<LetterName>,
    /// The last table said that the thread has letters which are not filed for this phone.
    #[borsh(skip)]
    is_left_out: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Known {
    previous: Option<LetterName>,
    /// When `previous` was last seen to be there.
    era: Era,
    /// 0 once it has been handed out.
    count: u8,
    slips: BTreeMap<u8, Slip>,
    /// Each slip before this one has had a try.
    tried: u8,
    is_allowed: bool,
}

/// A slip that is worth a read.
#[derive(Clone, Copy, Debug)]
pub struct Want {
    pub side: Side,
    pub filed: Filed,
    /// `None` for a look at whatever letter is now the newest.
    pub letter: Option<LetterName>,
    /// The slip is known to be there, and has had no try.
    pub is_first: bool,
    /// Its letter has over [`Reader::SHORT`] slips.
    pub is_long: bool,
}

/// A tag that has been given out, and what it asks for.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Read {
    pub tag: Tag,
    pub side: Side,
    pub filed: Filed,
    letter: Option<LetterName>,
    date: Date,
}

/// What a read's answer came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Learnt {
    /// A slip that the phone lacked.
    Slip,
    /// That nothing new is filed there.
    NoNews,
    /// The table lacked the read's date, or was older than one that has been seen.
    Nothing,
}

impl Chain {
    fn under(&self, name: LetterName) -> LetterName {
        if self.newest == Some(name) { LetterName::NEWEST } else { name }
    }
}

impl Known {
    fn is_whole(&self) -> bool {
        self.slips.len() == usize::from(self.count)
    }

    fn held(&self) -> usize {
        self.slips.values().map(|slip| slip.bytes.len()).sum()
    }

    fn is_long(&self) -> bool {
        self.count > Reader::SHORT
    }
}

impl Reader {
    /// A letter of more slips is fetched only once its source agrees.
    pub const SHORT: u8 = 10;

    /// Has the newest letter read again.
    pub fn doubt(&mut self, side: Side, now: Round) {
        self.chains.entry(side).or_default().doubted.get_or_insert(now);
    }

    /// The same, so that no earlier packet's answer will do. Missed letters are tried again too.
    pub fn look(&mut self, side: Side, now: Round) {
        let chain = self.chains.entry(side).or_default();
        (chain.doubted, chain.missed) = (Some(now), BTreeSet::new());
        self.drop_inherited();
    }

    /// A desk that tells of leaving phones out has a former desk's letters in every thread that it serves,
    /// less any that it has erased.
    fn is_inherited(&self) -> bool {
        self.is_served() && !self.may_be_left_out()
    }

    fn drop_inherited(&mut self) {
        if self.is_inherited() {
            self.chains.entry(Side::Former).and_modify(|former| *former = Chain::default());
        }
    }

    /// Wants it no more until the next look. An answer that is on its way still counts.
    pub fn give_up(&mut self, want: Want) {
        if let Some(chain) = self.chains.get_mut(&want.side) {
            match want.letter {
                Some(name) => _ = chain.missed.insert(name),
                None => chain.doubted = None,
            }
        }
    }

    /// Notes that another desk has taken the newsroom over.
    pub fn change_desk(&mut self) {
        let former = self.chains.remove(&Side::Present).unwrap_or_default();
        self.chains.insert(Side::Former, former);
    }

    pub fn has_former_desk(&self) -> bool {
        self.chains.contains_key(&Side::Former)
    }

    pub fn forget_former_desk(&mut self) {
        self.chains.remove(&Side::Former);
    }

    /// Whether the last look found a letter, which shows that the desk serves this phone's series.
    pub fn is_served(&self) -> bool {
        self.chains.get(&Side::Present).is_some_and(|chain| chain.newest.is_some())
    }

    pub fn is_left_out(&self, side: Side) -> bool {
        self.chains.get(&side).is_some_and(|chain| chain.is_left_out)
    }

    /// Whether the last table's desk would leave a phone out without saying so.
    pub fn may_be_left_out(&self) -> bool {
        let heard = self.chains.get(&Side::Present).and_then(|chain| chain.heard);
        heard.is_some_and(|Heard { salt, .. }| {
            salt != Salt::default() && salt.version != Salt::VERSION
        })
    }

    /// When the table that last answered was built, and whether its desk seemed to be open.
    pub fn table(&self) -> Option<(Round, bool)> {
        self.chains.get(&Side::Present)?.heard.map(|heard| (heard.salt.round, heard.is_fresh))
    }

    /// When the last table that it heard from a former desk was built.
    pub fn former_table(&self) -> Option<Round> {
        Some(self.chains.get(&Side::Former)?.heard?.salt.round).filter(|round| *round > Round(0))
    }

    /// A chain's names, newest first. Only the last may be unknown.
    fn walk(&self, chain: &Chain) -> Vec<LetterName> {
        let names = std::iter::successors(chain.newest, |name| self.letters.get(name)?.previous);
        names.take(self.letters.len() + 1).collect()
    }

    /// The most pressing first: short letters from the oldest, the newest letter, and long ones.
    pub fn wants(&self) -> Vec<Want> {
        let mut wants = Vec::new();
        for (&side, chain) in &self.chains {
            for name in self.walk(chain).into_iter().rev().filter(|it| !chain.missed.contains(it)) {
                let under = chain.under(name);
                let want = |index, is_first, is_long| Want {
                    side,
                    filed: Filed { under, index },
                    letter: Some(name),
                    is_first,
                    is_long,
                };
                match self.letters.get(&name) {
                    None => wants.push(want(0, !self.spent.has(Filed { under, index: 0 }), false)),
                    Some(known) if known.is_long() && !known.is_allowed => {}
                    Some(known) => {
                        let missing = (0..known.count).filter(|at| !known.slips.contains_key(at));
                        wants
                            .extend(missing.map(|at| want(at, at >= known.tried, known.is_long())));
                    }
                }
            }
            let head = Want { side, filed: HEAD, letter: None, is_first: false, is_long: false };
            wants.extend(chain.doubted.map(|_| head));
        }
        wants.sort_by_key(|want| want.is_long);
        wants
    }

    /// Gives out a tag that it never has before. `None` if no date is left until the next period.
    pub(crate) fn read(
        &mut self,
        key: &ReplyKey,
        Want { side, filed, letter, .. }: Want,
        (params, now): (&Params, Round),
        periods: Periods,
    ) -> Option<Read> {
        let heard = self.chains.get(&side)?.heard;
        let date =
            self.spent.draw(filed, Heard::dates(heard, letter.is_none(), params, now), periods)?;
        if let Some(known) = letter.and_then(|name| self.letters.get_mut(&name)) {
            known.tried = known.tried.max(filed.index.saturating_add(1));
        }
        Some(Read { tag: key.tag(filed, date), side, filed, letter, date })
    }

    /// Takes the answer to a read whose packet was of `round`.
    pub(crate) fn take(
        &mut self,
        key: &ReplyKey,
        (read, answer): (&Read, &Answer),
        (params, round): (&Params, Round),
        is_shown: impl Fn(MessageId) -> bool,
    ) -> Learnt {
        let was_inherited = self.is_inherited();
        let Some(chain) = self.chains.get_mut(&read.side) else { return Learnt::Nothing };
        let (salt, mut slip) = match answer {
            Answer::Found(lookup) => (lookup.salt, key.open(read.tag, lookup)),
            Answer::Stored => Default::default(),
            _ => return Learnt::Nothing,
        };
        let is_left_out = slip.take_if(|slip| *slip == Slip::LEFT_OUT).is_some();
        // A replica that lacks the former desk's table answers from a newer one.
        let is_behind = salt.round < chain.table
            && read.side == Side::Present
            && chain.table <= round + period_rounds(params)
            && !Era::of(params, chain.table).has_expired(Era::of(params, round));
        let was_checked = chain.heard.is_some_and(|heard| heard.salt == salt && heard.is_checked);
        let has_date = Date::filed(params, salt.round).any(|date| date == read.date);
        let counts = !is_behind && (has_date || slip.is_some() || *answer == Answer::Stored);
        let names_newest = counts
            && (read.filed == HEAD || read.filed.under == LetterName::NEWEST && slip.is_some());
        if !is_behind {
            chain.heard = Some(Heard::new(salt, was_checked || names_newest, params, round));
        }
        if names_newest {
            chain.is_left_out = is_left_out;
            let newest = slip.as_ref().map(|slip| slip.name);
            if std::mem::replace(&mut chain.newest, newest) != newest {
                chain.missed.clear();
            }
            // A desk goes by its replicas' clocks, which may have been ahead.
            chain.table = if slip.is_some() { salt.round.min(round) } else { chain.table };
        }
        if names_newest || was_checked {
            chain.doubted.take_if(|since| *since <= round);
        }
        let mut is_new = false;
        match (slip, read.letter) {
            (Some(slip), _) => {
                is_new = self.keep(read.filed.index, slip, Era::of(params, salt.round), is_shown);
            }
            (None, Some(name)) if counts && chain.under(name) == read.filed.under => {
                chain.missed.insert(name);
                if !was_checked && !names_newest {
                    chain.doubted.get_or_insert(round);
                }
            }
            (None, _) => {}
        }
        self.drop_inherited();
        // Until a new desk has a table, the former one answers on both sides.
        if was_inherited && !self.is_inherited() && self.has_former_desk() {
            self.doubt(Side::Former, round);
        }
        if is_new {
            Learnt::Slip
        } else if counts || was_checked && read.letter.is_none() {
            Learnt::NoNews
        } else {
            Learnt::Nothing
        }
    }

    /// Returns whether it was new.
    fn keep(
        &mut self,
        index: u8,
        slip: Slip,
        era: Era,
        is_shown: impl Fn(MessageId) -> bool,
    ) -> bool {
        let new = || Known { count: slip.count, ..Known::default() };
        let known = self.letters.entry(slip.name).or_insert_with(new);
        (known.previous, known.era) = (slip.previous, era);
        // A restored desk files replies under new names. A short one is still read, for its receipts.
        if index == 0 && known.is_long() && slip.reply_id().is_some_and(is_shown) {
            (known.count, known.slips) = Default::default();
            return true;
        }
        index < known.count && known.slips.insert(index, slip).is_none()
    }

    /// Hands out the letters that are whole, oldest first. If it `is_patient`, they wait for any
    /// short and older one that is on its way. They also wait for the `room` by which they expand.
    pub(crate) fn collect(&mut self, is_patient: bool, room: &mut usize) -> Vec<(Letter, Era)> {
        let mut whole = Vec::new();
        self.needs = 0;
        // The present desk may have erased what the former one's table still has.
        let is_asking = self.chains.get(&Side::Present).is_some_and(|it| it.doubted.is_some());
        'chains: for (side, chain) in self.chains.iter().rev() {
            let must_wait = is_patient && is_asking && *side == Side::Former;
            for name in self.walk(chain).into_iter().rev() {
                match self.letters.get_mut(&name) {
                    Some(known) if known.count > 0 && must_wait => break 'chains,
                    Some(known) if known.is_whole() => {
                        let letter = Letter::join(known.slips.values());
                        let reply = letter.as_ref().and_then(|letter| letter.reply.as_ref());
                        let growth =
                            reply.map_or(0, |it| it.text.len().saturating_sub(known.held()));
                        if growth > *room {
                            self.needs = growth;
                            break 'chains;
                        }
                        (*room, known.count, known.slips) = (*room - growth, 0, BTreeMap::new());
                        whole.extend(letter.map(|letter| (letter, known.era)));
                    }
                    Some(known) if known.is_long() => {}
                    _ if is_patient && !chain.missed.contains(&name) => break 'chains,
                    _ => {}
                }
            }
        }
        whole
    }

    /// Forgets what has expired, and what no chain needs any more.
    pub fn tidy(&mut self, params: &Params, now: Round) {
        self.spent.tidy(params, now);
        let has_expired = |era: Era| era.plus(1).has_expired(Era::of(params, now));
        let had = Vec::from_iter(self.letters.extract_if(.., |_, known| has_expired(known.era)));
        for (name, _) in had.into_iter().filter(|(_, known)| known.count == 0) {
            self.letters.insert(name, Known::default());
        }
        let mut needed = BTreeSet::new();
        for chain in self.chains.values() {
            let names = self.walk(chain);
            // What lies beyond an unknown or missed letter may yet be reached.
            let is_cut = names.is_empty() && !has_expired(Era::of(params, chain.table));
            if is_cut && chain.table > Round(0)
                || names.iter().any(|it| !self.letters.contains_key(it))
            {
                return;
            }
            let open = names.iter().rposition(|name| self.letters[name].count > 0);
            needed.extend(names.into_iter().take(open.map_or(0, |last| last + 1) + NAMES_KEPT));
        }
        self.letters.retain(|name, known| {
            known.previous.take_if(|previous| !needed.contains(previous));
            needed.contains(name)
        });
    }

    fn unasked(&self) -> impl Iterator<Item = &Known> {
        let names = self.chains.values().flat_map(|chain| self.walk(chain));
        let known = names.filter_map(|name| self.letters.get(&name));
        known.filter(|known| known.is_long() && !known.is_allowed)
    }

    /// The slips of the long letters that its source has not agreed to fetch.
    pub fn long_slips(&self) -> u32 {
        self.unasked().map(|known| u32::from(known.count)).sum()
    }

    pub fn allow_long(&mut self) {
        self.letters.values_mut().for_each(|known| known.is_allowed = true);
    }

    /// The bytes that it holds of letters that are yet to be handed out.
    pub fn held(&self) -> usize {
        self.letters.values().map(Known::held).sum()
    }

    /// The room for want of which a whole letter was last held back, or 0.
    pub fn needs(&self) -> usize {
        self.needs
    }

    /// Gives them up. They are fetched again.
    pub fn drop_slips(&mut self) {
        self.letters.values_mut().for_each(|known| (known.slips, known.tried) = Default::default());
    }
}

#[cfg(test)]
mod tests;
