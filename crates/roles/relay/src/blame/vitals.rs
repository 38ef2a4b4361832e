//! What a relay can tell of its own line and machine: its pauses, and how the witnesses' pongs come.
//!
//! Invariant: it goes by most of the witnesses. So hostile ones can't bring it to plead a setback,
//! and of two relays that a partition parts, at least one knows that it is cut off. If neither side
//! has a quorum, both are unsure, and neither disputes the other. A silence alone is no setback,
//! since the witnesses may have been away or cut off. They say which when they are back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use lanternwire_follower::Follower;
use lanternwire_machine::{Awake, Duration, NodeId, Now, Steady};
use lanternwire_protocol::Round;
use lanternwire_protocol::wire::Pong;

use super::Ground;
use super::losses::Losses;
use super::tally::Tally;

/// A pong that takes this much longer than its witness's usual has waited in a full line. A pause
/// that is this long may make a link look slow.
const FALTER: Duration = Duration::from_millis(100);
/// It sounds its line for this many rounds after a link was slow.
const SOUNDING_ROUNDS: u64 = 8;
/// What a witness's usual round trip rises by for each slow pong, so that a flood is long taken for one.
const CREEP: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Vitals {
    /// All that it has slept, and what of that fell in each recent round.
    slept: Duration,
    naps: BTreeMap<Round, Duration>,
    /// The rounds in which its line broke for a moment.
    blinks: BTreeSet<Round>,
    /// When it first listened for pongs.
    began: Option<Awake>,
    /// Since when it has pinged four times a round.
    wary: Option<Awake>,
    /// The pongs since the last poll. After a gap several come at once, and only one tells of it.
    unread: Vec<(NodeId, Pong)>,
    echoes: BTreeMap<NodeId, Echo>,
    /// The rounds in which its line was full.
    swamped: BTreeSet<Round>,
    /// The last round in which a link of its cascade was slow.
    slowed: Option<Round>,
    losses: Losses,
    /// The last round in which those showed a line that loses packets.
    lossy: Option<Round>,
    /// When it last woke, or lacked a quorum of witnesses. Pongs to earlier pings say nothing of its line.
    woke: Steady,
    /// Since when, and until when, it has lately lacked a quorum without knowing why.
    doubt: Option<(Awake, Awake)>,
    /// The rounds in which it did. It may have been cut off in them.
    doubted: BTreeSet<Round>,
    /// Those of them in which the silence was so long that no relay could have missed it.
    deaf: BTreeSet<Round>,
}

/// A witness's last pong.
struct Echo {
    sent: Steady,
    came: Awake,
    /// Since when every ping has met a queue in this relay's line.
    queued: Option<Steady>,
    /// When its last silence ended, and whether the witness had heard others meanwhile.
    silence: (Awake, bool),
    /// The time that a third of its round trips are under, and how many that has been learnt from.
    /// The best would not do: on a path that jitters, most are far over it.
    usual: Duration,
    trips: u32,
    /// Whether one of a wary relay's pongs was lost or held up just before.
    has_skipped: bool,
}

impl Echo {
    fn learn(&mut self, trip: Duration) {
        self.trips = self.trips.saturating_add(1);
        let step =
            if trip > self.usual + FALTER { CREEP } else { CREEP.max(FALTER / 4 / self.trips) };
        self.usual = match trip > self.usual {
            true => (self.usual + step).min(trip),
            false => self.usual.saturating_sub(2 * step).clamp(trip, trip + FALTER),
        };
    }
}

impl Vitals {
    pub fn hear(&mut self, witness: NodeId, &Pong { sent, prompt_ms, missed_ms, .. }: &Pong) {
        self.unread.push((witness, Pong { sent, prompt_ms, missed_ms, ..Pong::default() }));
    }

