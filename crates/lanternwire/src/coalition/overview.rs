//! `coalition show` without a file: the coalition as it stands, in words or as JSON.

use std::collections::BTreeMap;

use anyhow::Result;
use lanternwire_directory::{Ledger, MOST_OF_A_PROVIDER, Membership};
use lanternwire_protocol::wire::{Question, Request, Response};
use lanternwire_protocol::{
    BatchId, Hop, Invitation, Network, Roster, Round, Signed, Standing, Version, fold,
};
use serde_json::{Value, json};

use super::asking::{self, Canvass};
use super::petitions::round_at;
use super::witnesses::{TIMEOUT, Witnesses, in_parallel};
use super::{Sponsor, charters, gateways, now_ms, quoted};

/// Traffic is the mean of so many rounds, which end so many rounds ago.
const TRAFFIC_ROUNDS: u64 = 4;
const SETTLING_ROUNDS: u64 = 2;

struct Overview {
    witnesses: Witnesses,
    ledger: Ledger,
    /// How each seat's witness answers.
    states: Vec<String>,
    /// `None` unless an authority's folder was named.
    invitations: Option<Vec<Invitation>>,
}

pub fn show(network: &Network, sponsor: Option<Sponsor>, json: bool) -> Result<()> {
    let witnesses = Witnesses::find(network)?;
    let ledger = witnesses.ledger(network)?;
    let invitations =
        sponsor.map(|it| it.open_invitations(network, ledger.record())).transpose()?;
    let mut canvass = Canvass::new(network, TIMEOUT);
    let versions = canvass.ask(&witnesses.voices(), &Request::Versions, |_, it| Ok(it));
    let states =
        ledger.roster().seats.iter().map(|seat| witnesses.state(seat, &versions)).collect();
    let overview = Overview { witnesses, ledger, states, invitations };
    match json {
        true => println!("{:#}", overview.json()),
        false => overview.print(),
    }
    Ok(())
}

pub fn hosted(operator: &str, provider: Option<&str>) -> String {
    let at = provider.map(|name| format!(", hosted by {}", quoted(name)));
    quoted(operator) + &at.unwrap_or_default()
}

impl Overview {
    fn print(&self) {
        let Self { witnesses, ledger, .. } = self;
        let (network, roster) = (ledger.network(), ledger.roster());
        println!("{}, with the id {}", quoted(network.name()), network.id());
        let (epoch, starts, cascades) = (roster.epoch, roster.starts, roster.cascades.len());
        println!("Epoch {epoch}, from round {starts}. Cascades: {cascades}");
        let (serial, version) = (roster.charter().serial, roster.version());
        let expiry = charters::date(network, roster.charter().expires);
        println!("Charter {serial}, until {expiry}, with version {version} of the protocol");
        if version < Version::NEWEST {
            let spoken = witnesses.versions(network);
            for later in (version.0 + 1..=Version::NEWEST.0).map(Version) {
                let behind = charters::behind(ledger.latest(), &spoken, later).len();
                println!("Running servers that don't speak version {later} yet: {behind}");
            }
        }
        self.warnings().iter().for_each(|warning| println!("WARNING: {warning}."));
        println!("\nAuthorities ({} make a quorum):", roster.thresholds().quorum);
        for (signed @ Signed { body: seat, .. }, state) in roster.seats.iter().zip(&self.states) {
            let public = seat.witness_address.public();
            let (key, name, at) =
                (seat.authority.short(), quoted(&seat.name), quoted(&public.to_string()));
            let listed = roster.site_list(signed).map_or(&[][..], |list| &list.sites);
            let (serial, sites) = (seat.serial, gateways::lines(listed, "            gateway "));
            println!("  {key}  {name}, keys number {serial}; its witness at {at} {state}{sites}");
        }
        println!("\nNewsrooms:");
        for (mailbox, newsroom) in roster.newsroom_mailboxes() {
            let ends = roster.closure(mailbox).map(|one| one.ends);
            let closed = ends.map(|ends| format!(", closed, and listed until round {ends}"));
            let (key, name) = (newsroom.root.short(), quoted(&newsroom.name));
            println!("  {key}  {name}{}", closed.unwrap_or_default());
        }
        println!("\nRelays:");
        for member in &ledger.record().members {
            let names = hosted(&member.operator, member.provider.as_deref());
            println!("  {}  {names}, {}", member.id.short(), self.standing(member).1);
        }
        let Some(invitations) = &self.invitations else { return };
        println!("\nOpen invitations that this authority has signed:");
        for one in invitations {
            let names = hosted(&one.operator, one.provider.as_deref());
            println!("  {}  {names}, until {}", one.ticket, charters::date(network, one.expires));
        }
    }

