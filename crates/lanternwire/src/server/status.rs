//! `status`: the running process's own account, and for a relay what the signed documents say.

use anyhow::{Result, ensure};
use lanternwire_directory::{Conduct, Cut, Document};
use lanternwire_node::{Home, MonthlyCap, Role, files};
use lanternwire_protocol::{Epoch, Network, NodeId, Standing};
use lanternwire_web::inert;
use serde_json::Value;

use super::Process;
use super::init::TICKET;
use crate::coalition::Witnesses;

const NO_MEMBER: &str = "not a member";

#[derive(serde::Serialize)]
struct Status {
    role: Role,
    id: NodeId,
    pid: Option<u32>,
    dashboard: Option<String>,
    /// A relay's, if any witness answered.
    listing: Option<Listing>,
    /// What `/status` serves.
    node: Option<Value>,
}

/// A relay in the newest document, which may not have started yet.
#[derive(serde::Serialize)]
struct Listing {
    epoch: Epoch,
    standing: &'static str,
    why: Option<String>,
    cuts: Vec<CutLink>,
}

#[derive(serde::Serialize)]
struct CutLink {
    with: NodeId,
    epoch: Epoch,
}

pub fn run(home: &Home, json: bool) -> Result<()> {
    let process = Process::find(&home.path)?;
    let (role, id) = (home.settings.role, home.identity.id());
    let mut status = Status {
        role,
        id,
        pid: process.as_ref().map(|process| process.pid),
        dashboard: process
            .as_ref()
            .and_then(|it| Some(format!("http://{}/", it.listening.metrics?))),
        node: process.as_ref().map(Process::status).transpose()?,
        listing: (role == Role::Relay).then(|| Listing::of(home)).flatten(),
    };
    // Witnesses hear only members, and a relay can't tell that from a blocked line.
    if let (Some(Listing { standing: NO_MEMBER, why, .. }), Some(node)) =
        (&status.listing, &mut status.node)
    {
        node["advice"] =
            format!("It is not a member: {}.", why.as_deref().unwrap_or_default()).into();
    }
    if json {
        println!("{}", serde_json::to_string_pretty(&status)?);
    } else {
        status.print();
    }
    let path = home.path.display();
    ensure!(
        process.is_some(),
        "it is not running, or is still starting. To start it, run `lanternwire run --home {path}`"
    );
    Ok(())
}

impl Listing {
    fn of(home: &Home) -> Option<Self> {
        let (id, network) = (home.identity.id(), &home.network);
        let witnesses = Witnesses::find(network).ok()?;
        let document = |epoch| witnesses.certified(network, epoch).ok();
        let newest = document(witnesses.newest.epoch)?;
        let (standing, why) = match newest.standing(id) {
            Standing::Good => ("good", lapses(&newest, id, network)),
            Standing::Unknown => {
                let ticket = files::read_value(&home.path.join(TICKET), "an invitation's id").ok();
                let why = match ticket.is_some()
                    && newest.record.members.iter().any(|one| one.ticket == ticket)
                {
                    true => {
                        "another relay used its invitation; ask the coalition for a new one, \
                             and run `lanternwire init` with that"
                    }
                    false => {
                        "a redeemed invitation takes effect in the next epoch; if one has \
                              passed, run `lanternwire init` again"
                    }
                };
                (NO_MEMBER, Some(why.into()))
            }
            Standing::Suspended { until } => {
                ("suspended", Some(sentence(&newest, id, until, network)))
            }
            Standing::Retired { epoch } => {
                ("retired", Some(format!("in epoch {epoch}; it won't be placed again")))
            }
            Standing::Resting { with, until } => {
                ("resting", Some(lanternwire_relay::resting(with, until)))
            }
            Standing::Expelled { epoch } => {
                let mut all = document(epoch).into_iter().flat_map(|one| one.record.expulsions);
                let why = all.find(|one| one.relay == id).map(|one| {
                    let batch = lanternwire_evidence::accused(&one.proof).1;
                    format!(
                        "epoch {epoch}'s document proves that its key signed a lie about {batch}"
                    )
                });
                ("expelled", why)
            }
        };
        let ours = |cut: &Cut| match cut.ends {
            [one, with] | [with, one] if one == id => Some(CutLink { with, epoch: cut.epoch }),
            _ => None,
        };
        let cuts = newest.record.cuts.iter().filter_map(ours).collect();
        Some(Self { epoch: newest.epoch(), standing, why, cuts })
    }

    fn print(&self) {
        let why = self.why.as_ref().map(|why| format!(": {why}")).unwrap_or_default();
        row("standing", format!("{}{why}", self.standing));
        for CutLink { with, epoch } in &self.cuts {
            let (with, lapse) = (with.short(), Cut::LAPSE);
            row(
                "cut link",
                format!("with {with} in epoch {epoch}; lapses within {lapse} draws of it"),
            );
        }
        if !self.cuts.is_empty() {
            row("", "A cut is no sanction. Many suggest a slow link: run `lanternwire doctor`.");
        }
    }
}

