//! Asking one seat for the present, and for what that names and the phone lacks.
//!
//! That is all that a waking phone usually needs, and its slot goes on the same connection. The seat is
//! believed in nothing: the witnesses' bulletins must bear out the device's clock, the directory and the
//! keys, and their timestamps on the phone's nonce must show that none of that is a recording.
//! Otherwise the phone asks other seats, until it has asked enough to include an honest one.

use std::collections::BTreeSet;

use lanternwire_caller::Checks;
use lanternwire_crypto::Signature;
use lanternwire_machine::{Connection, Duration, Io, Site, Steady};
use lanternwire_protocol::wire::{Present, Request, Response};
use lanternwire_protocol::{
    Bundle, Catalogue, Consensus, Digest, Epoch, Object, Timestamp, Timestamps,
};
use rand::Rng as _;

use super::{Need, View};
use crate::clock::{Clock, Span};

/// After this much silence it also tries another seat.
const HEDGE: Duration = Duration::from_secs(1);

/// A path that has never been timed is given so many times the usual patience for its first answer.
const FIRST_PATIENCE: u32 = 3;

/// The other seats that are asked for an object, if the one that named it doesn't send it.
const STAND_INS: usize = 2;

pub struct Refresh {
    /// One way to each seat that is still to be called. The next is last.
    seats: Vec<Site>,
    called: Vec<Called>,
    /// How many of those calls are open, and when the next is made.
    open: usize,
    next_call: Steady,
    /// The present whose objects are being fetched.
    shown: Option<Shown>,
    /// The seats that have sent all that they named.
    served: usize,
}

struct Called {
    site: Site,
    asked: Steady,
    /// What stands for the nonce of a phone that has no clock.
    leaf: Option<Digest>,
    /// With when they came.
    timestamps: Option<(Timestamps, Steady)>,
}

struct Shown {
    /// Its place in `called`.
    index: usize,
    site: Site,
    span: Span,
    present: Present,
    catalogue: Catalogue,
    /// The objects that are still to come, and whether any has failed to.
    awaited: BTreeSet<Object>,
    is_short: bool,
    /// Those that a server has answered without.
    denied: BTreeSet<Object>,
    /// Whether another seat has sent any in this one's place.
    has_stand_in: bool,
    /// They are taken together, since their signers may be only in the new directory.
    bundles: Vec<Bundle>,
}

impl View {
    /// Begins at `first`, or else at a random seat.
    pub(super) fn begin_refresh(&mut self, first: Option<Site>, io: &mut Io) {
        let mut seats = self.gateways(io.rng);
        if self.time.trusted.is_none() {
            // A survey does better if so many fail, since it checks no gateway's key.
            seats.truncate(2 * self.newest().thresholds().liars + 1);
        }
        if let Some(first) = first {
            let roster = self.newest();
            let own =
                roster.seats.iter().map(|it| roster.sites_of(it)).find(|it| it.contains(&first));
            if let Some(own) = own {
                seats.retain(|site| !own.contains(site));
                seats.push(first);
            }
        }
        let (called, open, next_call, shown, served) = Default::default();
        self.refresh = Some(Refresh { seats, called, open, next_call, shown, served });
    }

    /// Says when it next calls a seat.
    pub(super) fn mind_refresh(&mut self, checks: &mut Checks, io: &mut Io) -> Option<Steady> {
        let now = io.now.steady;
        self.give_up_on_trickles(io);
        if let Some(until) = self.awaits_timestamps(io) {
            return Some(until);
        }
        if let Some(shown) = self.refresh.as_mut()?.shown.take_if(|it| it.awaited.is_empty())
            && self.conclude(shown, checks, io)
        {
            self.refresh = None;
        }
        let patience = self.patience() * if self.time.path.is_zero() { FIRST_PATIENCE } else { 1 };
        let refresh = self.refresh.as_mut().filter(|it| it.shown.is_none())?;
        if refresh.next_call <= now
            && let Some(site) = refresh.seats.pop()
        {
            let (need, how) =
                (Need::Present(refresh.called.len()), Connection::Shared(self.session));
            self.errands.start_on((need, how), &Request::Present, vec![site.clone()], patience);
            let leaf = self.time.trusted.is_none().then(|| {
                let (need, nonce) = (Need::Timestamps(refresh.called.len()), io.rng.random());
                let request = Request::Timestamp(nonce);
                self.errands.start_on((need, how), &request, vec![site.clone()], patience);
                Timestamp::leaf(self.network.id(), &nonce)
            });
            refresh.called.push(Called { site, asked: now, leaf, timestamps: None });
            (refresh.open, refresh.next_call) = (refresh.open + 1, now + HEDGE.max(self.time.path));
        }
        let next_call = refresh.seats.last().map(|_| refresh.next_call);
        if next_call.is_none() && refresh.open == 0 {
            self.refresh = None;
        }
        next_call
    }

