//! Fetching the editions that the desk offers or a peer lists, one at a time unless that stalls.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternwire_machine::{Io, NodeId, Steady};
use lanternwire_message::{MessageId, Table, period_rounds};
use lanternwire_post::download::{Fetched, Fetching};
use lanternwire_post::edition::{Edition, Whole};
use lanternwire_post::papers::Newsroom;
use lanternwire_protocol::{Params, Round, Signed};

use crate::copier::RETRY_ROUNDS;
use crate::tables::Tables;

/// The editions that are checked in one list, which is enough for a take-over in every hour of their life.
const MAX_OFFERS: usize = 1024;

#[derive(Default)]
pub(crate) struct TableCopier {
    /// The checked editions that each has last named.
    offers: BTreeMap<NodeId, Vec<Signed<Edition>>>,
    /// When each last failed to hand one over, until it does.
    failed: BTreeMap<NodeId, Steady>,
    coming: BTreeMap<NodeId, Coming>,
}

struct Coming {
    signed: Signed<Edition>,
    /// They come first, and the rows after them.
    letters: Option<Vec<u8>>,
    fetching: Fetching,
    /// It goes on, since its line may only be slow, but others no longer wait for it.
    has_stalled: bool,
}

impl TableCopier {
    pub(crate) fn offer(&mut self, from: NodeId, editions: &[Signed<Edition>], by: Newsroom) {
        let known = self.offers.remove(&from).unwrap_or_default();
        let is_sound = |one: &&Signed<Edition>| known.contains(one) || Edition::is_from(one, by);
        let sound = editions.iter().rev().take(MAX_OFFERS).filter(is_sound);
        self.offers.insert(from, sound.cloned().collect());
    }

    /// A replica that `is_outdated` fetches from a peer even while a table is coming from the desk.
    pub(crate) fn poll(
        &mut self,
        tables: &Tables,
        (desk, is_outdated): (NodeId, bool),
        params: &Params,
        (round, confirmed): (Round, Round),
        io: &mut Io,
    ) {
        let now = io.now.steady;
        for (from, Coming { fetching, has_stalled, .. }) in &mut self.coming {
            if fetching.download.has_stalled(params, now) {
                fetching.download.turn_to(*from, now);
                self.failed.insert(*from, now);
                *has_stalled = true;
            }
        }
        self.coming.retain(|from, it| {
            tables.lacks(&it.signed.body)
                && (!it.has_stalled || self.offers[from].contains(&it.signed))
        });
        if self.coming.iter().all(|(from, it)| it.has_stalled || is_outdated && *from == desk) {
            let is_rested = |at: &Steady| now - *at >= params.rounds(RETRY_ROUNDS);
            let is_free = |from| {
                !self.coming.contains_key(from) && self.failed.get(from).is_none_or(is_rested)
            };
            let offers = self.offers.iter().filter(|it| is_free(it.0));
            let offers = offers.flat_map(|(from, all)| all.iter().map(move |one| (from, one)));
            let wanted = offers.filter(|(from, Signed { body, .. })| {
                tables.lacks(body)
                    && (**from != desk || body.salt.round <= round + period_rounds(params))
                    && !body.has_expired(params, confirmed)
            });
            let best = wanted.max_by_key(|(from, Signed { body, .. })| {
                (body.rank(), std::cmp::Reverse(self.failed.get(from)))
            });
            if let Some((from, signed)) = best {
                let (fetching, signed) =
                    (Fetching::new(signed.body.letters, *from, now), signed.clone());
                self.coming
                    .insert(*from, Coming { signed, letters: None, fetching, has_stalled: false });
            }
        }
        self.coming.values_mut().for_each(|it| it.fetching.download.ask(params, io));
    }

    /// Those that this server has named, and that the replica ought to hold and doesn't.
    pub(crate) fn lacked(
        &self,
        from: NodeId,
        tables: &Tables,
        params: &Params,
        confirmed: Round,
    ) -> impl Iterator<Item = &Edition> {
        let offers = self.offers.get(&from).into_iter().flatten().map(|signed| &signed.body);
        offers.filter(move |one| tables.lacks(one) && !one.has_expired(params, confirmed))
    }

    fn has_failed(&self, source: NodeId) -> bool {
        self.failed.contains_key(&source)
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.coming.keys().any(|source| self.awaits(*source))
    }

    /// Whether one is coming from it. A server that failed it last time holds nothing up, and doesn't count.
    pub(crate) fn awaits(&self, source: NodeId) -> bool {
        self.coming.contains_key(&source) && !self.has_failed(source)
    }

    pub(crate) fn take(
        &mut self,
        page @ (from, ..): (NodeId, MessageId, u32),
        bytes: &[u8],
        tables: &mut Tables,
        now: Steady,
    ) {
        let Some(Coming { signed, letters, fetching, .. }) = self.coming.get_mut(&from) else {
            return;
        };
        match fetching.take(page, bytes, now) {
            Fetched::NotYet => {}
            Fetched::Failure => {
                self.failed.insert(from, now);
                self.coming.remove(&from);
            }
            Fetched::Whole(bytes) => match letters.take() {
                None => {
                    (*letters, *fetching) =
                        (Some(bytes), Fetching::new(signed.body.rows, from, now))
                }
                Some(letters) => {
                    let table = Table { salt: signed.body.salt, rows: bytes };
                    tables.keep(Arc::new(Whole { signed: signed.clone(), table, letters }));
                    self.failed.remove(&from);
                    self.coming.remove(&from);
                }
            },
        }
    }
}
