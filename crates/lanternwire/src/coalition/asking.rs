//! Asking several witnesses so that none can hold a command, however slowly it answers.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use lanternwire_client::Errands;
use lanternwire_machine::{Action, CallId, Connection, Input, Io, Machine};
use lanternwire_node::{Node, Options};
use lanternwire_protocol::wire::{Decline, Request, Response};
use lanternwire_protocol::{Network, Site, codec};
use lanternwire_store::MemoryDisk;

/// A witness that is busy is asked again this often, this far apart.
const TRIES: usize = 20;
const PAUSE: Duration = Duration::from_millis(250);

const BUSY: &str = "it is too busy; try later";
const SILENT: &str = "it doesn't answer";

/// Asks one gateway for what is public and signed. It need not have the key in its site, which may
/// have been replaced.
pub fn ask(
    network: &Network,
    at: &Site,
    request: &Request,
    patience: Duration,
) -> Result<Response> {
    ask_by(lanternwire_node::ask_unpinned, network, at, request, patience)
}

type Ask = fn(&Network, &Site, &Request, Duration) -> std::io::Result<Response>;

fn ask_by(
    once: Ask,
    network: &Network,
    at: &Site,
    request: &Request,
    patience: Duration,
) -> Result<Response> {
    for _ in 0..TRIES {
        match once(network, at, request, patience).context(SILENT)? {
            Response::Declined(Decline::Busy, _) => std::thread::sleep(PAUSE),
            response => return Ok(response),
        }
    }
    bail!(BUSY)
}

/// Asks witnesses side by side, in one wave or several.
pub struct Canvass {
    network: Arc<Network>,
    patience: Duration,
    once: Ask,
    /// How long each good answer took.
    times: Vec<Duration>,
}

impl Canvass {
    pub fn new(network: &Network, patience: Duration) -> Self {
        let once = lanternwire_node::ask_unpinned;
        Self { network: Arc::new(network.clone()), patience, once, times: Vec::new() }
    }

    /// For answers that nobody signs: each must come from the key in its site.
    pub fn pinned(self) -> Self {
        Self { once: lanternwire_node::ask, ..self }
    }

    /// What `read` makes of each answer that comes in time. Once enough have come to include an honest
    /// one, they show how fast the line is, and the rest get twice that long or the patience.
    pub fn ask<T: Send + 'static>(
        &mut self,
        all: &[Site],
        request: &Request,
        read: fn(&Network, Response) -> Result<T>,
    ) -> Vec<(Site, Result<T>)> {
        let (began, (sender, answers)) = (Instant::now(), mpsc::channel());
        for (at, sender) in all.iter().cloned().zip(std::iter::repeat(sender)) {
            let (network, request, Self { patience, once, .. }) =
                (self.network.clone(), request.clone(), &*self);
            let (patience, once) = (*patience, *once);
            std::thread::spawn(move || {
                let answer = ask_by(once, &network, &at, &request, patience);
                sender.send((at, answer.and_then(|response| read(&network, response)))).ok();
            });
        }
        let liars = self.network.known().thresholds().liars;
        let next = || {
            let answer: (_, Result<T>) = match self.times.get(liars) {
                None => answers.recv().ok()?,
                Some(time) => {
                    let limit = self.patience.max(2 * *time);
                    answers.recv_timeout(limit.saturating_sub(began.elapsed())).ok()?
                }
            };
            self.times.extend(answer.1.is_ok().then(|| began.elapsed()));
            Some(answer)
        };
        std::iter::from_fn(next).collect()
    }
}

/// The first answer that `read` accepts, and who gave it. They are asked in turn, and a slow one gets a
/// rival, as at a phone. If none is accepted, it is the first refusal, or else one that was busy or silent.
pub fn first<T: Send + 'static>(
    network: &Network,
    all: &[Site],
    request: &Request,
    patience: Duration,
    read: impl Fn(Response) -> Result<T> + Clone + Send + 'static,
) -> Result<(Site, Result<T>)> {
    let (mut left, mut refusal) = (all.to_vec(), None);
    for _ in 0..TRIES {
        let (sender, answers) = mpsc::channel();
        let (errands, called) = (Errands::new(0, Connection::Unpinned), BTreeMap::new());
        let mut race = Race { errands, called, read: read.clone(), answers: Some(sender) };
        race.errands.start((), request, std::mem::take(&mut left), patience);
        let open = |_: &mut Io| Ok::<_, Infallible>(race);
        let _running = Node::spawn(Options::new(network), MemoryDisk::new(), open)?;
        for (at, answer) in answers {
            match answer {
                Some(Ok(answer)) => return Ok((at, Ok(answer))),
                Some(refused) => _ = refusal.get_or_insert((at, refused)),
                None => left.push(at),
            }
        }
        if left.is_empty() {
            return Ok(refusal.unwrap_or_else(|| (all[0].clone(), Err(anyhow!(SILENT)))));
        }
        std::thread::sleep(PAUSE);
    }
    Ok(refusal.unwrap_or_else(|| (left[0].clone(), Err(anyhow!(BUSY)))))
}

/// Runs one errand.
struct Race<T, R> {
    errands: Errands<()>,
    called: BTreeMap<CallId, Site>,
    read: R,
    /// Takes each server's answer, or none if it is busy. It is dropped when no server is left.
    answers: Option<mpsc::Sender<(Site, Option<Result<T>>)>>,
}