    /// Until when it waits for the timestamps of the seat whose present it has. One that withholds them
    /// costs as much as a silent one.
    fn awaits_timestamps(&mut self, io: &mut Io) -> Option<Steady> {
        let shown = self.refresh.as_ref()?.shown.as_ref()?;
        let (need, until) =
            (Need::Timestamps(shown.index), shown.span.came + HEDGE.max(self.time.path));
        if io.now.steady >= until {
            self.errands.finish(need, io);
        }
        self.errands.is_open(need).then_some(until)
    }

    pub(super) fn hear_timestamps(
        &mut self,
        index: usize,
        response: Option<Response>,
        now: Steady,
    ) {
        if let (Some(refresh), Some(Response::Timestamps(signed))) = (&mut self.refresh, response) {
            refresh.called[index].timestamps = Some((signed, now));
        }
    }

    /// Whether enough witnesses have signed over its nonce for that seat, at a time which this clock had reached.
    /// A seat could otherwise replay the past to a phone whose date is slow.
    fn is_timestamped(&self, index: usize, clock: &Clock) -> bool {
        let called = self.refresh.as_ref().map(|refresh| &refresh.called[index]);
        let Some(Called { leaf: Some(leaf), timestamps: Some((signed, came)), .. }) = called else {
            return false;
        };
        signed.latest_ms(*leaf, self.newest()).is_some_and(|ms| !clock.is_behind(ms, *came))
    }

    /// A seat could name an object that doesn't exist, and trickle it for minutes.
    fn give_up_on_trickles(&mut self, io: &mut Io) {
        let shown = self.refresh.iter().flat_map(|refresh| &refresh.shown);
        let denied = shown.flat_map(|shown| &shown.denied).copied();
        let is_alone =
            |it: &Object| self.errands.is_straggling_alone(Need::Object(*it), io.now.steady);
        for object in Vec::from_iter(denied.filter(is_alone)) {
            self.hear_object(object, None, io);
        }
    }

    /// Takes a seat's answer, or `None` if it gave none. Gives the time that this took, if it is the first.
    pub(super) fn hear_present(
        &mut self,
        index: usize,
        response: Option<Response>,
        io: &mut Io,
    ) -> Option<Duration> {
        let (now, enough) = (io.now.steady, self.newest().thresholds().some_honest);
        let refresh = self.refresh.as_mut()?;
        (refresh.open, refresh.next_call) = (refresh.open - 1, now);
        let present = if let Some(Response::Present(it)) = response { Some(it) } else { None };
        let can_help = |it: &Present| self.time.trusted.is_some() || it.bulletins.len() >= enough;
        let present = present.filter(|it| can_help(it));
        let Some((catalogue, present)) =
            present.and_then(|mut it| Some((it.catalogue.take()?, it)))
        else {
            self.errands.finish(Need::Timestamps(index), io);
            return None;
        };
        // The slower ones keep their turns, in case this one is not borne out.
        for (other, Called { site, .. }) in refresh.called.iter().enumerate() {
            if self.errands.is_open(Need::Present(other)) {
                self.errands.finish(Need::Present(other), io);
                self.errands.finish(Need::Timestamps(other), io);
                refresh.seats.insert(0, site.clone());
            }
        }
        let (site, asked) = (refresh.called[index].site.clone(), refresh.called[index].asked);
        let stand_ins = refresh.seats.iter().rev().take(STAND_INS);
        let servers = Vec::from_iter([&site].into_iter().chain(stand_ins).cloned());
        let (awaited, how) =
            (self.lacking(present.epoch, &catalogue), Connection::Shared(self.session));
        for object in &awaited {
            let (need, request) = (Need::Object(*object), Request::Object(*object));
            self.errands.start_on((need, how), &request, servers.clone(), 2 * self.patience());
        }
        let (span, present) = (Span { asked, came: now }, *present);
        let (is_short, denied, has_stand_in, bundles) = Default::default();
        let refresh = self.refresh.as_mut()?;
        refresh.open = 0;
        refresh.shown = Some(Shown {
            index,
            site,
            span,
            present,
            catalogue,
            awaited,
            is_short,
            denied,
            has_stand_in,
            bundles,
        });
        let took = self.time.trusted.is_none().then(|| self.time.note_path(now - asked))?;
        // A slow path's delay may all be on the way up, which a slot takes twice.
        Some(if took > self.params().round() / 2 { took * 4 / 3 } else { took })
    }

