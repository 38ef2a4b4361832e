//! The room that each of the five has granted for each round. See "Grants" in `docs/spec/rounds.md`.

use std::collections::BTreeMap;

use lanternwire_protocol::{Grant, HOPS, Hop, Params, Round, Schedule, Signed};

use crate::room::usual_room;

#[derive(Default)]
pub struct Grants(BTreeMap<Round, [Given; HOPS]>);

/// One hop's word on one round.
#[derive(Default)]
struct Given {
    /// Its least grant of any room, which an entry keeps to.
    grant: Option<Signed<Grant>>,
    /// Its largest, which lets the round's batches pass even if it is taken back. So a hop that tells
    /// the entry of more room than it tells the others can't have an honest batch refused.
    widest: Option<Signed<Grant>>,
    is_withdrawn: bool,
}

/// Whether a grant is of under half of the usual room. No honest relay grants so little.
pub fn is_narrow(grant: &Grant, params: &Params) -> bool {
    2 * (grant.room as usize) < usual_room(params)
}

impl Grants {
    fn of(&self, round: Round, hop: Hop) -> Option<&Given> {
        Some(&self.0.get(&round)?[hop.index()])
    }

    /// The cheap check. A hop's grant is news three times at most: at first, when it is narrow, and
    /// when it is taken back.
    pub fn wants(&self, new: &Grant, params: &Params) -> bool {
        let Some(given) = self.of(new.batch.round, new.hop) else { return true };
        match &given.grant {
            _ if new.room == 0 => !given.is_withdrawn,
            Some(held) => is_narrow(new, params) && !is_narrow(&held.body, params),
            None => true,
        }
    }

    /// The same for a grant that comes with a batch.
    pub fn is_wider(&self, new: &Grant) -> bool {
        let held = self.of(new.batch.round, new.hop).and_then(|given| given.widest.as_ref());
        new.room > held.map_or(0, |held| held.body.room)
    }

    /// Takes a checked grant.
    pub fn note(&mut self, new: Signed<Grant>) {
        let (is_wider, room) = (self.is_wider(&new.body), new.body.room);
        let given = &mut self.0.entry(new.body.batch.round).or_default()[new.body.hop.index()];
        given.is_withdrawn |= room == 0;
        if is_wider {
            given.widest = Some(new.clone());
        }
        if room > 0 && given.grant.as_ref().is_none_or(|held| room < held.body.room) {
            given.grant = Some(new);
        }
    }

    pub fn grant(&self, round: Round, hop: Hop) -> Option<&Signed<Grant>> {
        self.of(round, hop)?.grant.as_ref()
    }

    pub fn is_withdrawn(&self, round: Round, hop: Hop) -> bool {
        self.of(round, hop).is_some_and(|given| given.is_withdrawn)
    }

    /// The least room that these hops grant, if all of them do.
    pub fn room(&self, round: Round, hops: impl Iterator<Item = Hop>) -> Option<u32> {
        let room = |hop| self.grant(round, hop).filter(|_| !self.is_withdrawn(round, hop));
        hops.map(room).try_fold(u32::MAX, |least, grant| Some(least.min(grant?.body.room)))
    }

    /// What a batch of this round carries: the grants of the four hops after the entry.
    pub fn vouchers(&self, round: Round) -> Option<Vec<Signed<Grant>>> {
        Hop::all().skip(1).map(|hop| self.of(round, hop)?.widest.clone()).collect()
    }

    pub fn forget_old(&mut self, now: Round) {
        self.0.retain(|round, _| now <= Schedule::last_held(*round));
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_protocol::{BatchId, Identity};

    use super::*;

    #[test]
    fn a_grant_that_is_taken_back_opens_no_round_and_still_lets_its_batch_pass() {
        let (params, mut grants, round) = (Params::default(), Grants::default(), Round(0));
        let mut is_news = |hop, room| {
            let grant = Grant { batch: BatchId::default(), hop, room };
            let is_news = grants.wants(&grant, &params);
            is_news.then(|| grants.note(Signed::new(grant, &Identity::from_seed([1; 32]))));
            (is_news, grants.room(round, Hop::all()), grants.vouchers(round).is_some())
        };
        let most = usual_room(&params) as u32;
        Hop::all()
            .take(HOPS - 1)
            .for_each(|hop| assert_eq!(is_news(hop, most), (true, None, false)));
        let told = [most, most - 1, 9, 8, 0, 0, most].map(|room| is_news(Hop::EXIT, room));
        assert_eq!(told.map(|one| one.0), [true, false, true, false, true, false, false]);
        assert_eq!(told.map(|one| one.1.unwrap_or(0)), [most, most, 9, 9, 0, 0, 0]);
        assert!(told.iter().all(|one| one.2));
    }
}