/// What is left of a relay's allowance, if it has used any.
fn lapses(document: &Document, id: NodeId, network: &Network) -> Option<String> {
    let conduct = document.record.conduct_of(id)?;
    let (left, all) = (
        conduct.lapses_left(document.directory().starts, &network.genesis().params),
        Conduct::ALLOWANCE,
    );
    let (last, days) = (conduct.last.filter(|_| left < all)?, Conduct::RESTORE_DAYS);
    Some(format!(
        "lately it {last}; {left} of its {all} free lapses are left, and one comes back every {days} days"
    ))
}

/// Why a relay is suspended, and until when. Repairs move the epoch, but not the time.
fn sentence(document: &Document, id: NodeId, until: Epoch, network: &Network) -> String {
    let terms = (until - document.epoch().0 - 1).0;
    let roster = document.certified.clone().verify(network).unwrap_or_else(|_| network.known());
    let round = document.directory().due() + terms * roster.term_rounds();
    let ms = network.start_ms().saturating_add(round.0.saturating_mul(network.round_ms()));
    let time = jiff::Timestamp::from_millisecond(ms as i64).unwrap_or(jiff::Timestamp::MAX);
    let why = match document.record.conduct_of(id).and_then(|conduct| conduct.last) {
        Some(last) if last.is_lapse() => format!("it {last}, with no free lapse left"),
        Some(last) => format!("it {last}"),
        None => "witnesses got no answer about a batch, or it signed twice for a round".to_owned(),
    };
    format!("until the draw at {}, because {why}", time.strftime("%Y-%m-%d %H:%M UTC"))
}

/// Other servers choose their own names, and those reach this text.
fn row(label: &str, text: impl ToString) {
    println!("{label:<10} {}", inert::terminal(&text.to_string()));
}

fn plain(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

fn items(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

impl Status {
    fn print(&self) {
        row(&self.role.to_string(), self.id);
        row("process", self.pid.map_or("not running".into(), |pid| format!("running, id {pid}")));
        match &self.listing {
            Some(listing) => listing.print(),
            None if self.role == Role::Relay => row(
                "standing",
                "unknown: no witness answered, or gave a directory that this program can read",
            ),
            None => {}
        }
        let Some(node) = &self.node else { return };
        if self.role == Role::Relay {
            items(&node["cascades"]).for_each(print_cascade);
        }
        for name in ["seat", "epoch", "round", "state", "advice"] {
            node.get(name).into_iter().for_each(|value| row(name, plain(value)));
        }
        if self.role == Role::Mailbox {
            row("state", if node["ready"] == true { "ready" } else { "not serving yet" });
        }
        items(&node["problems"]).for_each(|problem| row("problem", plain(problem)));
        if let Ok(cap) = serde_json::from_value::<MonthlyCap>(node["cap"].clone()) {
            row("cap", cap);
        }
        if let Some(requests) = node["gateway_requests"].as_u64() {
            let [packets, open] = ["gateway_packets", "gateway_requests_open"].map(|it| &node[it]);
            row("served", format!("{requests} requests and {packets} packets; {open} are open"));
        }
        self.dashboard.iter().for_each(|url| row("dashboard", url));
        let driver = &node["driver"];
        let mb = |way: &str| {
            let bytes =
                ["link", "public"].map(|port| driver[format!("{port}_bytes_{way}")].as_f64());
            bytes.iter().flatten().sum::<f64>() / 1e6
        };
        let (sent, received) = (mb("sent"), mb("received"));
        row("traffic", format!("{sent:.1} MB sent and {received:.1} MB received since it started"));
        row("connected", format!("to {} servers; --json has every figure", driver["open_links"]));
    }
}

fn print_cascade(placement: &Value) {
    let [cascade, hop, epoch, state] =
        ["cascade", "hop", "epoch", "state"].map(|n| plain(&placement[n]));
    let why = placement["why"].as_str().map(|why| format!(": {why}")).unwrap_or_default();
    row("cascade", format!("{cascade} of epoch {epoch}, as hop {hop} of 5; {state}{why}"));
    let end =
        |name, or: &str| placement[name].as_str().map_or(or.into(), |id| format!("relay {id:.8}"));
    row(
        "links",
        format!("from {} to {}", end("previous", "the gateways"), end("next", "the mailboxes")),
    );
}

#[cfg(test)]
mod tests {
    use lanternwire_directory::Offence;
    use lanternwire_founding::{Coalition, Spec};
    use lanternwire_protocol::{Params, Round};
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_suspended_volunteer_is_told_why_and_until_when() {
        let spec = Spec { start_ms: 0, ..Spec::named(Params::default(), 1, 1, 0) };
        let rng = &mut lanternwire_crypto::Rng::seed_from_u64(1);
        let network = Coalition::generate(spec, rng).unwrap().network;
        let mut document = Document::founding(&network);
        let (relay, last) = (network.genesis().relays[0].id, Some(Offence::Drain));
        let conduct = Conduct { relay, last, restored: Round(1), served: 0, late: Vec::new() };
        document.record.conduct.push(conduct);
        assert!(lapses(&document, relay, &network).unwrap().contains("2 of its 3 free lapses"));
        assert_eq!(
            sentence(&document, relay, Epoch(3), &network),
            "until the draw at 1970-01-01 03:00 UTC, because it drained while it had a place in a \
             cascade, with no free lapse left"
        );
    }
}