    fn lacking(&self, epoch: Epoch, catalogue: &Catalogue) -> BTreeSet<Object> {
        let base = self.directories.all().rfind(|held| held.epoch <= epoch);
        let base = base.map(|held| held.name()).filter(|base| *base != catalogue.directory);
        let directory = base.map(|base| Object::Directory { name: catalogue.directory, base });
        // A phone that is too old would be sent the same directory each time.
        let is_outdated = self.directories.refused == Some(crate::Unusable::Version);
        let keys = catalogue.ring.beyond(&self.keys.held_names()).into_iter().map(Object::Keys);
        directory.filter(|_| !is_outdated).into_iter().chain(keys).collect()
    }

    /// Takes a server's response to the request for an object, or `None` once no server is left to ask.
    pub(super) fn hear_object(
        &mut self,
        object: Object,
        answer: Option<(Site, Response)>,
        io: &mut Io,
    ) {
        let (server, response) = answer.unzip();
        let (mut bundle, is_short) = (None, response.is_none());
        let has_come = match (object, response) {
            (_, None) => true,
            (Object::Keys(_), Some(Response::Keys(keys))) => bundle.replace(keys).is_none(),
            (Object::Keys(_), _) => false,
            // No other server's copy would be of any more use.
            (Object::Directory { .. }, Some(response)) => {
                self.take_directory(response, None, io) || self.directories.refused.is_some()
            }
        };
        let Some(shown) = self.refresh.as_mut().and_then(|it| it.shown.as_mut()) else { return };
        if has_come {
            self.errands.finish(Need::Object(object), io);
            shown.awaited.remove(&object);
            shown.bundles.extend(bundle);
            shown.is_short |= is_short;
            shown.has_stand_in |= server.is_some_and(|server| server != shown.site);
        } else {
            shown.denied.insert(object);
        }
    }

    /// Takes what one seat has sent. Returns whether the refresh is over.
    fn conclude(&mut self, shown: Shown, checks: &mut Checks, io: &mut Io) -> bool {
        let Shown {
            index, site, span, present, catalogue, is_short, has_stand_in, bundles, ..
        } = shown;
        let (now, params) = (io.now.steady, self.newest().settings());
        let news = checks.bulletins(present.bulletins, self.directories.newest());
        // Those of an epoch that is over may show that the seats have been put back, which a survey looks into.
        let news = news.filter(|news| !self.is_over(news.epoch(), news.time_ms()));
        let is_doubtful = !self.is_current();
        let mut may_be_replayed = false;
        if self.time.trusted.is_none() {
            let own = self.device.clock(&self.network, io.now);
            let fits = |news: &Consensus| own.fits_present(present.status.time_ms, news, span);
            let fits = news.as_ref().is_some_and(fits);
            may_be_replayed = fits && !self.is_timestamped(index, &own);
            if fits && !may_be_replayed {
                self.time.take_device_clock(own, now);
                self.clock = Some(own);
            }
        }
        let sent = BTreeSet::from_iter(bundles.iter().flat_map(Bundle::signatures));
        self.unmerged.extend(bundles);
        if is_doubtful {
            self.home = Some(site.clone());
        }
        let Some(clock) = self.time.trusted else {
            self.last_site = Some(site);
            // One more seat costs less than a survey.
            return !may_be_replayed;
        };
        self.take_keys(clock.round(now), io);
        // A hostile stand-in must not speak for an honest seat. A name covers only signatures, so the
        // test is what the phone holds once it has checked them.
        let is_short =
            is_short || has_stand_in && !self.lacking(present.epoch, &catalogue).is_empty();
        self.currency.hear(self.longest_silence(), now);
        let news = news.filter(|news| clock.is_recent(news, span.asked));
        news.iter().for_each(|news| self.overrun.hear(news, self.directories.newest()));
        let has_directory = news.as_ref().is_some_and(|news| news.epoch() <= self.newest().epoch);
        let has_keys = news.is_some_and(|news| news.names(self.keys_digest));
        let enough = self.newest().thresholds().some_honest;
        let Some(refresh) = &mut self.refresh else { return true };
        refresh.served += usize::from(!is_short);
        let has_asked_enough = refresh.served >= enough;
        self.currency.is_current |= has_keys || has_asked_enough;
        self.has_caught_up |= has_directory && !self.newest().cascades.is_empty();
        if has_asked_enough && !has_keys && !is_short {
            let periods = params.phones_periods(clock.round(now));
            let theirs = self.keys.signatures_under(&catalogue.ring, periods).chain(sent).collect();
            self.hand_back(&theirs, site.clone(), io);
        }
        self.last_site = Some(site);
        has_directory && has_keys || has_asked_enough
    }

    /// Every server may have lost a key that the phone would go on sealing to.
    fn hand_back(&mut self, theirs: &BTreeSet<Signature>, site: Site, io: &mut Io) {
        if let Some(lost) = self.keys.some_besides(theirs, io.rng) {
            let (how, request) = (Connection::Shared(self.session), Request::KeysWith(lost));
            self.errands.start_on((Need::HandBack, how), &request, vec![site], self.patience());
        }
    }
}
