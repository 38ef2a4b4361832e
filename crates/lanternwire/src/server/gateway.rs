//! A gateway's certificate from its seat, and `doctor`'s checks of whatever serves HTTPS.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternwire_node::{Certificate, Home, Role, Traffic, files};
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{GatewayCertificate, Roster, Seat, Signed, Site};

use super::doctor::{Found, Grade, TIMEOUT, graded};

/// A certificate that is renewed on time has more left than this.
const RENEWAL_OVERDUE: Duration = Duration::from_hours(10 * 24);

pub fn certificate(home: &Home) -> Result<Signed<GatewayCertificate>> {
    let read = files::read_value(&home.path.join(Home::CERTIFICATE), "a gateway's certificate");
    let advice = "have the seat's authority run `coalition new-gateway` on this folder";
    let certificate: Signed<GatewayCertificate> = read.context(advice)?;
    let own = GatewayCertificate { network: home.network.id(), gateway: home.identity.id() };
    ensure!(certificate.body == own, "{} is another gateway's; {advice}", Home::CERTIFICATE);
    Ok(certificate)
}

fn seat<'a>(home: &Home, roster: &'a Roster) -> Result<&'a Signed<Seat>> {
    let id = home.identity.id();
    match home.settings.role {
        Role::Gateway => roster.seat_of_gateway(id, &certificate(home)?).context(
            "the key that certified it holds no seat; have the seat's present authority run \
             `coalition new-gateway` on this folder",
        ),
        _ => roster.seat_of_witness(id).context("no seat has this witness"),
    }
}

/// Where phones look for its seat's gateways.
pub fn sites(home: &Home, roster: &Roster) -> Vec<Site> {
    seat(home, roster).map(|seat| roster.sites_of(seat)).unwrap_or_default()
}

/// Calls its seat's URLs as a phone does.
pub fn check_sites(home: &Home, roster: &Roster) -> Found {
    let seat = seat(home, roster)?;
    let sites = roster.sites_of(seat);
    if sites == [seat.body.witness_site()] {
        let fact = "its seat lists no gateway, so phones call the witness".to_owned();
        return graded(false, fact, "list this one's URL with `coalition gateways`");
    }
    for site in &sites {
        let answer = lanternwire_node::ask(&home.network, site, &Request::Present, TIMEOUT);
        let answer = answer.with_context(|| format!("{site} fails from here"))?;
        ensure!(matches!(answer, Response::Present(_)), "{site} answers, but is busy or closed");
    }
    Ok((Grade::Ok, format!("all {} of its seat's URLs answer", sites.len())))
}

/// `None` unless it shows a certificate of the Web PKI.
pub fn check_tls(home: &Home, running: Option<&Traffic>) -> Option<Found> {
    let shown = running.and_then(|traffic| traffic.certificate_left_ms).map(Duration::from_millis);
    let left = match home.options().https.certificate {
        Certificate::Own | Certificate::None => return None,
        Certificate::Files { chain, key } => lanternwire_node::check_certificate(&chain, &key)
            .map(|stored| shown.map_or(stored, |shown| shown.min(stored)))
            .map_err(Into::into),
        Certificate::Acme { .. } => shown.context(
            "it has shown no certificate from ACME yet; start it, have its names lead to its port \
             443, and see its log",
        ),
    };
    Some(left.and_then(|left| {
        ensure!(!left.is_zero(), "its certificate has expired; renew it");
        let fact = format!("its certificate has {} days left", left.as_secs() / 86_400);
        graded(left > RENEWAL_OVERDUE, fact, "check that it is being renewed")
    }))
}