    /// Gives the mishap that has just been seen, if it is enough to fail a link by itself.
    pub fn take(&mut self, follower: &Follower, now: Now) -> Option<Ground> {
        let (round, length) = (follower.round(now), follower.network().round());
        let slept = now.steady.0.saturating_sub(now.awake.0) + follower.clock().skipped();
        let nap = slept.saturating_sub(std::mem::replace(&mut self.slept, slept));
        if !nap.is_zero() {
            *self.naps.entry(round).or_default() += nap;
            self.woke = now.steady;
        }
        // A neighbour's patience outlasts half a round.
        let is_paused = !nap.is_zero() && self.slept_lately(round) > length * 3 / 5;

        let most = follower.newest().seats.len() / 2 + 1;
        let wary = self.wary;
        let is_wary = |then: Awake| wary.is_some_and(|since| since <= then);
        let patience = |then: Awake| length * if is_wary(then) { 7 } else { 10 } / 8;
        let is_recent = |then: Awake| now.awake - then <= patience(then);
        let has_listened = !is_recent(*self.began.get_or_insert(now.awake));
        let answering = self.echoes.values().filter(|echo| is_recent(echo.came)).count();
        let quorum = follower.newest().thresholds().quorum;
        let [is_silent, lacks_most] = [quorum, most].map(|least| has_listened && answering < least);
        for (witness, pong) in std::mem::take(&mut self.unread) {
            let sent = Steady(Duration::from_micros(pong.sent));
            let (came, trip) = (now.awake, now.steady - sent);
            // A witness that was cut off counts the gaps between pings on both sides of that.
            let is_missed = |since| {
                let slack = if is_wary(since) { Duration::ZERO } else { length / 2 };
                Duration::from_millis(pong.missed_ms.into()) > patience(since) + slack
            };
            let silence = (came, is_missed(came));
            let first = Echo {
                sent,
                came,
                queued: None,
                silence,
                usual: trip,
                trips: 1,
                has_skipped: false,
            };
            let echo = self.echoes.entry(witness).or_insert(first);
            if echo.sent != sent {
                // A trip in which the witness stalled says nothing of the line.
                let is_prompt = trip.as_millis() <= pong.prompt_ms.into();
                if !is_recent(echo.came) {
                    // A ping may have got through at once, and its pong been held up.
                    let was_held = is_prompt && trip > length / 4;
                    echo.silence = (came, was_held || is_missed(echo.came));
                } else if is_recent(echo.silence.0) {
                    // The pong that ended the silence may have been to a ping from before it.
                    echo.silence.1 |= is_missed(Awake::default());
                }
                let counts = is_prompt && sent >= self.woke;
                let delay = if counts { trip.saturating_sub(echo.usual) } else { Duration::ZERO };
                counts.then(|| self.losses.hear(witness, (sent, round), delay));
                let gap = came - echo.came;
                echo.has_skipped &= gap.is_zero();
                echo.has_skipped |= is_wary(echo.came)
                    && gap > length * 7 / 16
                    && gap.as_millis() <= pong.prompt_ms.into();
                (echo.sent, echo.came) = (sent, came);
                echo.queued = (delay > FALTER).then(|| echo.queued.unwrap_or(sent));
                counts.then(|| echo.learn(trip));
            }
        }
        // One batch fills any line for a moment. Only a queue that stands makes a link late.
        let is_queued =
            |echo: &&Echo| echo.queued.is_some_and(|since| echo.sent - since > length * 5 / 8);
        if self.echoes.values().filter(is_queued).count() >= most {
            self.swamp(round);
        }
        // A break too short to be borne out can still make a link late, as a short pause can.
        if self.echoes.values().filter(|echo| echo.has_skipped && is_recent(echo.came)).count()
            >= most
        {
            self.blinks.insert(round);
        }
        if is_silent {
            self.woke = now.steady;
            self.doubt = Some((self.doubt.map_or(now.awake, |(since, _)| since), now.awake));
            self.doubted.extend([round - 1, round]);
            let heard = self.echoes.values().filter(|echo| now.awake - echo.came <= 3 * length);
            self.deaf.extend((heard.count() < quorum).then_some(round));
        }
        let is_cut_off = self.doubt.is_some_and(|(since, _)| {
            let (broken, whole): (Vec<_>, Vec<_>) =
                self.echoes.values().partition(|echo| echo.silence.0 >= since);
            let heard = whole.iter().filter(|echo| is_recent(echo.came)).count();
            let missed = broken.iter().filter(|echo| echo.silence.1).count();
            missed >= heard.max(follower.newest().thresholds().some_honest)
        });
        // The witnesses that are back last have a round in which to speak.
        self.doubt.take_if(|(_, until)| is_cut_off || now.awake - *until > length);
        self.lossy = if self.losses.is_lossy(most) { Some(round) } else { self.lossy };
        match () {
            () if is_paused => Some(Ground::Paused),
            () if lacks_most && self.was_swamped(round - 1) => Some(Ground::FullLine),
            () => is_cut_off.then_some(Ground::CutOff),
        }
    }

