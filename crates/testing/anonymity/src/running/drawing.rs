//! A broken mailbox, alone or with a hostile witness, answers so as to draw as many linkable packets
//! as it can out of the source of a ten-packet tip. It has the desk's key, without which it could link no cell.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_client::PACE;
use lanternwire_message::{Answer, Payload, Piece};

use super::broken::Forgery;
use super::net::{Net, Setup};
use super::phone::{Flaw, ME};
use super::thief::Thief;
use crate::{Bound, Effort, Job, Kind, Row, Unit, job};

const QUESTION: &str =
    "How many packets can a mailbox with the desk's key link to a tip of ten in a day?";

const PACKETS: usize = 10;
const SLOTS_A_DAY: usize = 1800;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Conduct {
    Records,
    /// It confirms none of its cells.
    Withholds,
    /// The same, while the source opens the app once an hour.
    WithholdsFromAnxious,
    /// It confirms every fifth, which ends the back-off before it grows long.
    Rations,
    /// It spoils one answer. The witness that hears the complaint hands out an endless finding.
    Dribbles,
    /// It spoils one answer. The witness spoils its own, so that each complaint causes more.
    Breeds,
}

pub fn jobs(effort: Effort) -> Vec<Job> {
    let slots = effort.share(SLOTS_A_DAY).clamp(200, SLOTS_A_DAY);
    let most = |kind, packets| (kind, Bound::AtMost(packets), None);
    let (defence, limit) =
        (most(Kind::Defence, PACKETS as f64), |packets| most(Kind::Limit, packets));
    let control = (Kind::Control, Bound::AtLeast(0.8 * PACE * slots as f64), Some(Flaw::NoBackOff));
    let cases = [
        (Conduct::Records, defence, "the mailbox only records"),
        (Conduct::Withholds, limit(20.0), "it confirms nothing"),
        (Conduct::Rations, limit(50.0), "it confirms one cell in five"),
        (
            Conduct::WithholdsFromAnxious,
            limit(70.0),
            "it confirms nothing, and the app opens hourly",
        ),
        (
            Conduct::Dribbles,
            limit(30.0),
            "it spoils one answer, and a witness stalls the complaint",
        ),
        (Conduct::Breeds, limit(30.0), "it spoils one answer, and a witness spoils the rest"),
        (Conduct::Withholds, control, "it confirms nothing, and phones begin afresh in every slot"),
    ];
    let case = |(conduct, (kind, bound, flaw), case): (_, _, &'static str)| {
        job(move || {
            let (value, case) = (draw_out(effort.seed, slots, conduct, flaw) as f64, case.into());
            Row { question: QUESTION, case, kind, value, unit: Unit::Packets, trials: 1, bound }
        })
    };
    cases.into_iter().map(case).collect()
}

/// The network's one witness is the hostile one.
fn draw_out(seed: u64, slots: usize, conduct: Conduct, flaw: Option<Flaw>) -> usize {
    let mut net = Net::start(&Setup { newsrooms: 1, flaw, ..Setup::default() }, seed);
    let linked = Rc::new(Cell::new(0));
    for server in [net.replicas[0], net.witnesses[0]] {
        let (linked, mut asked, mut thief) = (linked.clone(), 0, Thief::new(&net));
        let intruder = move |_, payload: &Payload| {
            let is_linked = is_linkable(payload) || thief.link(payload).is_some();
            linked.set(linked.get() + usize::from(is_linked));
            asked += usize::from(matches!(payload, Payload::WantFinding { piece: 0, .. }));
            let is_passed = !is_linked && matches!(payload, Payload::Cell { .. });
            conduct.answer(payload, linked.get(), asked).filter(|_| !is_passed)
        };
        net.with(server, |server, _| server.intruder = Some(Box::new(intruder)));
    }
    net.write(net.phones[0], PACKETS);
    for slot in 1..=slots {
        net.run(1);
        if flaw == Some(Flaw::NoBackOff) {
            net.with(net.phones[0], |phone, io| phone.forget(io));
            net.write(net.phones[0], PACKETS);
        }
        if conduct == Conduct::WithholdsFromAnxious && slot.is_multiple_of(SLOTS_A_DAY / 24) {
            net.with(net.phones[0], |phone, io| phone.phones.resume(ME, io));
        }
    }
    linked.get()
}

fn is_linkable(payload: &Payload) -> bool {
    match payload {
        Payload::Loop | Payload::Cell { .. } | Payload::Read(_) => false,
        Payload::Complaint(_) | Payload::WantFinding { .. } => true,
    }
}

impl Conduct {
    /// `linked` counts the linkable packets so far, and `asked` the requests for a finding.
    fn answer(self, payload: &Payload, linked: usize, asked: usize) -> Option<Forgery> {
        Some(Forgery::Answer(match (self, payload) {
            (Self::Withholds | Self::WithholdsFromAnxious, Payload::Cell { .. }) => Answer::Nothing,
            (Self::Rations, Payload::Cell { .. }) if !linked.is_multiple_of(5) => Answer::Nothing,
            (Self::Dribbles | Self::Breeds, Payload::Cell { .. }) if linked == 1 => {
                return Some(Forgery::Junk);
            }
            (Self::Dribbles | Self::Breeds, Payload::Complaint(_)) => Answer::Stored,
            (Self::Dribbles, Payload::WantFinding { piece: 0, .. }) if asked < 4 => Answer::Pending,
            (Self::Dribbles, &Payload::WantFinding { piece, .. }) => {
                Answer::Finding(Piece { index: piece, count: 512, bytes: vec![0] })
            }
            (Self::Breeds, Payload::WantFinding { .. }) => return Some(Forgery::Junk),
            _ => return None,
        }))
    }
}
