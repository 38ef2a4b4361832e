//! Servers that a test can make lie to the public.

use std::cell::RefCell;
use std::rc::Rc;

use lanternwire_machine::{Duration, Input, Io, Machine, NodeId};
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::{Request, Response};

type Lie = Box<dyn FnMut(NodeId, &Request) -> Option<Response>>;

/// One rule for many servers, which a test may change while they run.
#[derive(Clone, Default)]
pub struct Lies(Rc<RefCell<Option<Lie>>>);

pub struct Lying<M> {
    honest: M,
    id: NodeId,
    lies: Lies,
}

impl Lies {
    /// From now on `lie` answers each public request in its server's place, or lets it through.
    pub fn tell(&self, lie: impl FnMut(NodeId, &Request) -> Option<Response> + 'static) {
        *self.0.borrow_mut() = Some(Box::new(lie));
    }

    /// Makes the machines that `open` gives follow the rule, as server `id`.
    pub fn wrap<C, M, E, F: Fn(C, &mut Io) -> Result<M, E>>(
        &self,
        id: NodeId,
        open: F,
    ) -> impl Fn(C, &mut Io) -> Result<Lying<M>, E> + use<C, M, E, F> {
        let lies = self.clone();
        move |config, io| Ok(Lying { honest: open(config, io)?, id, lies: lies.clone() })
    }
}

impl<M: Machine> Machine for Lying<M> {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let Input::Request { request, bytes, .. } = &input
            && let Some(lie) = &mut *self.lies.0.borrow_mut()
            && let Some(response) = codec::decode(bytes).ok().and_then(|asked| lie(self.id, &asked))
        {
            return io.finish(*request, codec::encode(&response));
        }
        self.honest.handle(input, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.honest.poll(io)
    }

    fn status(&self) -> serde_json::Value {
        self.honest.status()
    }
}