    /// A cut of three quarters of a round can fail a link, and fall between two pings. So it pings
    /// oftener while a failure would bring a dispute, and after it has lacked the witnesses.
    pub fn mind_cuts(&mut self, is_troubled: bool, follower: &mut Follower, now: Now) {
        let is_at_stake = is_troubled || !self.doubted.is_empty();
        self.wary = is_at_stake.then(|| self.wary.unwrap_or(now.awake));
        // Pings that are a round apart may each leave just behind a batch.
        let queued = self.echoes.values().filter(|echo| echo.queued.is_some()).count();
        // At one ping a round, a lossy line often fills a tally before it shows in the pongs.
        let is_sounding = self.slowed >= Some(follower.round(now) - SOUNDING_ROUNDS);
        if is_at_stake || is_sounding || 2 * queued > self.echoes.len() {
            follower.ping_by(now.steady + follower.newest().params.schedule().nudge());
        }
    }

    pub fn note_slow(&mut self, now: Round) {
        self.slowed = Some(now);
    }

    /// What it has slept in this round and the last. A pause counts whole in the round that ends it.
    pub fn slept_lately(&self, now: Round) -> Duration {
        self.naps.range(now - 1..).map(|(_, nap)| *nap).sum()
    }

    /// Whether it may yet learn that it has been cut off.
    pub fn is_unsure(&self) -> bool {
        self.doubt.is_some()
    }

    pub fn doubted(&self, rounds: impl RangeBounds<Round>) -> bool {
        self.doubted.range(rounds).next().is_some()
    }

    pub fn was_deaf(&self, round: Round) -> bool {
        self.deaf.contains(&round)
    }

    pub fn swamp(&mut self, round: Round) {
        self.swamped.insert(round);
    }

    pub fn forget_old(&mut self, follower: &Follower, now: Round) {
        self.naps.retain(|round, _| *round + Tally::ROUNDS > now);
        self.swamped.retain(|round| *round + Tally::ROUNDS > now);
        self.doubted.retain(|round| *round + Tally::ROUNDS > now);
        self.blinks.retain(|round| *round + Tally::ROUNDS > now);
        self.deaf.retain(|round| *round + Tally::ROUNDS > now);
        self.echoes.retain(|witness, _| follower.newest().is_witness(*witness));
    }

    pub fn was_swamped(&self, since: Round) -> bool {
        self.swamped.last() >= Some(&since)
    }

    /// What may have made a link slow, from this round on.
    pub fn falter(&self, since: Round) -> Option<Ground> {
        let has_napped = self.naps.range(since..).any(|(_, nap)| *nap > FALTER);
        match () {
            () if self.was_swamped(since) => Some(Ground::FullLine),
            () if has_napped || self.blinked(since) => Some(Ground::Napped),
            () => (self.lossy >= Some(since)).then_some(Ground::LossyLine),
        }
    }

    pub fn blinked(&self, since: Round) -> bool {
        self.blinks.last() >= Some(&since)
    }
}
