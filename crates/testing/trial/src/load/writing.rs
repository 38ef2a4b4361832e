//! Who writes what to whom, and when. It follows from the seed, whatever the network does.

use lanternwire_crypto::Rng;
use lanternwire_message::SealedTip;
use rand::Rng as _;
use rand_distr::{Distribution as _, Exp1, Zipf};

use crate::{MessageId, Plan, Role};

/// Replies are drawn like tips, but no longer than this.
const LONGEST_REPLY: u32 = 1000;

/// Scripts of one to four bytes a character, and what a careless page or terminal would act on.
const FILLER: &str = "The ledger for March is missing. Überweisung; счёт; 帳簿; 🕯 <b>\"&\\\n";

/// The rest of a text is drawn from these. With 22, no compressor can bring it under 55% of its
/// size, which is what prose comes to.
const LETTERS: &[u8; 22] = b"etaoinshrdlcumwfgypbv ";

/// The crowd's tips in the order of their times. Each process of phones draws all and keeps its
/// own.
pub struct Tips {
    rng: Rng,
    /// Tips for each packet offered, such that their pieces fill `tip_share` of the packets.
    per_packet: f64,
    next: Tip,
}

#[derive(Clone, Copy, Default)]
pub struct Tip {
    pub number: u64,
    at_s: f64,
    /// A phone's rank among all phones, from 0. The busiest are always awake.
    pub source: u32,
    pub newsroom: u32,
}

impl Tips {
    pub fn new(plan: &Plan) -> Self {
        const STEPS: u32 = 1000;
        let traffic = &plan.scenario.traffic;
        let at = |step| length(traffic.tip_bytes, (f64::from(step) + 0.5) / f64::from(STEPS));
        let rng = &mut plan.rng("lengths");
        let pieces = |step| SealedTip::pieces_of(&filled(String::new(), at(step), rng).into());
        let pieces: usize = (0..STEPS).map(pieces).sum();
        // Where phones wake, the tips are theirs.
        let tip_share = if plan.scenario.has_wakes() { 0.0 } else { traffic.tip_share };
        let per_packet = tip_share * f64::from(STEPS) / pieces as f64;
        let mut tips = Self { rng: plan.rng("tips"), per_packet, next: Tip::default() };
        tips.draw(plan);
        tips
    }

    /// The next tip, if it is due by a time.
    pub fn due(&mut self, plan: &Plan, seconds: f64) -> Option<Tip> {
        let tip = self.next;
        (tip.at_s <= seconds && tip.at_s < plan.scenario.duration_s).then(|| {
            self.draw(plan);
            tip
        })
    }

    /// Draws arrivals at the peak rate, and thins them to the rate of their moment.
    fn draw(&mut self, plan: &Plan) {
        let (scenario, rng) = (&plan.scenario, &mut self.rng);
        let (peak, mut at_s) = (plan.crowd_for(scenario.peak_rate()), self.next.at_s);
        let peak_rate = f64::from(peak) / plan.slot_period().as_secs_f64() * self.per_packet;
        let awake = loop {
            let gap: f64 = Exp1.sample(rng);
            at_s += gap / peak_rate;
            let awake = plan.crowd_for(scenario.rate_at(at_s));
            if at_s >= scenario.duration_s || rng.random_range(0..peak) < awake {
                break awake;
            }
        };
        let source = rank(awake, scenario.traffic.source_zipf, rng);
        let newsroom = newsroom(plan, rng);
        self.next = Tip { number: self.next.number + 1, at_s, source, newsroom };
    }
}

pub fn newsroom(plan: &Plan, rng: &mut Rng) -> u32 {
    rank(plan.count(Role::Desk), plan.scenario.traffic.newsroom_zipf, rng)
}

fn rank(count: u32, exponent: f64, rng: &mut Rng) -> u32 {
    let zipf = Zipf::new(f64::from(count.max(1)), exponent).expect("exponents are checked");
    (zipf.sample(rng) as u32).clamp(1, count.max(1)) - 1
}

pub fn gets_reply(plan: &Plan, tip: u64) -> bool {
    plan.rng(&format!("reply to {tip}")).random_bool(plan.scenario.traffic.reply_share)
}

/// A message's id, some filler, and then letters. It is never shorter than its id.
pub fn text(plan: &Plan, id: MessageId) -> String {
    let bytes = match (id, plan.scenario.traffic.tip_bytes) {
        (MessageId::Tip(_), bytes) => bytes,
        (MessageId::Reply(_), bytes) => bytes.map(|bound| bound.min(LONGEST_REPLY)),
    };
    let text = id.to_string();
    let mut rng = plan.rng(&text);
    let len = length(bytes, rng.random()).max(text.len());
    filled(text, len, &mut rng)
}

fn filled(mut text: String, len: usize, rng: &mut Rng) -> String {
    text.push(' ');
    text.push_str(FILLER);
    text.truncate(text.floor_char_boundary(len));
    text.extend((text.len()..len).map(|_| char::from(LETTERS[rng.random_range(0..LETTERS.len())])));
    text
}

/// A quantile of the log-uniform distribution.
fn length([least, most]: [u32; 2], quantile: f64) -> usize {
    let (least, most) = (f64::from(least.max(1)), f64::from(most.max(1)));
    (least * (most / least).powf(quantile)).round() as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn texts_compress_about_as_well_as_prose_and_no_better() {
        let scenario = crate::Scenario::parse(include_str!("../../../../../scenarios/siege.toml"));
        let plan = scenario.and_then(Plan::new).unwrap();
        let (mut whole, mut packed) = (0, 0);
        for text in (1..200).map(|number| text(&plan, MessageId::Tip(number))) {
            let len = miniz_oxide::deflate::compress_to_vec(text.as_bytes(), 10).len();
            assert!(100 * len >= 55 * text.len(), "{len} of {}", text.len());
            (whole, packed) = (whole + text.len(), packed + len);
        }
        assert!(100 * packed < 65 * whole, "{packed} of {whole}");
    }
}