impl<T, R: Fn(Response) -> Result<T>> Machine for Race<T, R> {
    fn handle(&mut self, input: Input, io: &mut Io) {
        let (call, bytes) = match input {
            Input::Reply { call, bytes } => (call, Some(bytes)),
            Input::Ended { call } => (call, None),
            _ => return,
        };
        let is_open = self.errands.take(call, |()| Duration::ZERO, io).is_some();
        let Some(bytes) = bytes.filter(|_| is_open) else { return };
        let answer = match codec::decode(&bytes).context("it doesn't decode") {
            Ok(Response::Declined(Decline::Busy, _)) => None,
            response => Some(response.and_then(&self.read)),
        };
        if matches!(answer, Some(Ok(_))) {
            self.errands.finish((), io);
        }
        if let Some(answers) = &self.answers {
            answers.send((self.called[&call].clone(), answer)).ok();
        }
    }

    fn arriving(&mut self, call: CallId, bytes: usize, io: &mut Io) {
        self.errands.arriving(call, bytes, io.now.steady);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.errands.poll(io);
        for action in io.actions.iter() {
            if let Action::Call { call, to, .. } = action {
                self.called.insert(*call, to.clone());
            }
        }
        self.answers.take_if(|_| !self.errands.is_open(()));
        self.errands.wake().map_or(PAUSE, |wake| wake - io.now.steady)
    }

    fn status(&self) -> serde_json::Value {
        serde_json::Value::Null
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_founding::{Coalition, Spec};
    use lanternwire_node::Running;
    use lanternwire_protocol::{Epoch, Params};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(5);
    const REQUEST: Request = Request::Document(Epoch(1));

    /// Gives these responses in turn, and the last one from then on.
    struct Witness(Vec<Response>);

    impl Machine for Witness {
        fn handle(&mut self, input: Input, io: &mut Io) {
            if let Input::Request { request, .. } = input {
                io.finish(request, codec::encode(&self.0[0]));
                self.0.drain(..usize::from(self.0.len() > 1));
            }
        }

        fn poll(&mut self, _: &mut Io) -> Duration {
            Duration::from_secs(1)
        }

        fn status(&self) -> serde_json::Value {
            serde_json::Value::Null
        }
    }

    struct Rig {
        network: Network,
        running: Vec<Running<Witness>>,
    }

    impl Rig {
        fn new() -> Self {
            let spec = Spec::named(Params { round_ms: 300, ..Params::default() }, 4, 0, 0);
            let network = Coalition::generate(spec, &mut super::super::rng()).unwrap().network;
            Self { network, running: Vec::new() }
        }

        fn witness(&mut self, responses: Vec<Response>, bandwidth: Option<u64>) -> Site {
            let public = "127.0.0.1:0".parse().ok();
            let options = Options { public, bandwidth, ..Options::new(&self.network) };
            let open = |_: &mut Io| Ok::<_, Infallible>(Witness(responses));
            let running = Node::spawn(options, MemoryDisk::new(), open).unwrap();
            let address = running.listening.public.unwrap().to_string().parse().unwrap();
            let address = Site::pinned(address, Default::default());
            self.running.push(running);
            address
        }

        fn honest(&mut self) -> Site {
            self.witness(vec![Response::Done], None)
        }

        /// Its answer keeps coming for a minute, and would be as good as any.
        fn trickler(&mut self) -> Site {
            self.witness(vec![Response::Document(vec![0; 1_200_000].into())], Some(20_000))
        }
    }

    #[test]
    fn a_witness_that_trickles_is_overtaken_by_the_next() {
        let mut rig = Rig::new();
        let all = [rig.trickler(), rig.honest()];
        let (from, answer) = first(&rig.network, &all, &REQUEST, PATIENCE, Ok).unwrap();
        assert!(from == all[1] && answer.is_ok());
    }

    #[test]
    fn a_witness_that_trickles_is_left_behind_once_an_honest_one_must_have_answered() {
        let mut rig = Rig::new();
        let mut all = [rig.trickler(), rig.honest(), rig.honest()];
        let mut canvass = Canvass::new(&rig.network, PATIENCE);
        let answers = canvass.ask(&all, &REQUEST, |_, response| Ok(response));
        let mut heard =
            Vec::from_iter(answers.into_iter().map(|(at, one)| one.map(|_| at).unwrap()));
        heard.sort();
        all[1..].sort();
        assert_eq!(heard, all[1..]);
    }

    #[test]
    fn a_busy_witness_is_asked_again_and_a_refusal_is_told() {
        let mut rig = Rig::new();
        let declined = |why| Response::Declined(why, Default::default());
        let all = [
            rig.witness(vec![declined(Decline::Unknown)], None),
            rig.witness(vec![declined(Decline::Busy), Response::Done], None),
        ];
        let read = |response| matches!(response, Response::Done).then_some(()).context("missing");
        let (from, answer) = first(&rig.network, &all, &REQUEST, PATIENCE, read).unwrap();
        assert!(from == all[1] && answer.is_ok());
        let refusal = first(&rig.network, &all[..1], &REQUEST, PATIENCE, read).unwrap().1;
        assert_eq!(refusal.unwrap_err().to_string(), "missing");
    }
}
