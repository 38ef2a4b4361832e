//! `status`: the running process's own figures, and for a relay what the signed document says.

use anyhow::{Result, ensure};
use lanternwire_directory::{Cut, Document};
use lanternwire_node::{Home, Role};
use lanternwire_protocol::{Epoch, NodeId, Standing};
use serde_json::Value;

use super::Process;
use super::survey::Survey;

#[derive(serde::Serialize)]
struct Status {
    role: Role,
    id: NodeId,
    pid: Option<u32>,
    /// A relay's, if any witness answered.
    listing: Option<Listing>,
    /// What `/status` serves.
    node: Option<Value>,
}

/// A relay in the documents.
#[derive(serde::Serialize)]
struct Listing {
    epoch: Epoch,
    place: Option<Place>,
    /// These three are from the newest document, which may not have started.
    standing: &'static str,
    advice: String,
    cuts: Vec<CutLink>,
}

#[derive(serde::Serialize)]
struct Place {
    cascade: u16,
    /// From 1.
    hop: usize,
    previous: Option<NodeId>,
    next: Option<NodeId>,
}

#[derive(serde::Serialize)]
struct CutLink {
    with: NodeId,
    epoch: Epoch,
}

pub fn run(home: &Home, json: bool) -> Result<()> {
    let process = Process::find(&home.path)?;
    let (role, id) = (home.settings.role, home.identity.id());
    let status = Status {
        role,
        id,
        pid: process.as_ref().map(|process| process.pid),
        node: process.as_ref().map(Process::status).transpose()?,
        listing: (role == Role::Relay).then(|| Listing::of(id, home)).flatten(),
    };
    if json {
        println!("{}", serde_json::to_string_pretty(&status)?);
    } else {
        status.print();
    }
    let path = home.path.display();
    ensure!(process.is_some(), "it is not running; start it with `lanternwire run --home {path}`");
    Ok(())
}

impl Listing {
    fn of(id: NodeId, home: &Home) -> Option<Self> {
        let survey = Survey::take(&home.network);
        let newest = survey.newest()?;
        let waiting = newest.directory().starts > survey.round();
        let earlier = waiting.then(|| survey.document(newest.epoch() - 1)).flatten();
        let running = earlier.as_ref().unwrap_or(&newest).directory();
        let place = running.place_of(id).map(|(cascade, hop)| {
            let relay = |hop: lanternwire_protocol::Hop| {
                running.cascades[usize::from(cascade)][hop.index()].id
            };
            let (previous, next) = (hop.previous().map(relay), hop.next().map(relay));
            Place { cascade, hop: hop.index() + 1, previous, next }
        });
        let other = |cut: &Cut| match cut.ends {
            [one, with] | [with, one] if one == id => Some(CutLink { with, epoch: cut.epoch }),
            _ => None,
        };
        let (standing, advice) = explain(id, &newest, &survey);
        let cuts = newest.record.cuts.iter().filter_map(other).collect();
        Some(Self { epoch: running.epoch, place, standing, advice, cuts })
    }
}

/// A relay's standing, why it has it, and what to do.
fn explain(id: NodeId, newest: &Document, survey: &Survey) -> (&'static str, String) {
    match newest.standing(id) {
        Standing::Good => ("good", "There is nothing to do.".into()),
        Standing::Unknown => (
            "not a member",
            "A redeemed invitation takes effect in the next epoch. If one has passed, run \
             `lanternwire init` again."
                .into(),
        ),
        Standing::Suspended { until } => (
            "suspended",
            format!(
                "Witnesses got no answer from it about a batch, or it signed for one round twice \
                 across a restart. It serves again from epoch {until}, unaided. Run `lanternwire \
                 doctor`, and use `lanternwire drain` before you stop it."
            ),
        ),
        Standing::Expelled { epoch } => {
            let expulsions = survey.document(epoch).map(|one| one.record.expulsions);
            let proof = expulsions.into_iter().flatten().find(|one| one.relay == id);
            let about = proof.map_or("a batch".into(), |one| {
                lanternwire_evidence::accused(&one.proof).1.to_string()
            });
            let advice = format!(
                "The document of epoch {epoch} holds proof that its key signed a lie about \
                 {about}. An unaltered relay can't do that, so treat the key and this machine as \
                 stolen. An expulsion is final: rebuild the machine and ask for a new invitation."
            );
            ("expelled", advice)
        }
    }
}

fn row(label: &str, text: impl std::fmt::Display) {
    println!("{label:<10} {text}");
}

impl Status {
    fn print(&self) {
        row(&self.role.to_string(), self.id);
        row("process", self.pid.map_or("not running".into(), |pid| format!("running, id {pid}")));
        match &self.listing {
            Some(listing) => listing.print(),
            None if self.role == Role::Relay => {
                row("standing", "unknown: no witness answered. Run `lanternwire doctor`.");
            }
            None => {}
        }
        let Some(Value::Object(fields)) = &self.node else { return };
        let driver = &fields["driver"];
        let mb = |names: [&str; 2]| {
            names.iter().filter_map(|name| driver[name].as_f64()).sum::<f64>() / 1e6
        };
        let sent = mb(["link_bytes_sent", "public_bytes_sent"]);
        let received = mb(["link_bytes_received", "public_bytes_received"]);
        row("traffic", format!("{sent:.1} MB sent and {received:.1} MB received since it started"));
        row("connected", format!("{} servers", driver["open_links"]));
        println!();
        let width = fields.keys().map(String::len).max().unwrap_or(0);
        for (name, value) in fields.iter().filter(|(name, _)| *name != "driver") {
            let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
            println!("{:<width$}  {text}", name.replace('_', " "));
        }
    }
}

impl Listing {
    fn print(&self) {
        let Self { epoch, standing, advice, .. } = self;
        match &self.place {
            None => row("cascade", format!("none in epoch {epoch}")),
            Some(Place { cascade, hop, previous, next }) => {
                row("cascade", format!("{cascade}, hop {hop} of 5, in epoch {epoch}"));
                let from = previous.map_or("phones".into(), |id| id.short());
                let to = next.map_or("the mailboxes".into(), |id| id.short());
                row("links", format!("from {from}, to {to}"));
            }
        }
        for CutLink { with, epoch } in &self.cuts {
            let (with, lapse) = (with.short(), *epoch + Cut::LAPSE);
            row("cut link", format!("with {with} in epoch {epoch}; lapses after epoch {lapse}"));
        }
        if !self.cuts.is_empty() {
            row("", "A cut is no sanction. Many suggest a slow link: run `lanternwire doctor`.");
        }
        row("standing", format!("{standing}. {advice}"));
    }
}
