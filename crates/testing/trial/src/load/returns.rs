//! Notes the batches that come back to a witness. Its loops ride every cascade in every round,
//! where a light load of phones does not.

use lanternwire_machine::{Duration, Input, Io, Machine};
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::Response;

use crate::Recorder;

pub struct Returns<M>(pub M, pub Recorder);

impl<M: Machine> Machine for Returns<M> {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let Input::Reply { bytes, .. } = &input
            && let Ok(Response::Answered(answered)) = codec::decode(bytes)
        {
            self.1.with(|record| record.returned.insert((&answered.returned.body.batch).into()));
        }
        self.0.handle(input, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.0.poll(io)
    }

    fn status(&self) -> serde_json::Value {
        self.0.status()
    }
}
