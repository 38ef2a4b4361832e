//! Notes what an honest relay pleads, so that a report can say why it rested. It excuses nothing.

use lanternwire_machine::{Duration, Input, Io, Machine};
use lanternwire_relay::{Plea, Relay};

use crate::{Node, Recorder};

pub struct Setbacks(pub Relay, pub Node, pub Recorder);

impl Machine for Setbacks {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.0.handle(input, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let Self(relay, node, recorder) = self;
        let (before, wait) = (relay.plea(), relay.poll(io));
        if let Some(Plea { round, ground }) = relay.plea().filter(|new| before != Some(*new)) {
            recorder.with(|record| {
                record.count(&format!("rounds pleaded as {ground:?}"), 1);
                record.setbacks.insert((*node, round), format!("{ground:?}"));
            });
        }
        wait
    }

    fn status(&self) -> serde_json::Value {
        self.0.status()
    }
}
