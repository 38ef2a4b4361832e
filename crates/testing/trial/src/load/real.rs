//! The source who holds a real phone. It writes to one newsroom, and begins each tip when the last
//! is stored or has failed.

use lanternwire_client::{Event, State};
use lanternwire_machine::Steady;
use lanternwire_message::SealedTip;

use super::sleep::Sleep;
use super::writing;
use crate::{MessageId, Node, Plan, Record};

pub struct Writer {
    pub newsroom: u32,
    /// The number of its latest tip. The crowd's tips have lower numbers.
    number: u64,
    open: Option<Open>,
    pub sleep: Sleep,
    /// It is to sleep once its slot is over, and to wake without the time.
    pub is_sleepy: bool,
}

/// The tip that is on its way.
struct Open {
    written: Steady,
    slots: u32,
}

impl Writer {
    pub fn new(plan: &Plan, node: Node) -> Self {
        let newsroom = writing::newsroom(plan, &mut plan.rng(&format!("newsroom of {node}")));
        let (number, sleep) = (u64::from(node.index + 1) << 40, Sleep::new(plan, node));
        Self { newsroom, number, open: None, sleep, is_sleepy: false }
    }

    /// The number of the tip to write now, if there is one.
    pub fn due(&self) -> Option<u64> {
        self.open.is_none().then_some(self.number + 1)
    }

    pub fn wrote(&mut self, now: Steady, record: &mut Record) {
        self.number += 1;
        self.open = Some(Open { written: now, slots: 0 });
        record.real_tips += 1;
    }

    pub fn see(&mut self, event: &Event, plan: &Plan, now: Steady, record: &mut Record) {
        self.is_sleepy |=
            matches!(event, Event::Offered(_)) && self.sleep.loses_time(plan.slot_period());
        let Some(open) = &mut self.open else { return };
        match event {
            Event::Offered(_) => open.slots += 1,
            Event::Message { state: State::Stored, .. } => {
                // A slot that the phone missed counts, and so does an extra one while settling.
                let passed = (now - open.written).div_duration_f64(plan.slot_period()).round();
                let text = writing::text(plan, MessageId::Tip(self.number));
                let pieces = SealedTip::pieces_of(&text.into()) as f64;
                record.tip_slots.add_exact((100.0 * passed.max(open.slots.into()) / pieces) as u32);
                self.open = None;
            }
            Event::Message { state: State::Failed | State::InDoubt, .. } => self.open = None,
            _ => {}
        }
    }
}
