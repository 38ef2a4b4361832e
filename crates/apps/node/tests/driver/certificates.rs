//! Certificates for the Web PKI, from files and by ACME.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use lanternwire_machine::Connection::Own;
use lanternwire_machine::{Address, Duration, Site};
use lanternwire_node::{Certificate, Https, Options, free_ports};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};

use crate::{PATIENCE, Probe, gateway, options};

/// Writes a new authority's `root.pem`, and its `chain.pem` and `key.pem` for `localhost`.
fn issue(folder: &Path, root: &str) {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let issuer = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let leaf = CertificateParams::new(["localhost".into()]).unwrap().signed_by(&key, &issuer);
    for (name, text) in
        [(root, issuer.pem()), ("chain.pem", leaf.unwrap().pem()), ("key.pem", key.serialize_pem())]
    {
        fs::write(folder.join(name), text).unwrap();
    }
}

fn serving(certificate: Certificate) -> Options {
    Options { https: Https { certificate, ..Https::default() }, ..gateway() }
}

fn trusting(root: &Path) -> Probe {
    let resolver = |name: &Address| Ok(vec![([127, 0, 0, 1], name.port).into()]);
    Probe::start(Options { more_roots: Some(root.into()), resolver, ..options() })
}

fn named(server: &Probe, host: &str) -> Site {
    format!("https://{host}:{}", server.site().address.port).parse().unwrap()
}

fn is_served(phone: &Probe, to: &Site) -> bool {
    phone.call(1, to, Own, "ping");
    phone.replies().len() == 2
}

#[track_caller]
fn wait_until(mut is_so: impl FnMut() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < 2 * PATIENCE);
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn certificate_files_are_checked_by_name_and_followed_when_they_change() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name| folder.path().join(name);
    issue(folder.path(), "first.pem");
    let files = Certificate::Files { chain: path("chain.pem"), key: path("key.pem") };
    let (server, phone) = (Probe::start(serving(files)), trusting(&path("first.pem")));
    let to = named(&server, "localhost");
    phone.assert_served(&to, Own);
    phone.assert_served(&server.site(), Own);
    assert!(!is_served(&phone, &named(&server, "other.invalid")));
    assert!(server.node.traffic().unwrap().certificate_left_ms > Some(0));

    fs::write(path("key.pem"), KeyPair::generate().unwrap().serialize_pem()).unwrap();
    std::thread::sleep(Duration::from_millis(2500));
    phone.assert_served(&to, Own);
    issue(folder.path(), "second.pem");
    let later = trusting(&path("second.pem"));
    wait_until(|| is_served(&later, &to));
    assert!(!is_served(&phone, &to));
}

#[test]
fn a_caller_with_only_a_classical_group_is_served_and_gets_no_ticket() {
    let server = Probe::start(gateway());
    server.node.with(|echo, _| echo.answer = Some("present".into())).unwrap();
    let url = format!("https://{}/v1/{:016}/present", server.site().address, 0);
    for (group, version) in [("X25519", "--http2"), ("P-256", "--http1.1")] {
        let mut curl = Command::new("curl");
        let said = curl
            .args(["-skv", "--noproxy", "*", "--curves", group, version, &url])
            .output()
            .unwrap();
        let log = String::from_utf8_lossy(&said.stderr).to_lowercase();
        assert!(said.stdout.ends_with(b"present") && !log.contains("ticket"), "{log}");
    }
}

struct Pebble(Child);

impl Drop for Pebble {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// Pebble is Let's Encrypt's ACME server for tests. It checks the gateway's port as the real one does.
#[test]
fn a_gateway_gets_its_certificate_by_acme_and_keeps_it_through_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name| folder.path().join(name);
    issue(folder.path(), "pebble.pem");
    let [acme, management, public, dns, unused] = free_ports(5).unwrap()[..] else { panic!() };
    let settings = serde_json::json!({ "pebble": {
        "listenAddress": format!("127.0.0.1:{acme}"),
        "managementListenAddress": format!("127.0.0.1:{management}"),
        "certificate": path("chain.pem"),
        "privateKey": path("key.pem"),
        "tlsPort": public,
    }});
    fs::write(path("pebble.json"), settings.to_string()).unwrap();
    let start = |command: &mut Command| {
        let quiet = command.stdout(Stdio::null()).stderr(Stdio::null());
        Pebble(quiet.spawn().expect("the package pebble is installed"))
    };
    let (dns, unused) = (format!("127.0.0.1:{dns}"), format!("127.0.0.1:{unused}"));
    let mut names = Command::new("pebble-challtestsrv");
    names.args(["-dns01", &dns, "-management", &unused, "-defaultIPv6", ""]);
    let _names = start(names.args(["-http01", "", "-https01", "", "-tlsalpn01", ""]));
    let mut pebble = Command::new("pebble");
    pebble.envs([("PEBBLE_VA_NOSLEEP", "1"), ("PEBBLE_WFE_NONCEREJECT", "0")]);
    let pebble = start(pebble.args(["-dnsserver", &dns, "-config"]).arg(path("pebble.json")));
    wait_until(|| {
        let mut curl = Command::new("curl");
        curl.args([
            "-skf",
            "--noproxy",
            "*",
            &format!("https://127.0.0.1:{management}/roots/0"),
            "-o",
        ]);
        curl.arg(path("root.pem")).status().unwrap().success()
    });
    let certificate = Certificate::Acme {
        directory: format!("https://localhost:{acme}/dir"),
        domains: vec!["gateway.test".into()],
        contact: None,
        folder: path("acme"),
    };
    let (public, more_roots) = (Some(([127, 0, 0, 1], public).into()), Some(path("pebble.pem")));
    let options = Options { public, more_roots, ..serving(certificate) };
    let (phone, mut pebble) = (trusting(&path("root.pem")), Some(pebble));
    for _ in 0..2 {
        let server = Probe::start(options.clone());
        wait_until(|| is_served(&phone, &named(&server, "gateway.test")));
        wait_until(|| fs::read_dir(path("acme")).unwrap().count() == 2);
        drop(pebble.take());
    }
}