    fn json(&self) -> Value {
        let (network, roster) = (self.ledger.network(), self.ledger.roster());
        let (versions, traffic) = (self.witnesses.versions(network), self.traffic());
        let seats = roster.seats.iter().zip(&self.states).map(|(signed, state)| {
            let (seat, sites) = (&signed.body, roster.sites_of(signed));
            json!({
                "name": seat.name,
                "root": signed.signer,
                "authority": seat.authority,
                "keys_number": seat.serial,
                "answers": state == "answers",
                "detail": state,
                "gateways": Vec::from_iter(sites.iter().map(ToString::to_string)),
            })
        });
        let newsrooms = roster.newsroom_mailboxes().map(|(mailbox, newsroom)| {
            let closed = roster.closure(mailbox).is_some();
            json!({ "name": newsroom.name, "root": newsroom.root, "closed": closed })
        });
        let relays = self.ledger.record().members.iter().map(|member| {
            let ((standing, detail), place) = (self.standing(member), roster.place_of(member.id));
            json!({
                "id": member.id,
                "operator": member.operator,
                "provider": member.provider,
                "version": versions.get(&member.id),
                "standing": standing,
                "detail": detail,
                "cascade": place.map(|(cascade, _)| cascade),
                "hop": place.map(|(_, hop)| hop.index() + 1),
                "packets_per_second": place.and_then(|(at, _)| traffic[usize::from(at)]),
            })
        });
        let invitation = |one: &Invitation| {
            let Invitation { ticket, operator, provider, .. } = one;
            let expires = charters::date(network, one.expires);
            json!({ "ticket": ticket, "operator": operator, "provider": provider, "expires": expires })
        };
        json!({
            "network": network.id(),
            "name": network.name(),
            "epoch": roster.epoch,
            "charter": roster.charter().serial,
            "expires": charters::date(network, roster.charter().expires),
            "version": roster.version(),
            "quorum": roster.thresholds().quorum,
            "cascades": roster.cascades.len(),
            "warnings": self.warnings(),
            "seats": Value::from_iter(seats),
            "newsrooms": Value::from_iter(newsrooms),
            "relays": Value::from_iter(relays),
            "invitations": self.invitations.as_ref().map(|all| Value::from_iter(all.iter().map(invitation))),
        })
    }

    fn warnings(&self) -> Vec<String> {
        let (roster, record) = (self.ledger.roster(), self.ledger.record());
        let mut hosts = BTreeMap::<_, Vec<_>>::new();
        for (at, cascade) in roster.cascades.iter().enumerate() {
            for name in cascade.iter().filter_map(|one| record.member(one.id)?.provider.as_ref()) {
                hosts.entry((at, fold(name))).or_default().push(name);
            }
        }
        let crowded = hosts.iter().filter(|(_, names)| names.len() > MOST_OF_A_PROVIDER);
        let crowded = crowded.map(|((at, _), names)| {
            let (name, count) = (quoted(names[0]), names.len());
            format!("{name} hosts {count} relays of cascade {at}; invite relays that are hosted elsewhere")
        });
        charters::lack_of_noise(roster).into_iter().chain(crowded).collect()
    }

    /// In a word, and in full.
    fn standing(&self, member: &Membership) -> (&'static str, String) {
        match (self.ledger.latest().standing(member.id), self.ledger.roster().place_of(member.id)) {
            (Standing::Expelled { epoch }, _) => ("expelled", format!("expelled in epoch {epoch}")),
            (Standing::Retired { epoch }, _) => ("retired", format!("retired in epoch {epoch}")),
            (Standing::Suspended { until }, _) => {
                ("suspended", format!("suspended until epoch {until}"))
            }
            (Standing::Resting { until, .. }, _) => {
                ("resting", format!("resting until round {until}"))
            }
            (_, Some((cascade, hop))) => ("good", format!("hop {hop} of cascade {cascade}")),
            (_, None) => ("good", "not placed".to_owned()),
        }
    }

    /// The packets a second that each cascade has lately taken. `None` if its entry shows no receipt.
    fn traffic(&self) -> Vec<Option<f64>> {
        let (network, roster) = (self.ledger.network(), self.ledger.roster());
        let ends = round_at(network, now_ms()) - (SETTLING_ROUNDS - 1);
        let rounds = roster.starts.max(ends - TRAFFIC_ROUNDS).0..ends.0;
        let seconds = network.rounds(rounds.clone().count() as u64).as_secs_f64();
        in_parallel(&Vec::from_iter(0..roster.cascades.len() as u16), |cascade| {
            let counts = rounds.clone().flat_map(|round| {
                let first = roster.batch(*cascade, Round(round));
                (0..BatchId::MAX_PARTS)
                    .map_while(move |part| self.packets(roster, BatchId { part, ..first }))
            });
            counts.map(f64::from).reduce(|sum, one| sum + one).map(|sum| sum / seconds)
        })
    }

    /// What the batch's entry has signed for.
    fn packets(&self, roster: &Roster, batch: BatchId) -> Option<u32> {
        let request = Request::Ask { batch, hop: Hop::ENTRY, question: Question::Statements };
        let site = &self.witnesses.sites[0];
        let answer = asking::ask(self.ledger.network(), site, &request, TIMEOUT).ok()?;
        let Response::Trail(trail) = answer else { return None };
        let receipt = roster.check(trail.receipts.first()?).ok()?;
        (receipt.batch == batch).then_some(receipt.input.count)
    }
}
