//! Fetching the editions that the desk offers or a peer lists, one at a time.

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

#[derive(Default)]
pub(crate) struct TableCopier {
    /// The checked editions that each has last named.
    offers: BTreeMap<NodeId, Vec<Signed<Edition>>>,
    /// When each last failed to hand one over, until it does.
    failed: BTreeMap<NodeId, Steady>,
    coming: Option<Coming>,
}

struct Coming {
    signed: Signed<Edition>,
    /// They come first, and the rows after them.
    letters: Option<Vec<u8>>,
    fetching: Fetching,
}

impl TableCopier {
    pub(crate) fn offer(&mut self, from: NodeId, editions: &[Signed<Edition>], by: Newsroom) {
        let known = self.offers.remove(&from).unwrap_or_default();
        let is_sound = |one: &&Signed<Edition>| known.contains(one) || Edition::is_from(one, by);
        let sound = editions.iter().rev().take(Edition::MOST).filter(is_sound);
        self.offers.insert(from, sound.cloned().collect());
    }

    pub(crate) fn poll(
        &mut self,
        tables: &Tables,
        params: &Params,
        (round, confirmed): (Round, Round),
        io: &mut Io,
    ) {
        let now = io.now.steady;
        if self.coming.as_ref().is_some_and(|it| it.fetching.download.has_stalled(params, now)) {
            self.fail(now);
        }
        if self.coming.is_none() {
            let is_rested = |at: &Steady| now - *at >= params.rounds(RETRY_ROUNDS);
            let offers =
                self.offers.iter().filter(|it| self.failed.get(it.0).is_none_or(is_rested));
            let offers = offers.flat_map(|(from, all)| all.iter().map(move |one| (from, one)));
            let wanted = offers.filter(|(_, Signed { body, .. })| {
                tables.lacks(body)
                    && body.salt.round <= round + period_rounds(params)
                    && !body.has_expired(params, confirmed)
            });
            let best = wanted.max_by_key(|(from, Signed { body, .. })| {
                (body.rank(), std::cmp::Reverse(self.failed.get(from)))
            });
            self.coming = best.map(|(from, signed)| {
                let fetching = Fetching::new(signed.body.letters, *from, now);
                Coming { signed: signed.clone(), letters: None, fetching }
            });
        }
        self.coming.iter_mut().for_each(|it| it.fetching.download.ask(params, io));
    }

    /// Whether this server has named one that the replica ought to hold, and doesn't.
    pub(crate) fn lacks_any_of(
        &self,
        from: NodeId,
        tables: &Tables,
        params: &Params,
        confirmed: Round,
    ) -> bool {
        let mut offers = self.offers.get(&from).into_iter().flatten();
        offers.any(|one| tables.lacks(&one.body) && !one.body.has_expired(params, confirmed))
    }

    /// Whether one is coming. A server that failed it last time holds nothing up, and doesn't count.
    pub(crate) fn is_busy(&self) -> bool {
        let source = self.coming.as_ref().map(|it| it.fetching.download.source);
        source.is_some_and(|source| !self.failed.contains_key(&source))
    }

    pub(crate) fn take(
        &mut self,
        page: (NodeId, MessageId, u32),
        bytes: &[u8],
        tables: &mut Tables,
        now: Steady,
    ) {
        let Some(Coming { signed, letters, fetching }) = &mut self.coming else { return };
        match fetching.take(page, bytes, now) {
            Fetched::NotYet => {}
            Fetched::Failure => self.fail(now),
            Fetched::Whole(bytes) => match letters.take() {
                None => {
                    (*letters, *fetching) =
                        (Some(bytes), Fetching::new(signed.body.rows, page.0, now))
                }
                Some(letters) => {
                    let table = Table { salt: signed.body.salt, rows: bytes };
                    tables.keep(Arc::new(Whole { signed: signed.clone(), table, letters }));
                    self.failed.remove(&page.0);
                    self.coming = None;
                }
            },
        }
    }

    fn fail(&mut self, now: Steady) {
        self.failed.extend(self.coming.take().map(|it| (it.fetching.download.source, now)));
    }
}
