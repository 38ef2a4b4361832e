//! A seat's gateways, behind the proxies that seats and offices really have.

use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use lanternwire_crypto::Rng;
use lanternwire_founding::Spec;
use lanternwire_node::{LocalCoalition, files, free_ports};
use lanternwire_protocol::{HOPS, Params};
use lanternwire_source::new_passphrase;
use rand::SeedableRng;
use serde_json::Value;

use crate::support::{Running, crash, eventually, lanternwire};

const DESK: &str = "desk --passphrase-file words --name editor";
const SOURCE: &str = "source --home phone --passphrase-file phone-words --timeout 120";

/// One seat, one cascade and one newsroom.
struct Network {
    servers: Vec<Running>,
    /// What the phone is given as `HTTPS_PROXY`.
    proxy: String,
    folder: tempfile::TempDir,
}

impl Network {
    /// Starts the seat. Everybody trusts `tls.pem`, which is for `localhost`.
    fn found(round_ms: u64) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let params = Params { round_ms, slot_rounds: 1, lanes: 1, ..Params::default() };
        let mut spec = Spec::named(params, 1, HOPS, 1);
        spec.newsrooms[0].name = "Post".into();
        let local = LocalCoalition::create(folder.path(), spec, &mut Rng::from_os_rng()).unwrap();
        let mut network = Self { servers: Vec::new(), proxy: String::new(), folder };
        let tls = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        std::fs::write(network.path("tls.pem"), tls.cert.pem()).unwrap();
        std::fs::write(network.path("tls.key"), tls.signing_key.serialize_pem()).unwrap();
        std::fs::write(network.path("words"), new_passphrase()).unwrap();
        files::write_identity(&network.path("root.key"), &local.coalition.newsrooms[0].root)
            .unwrap();
        ["authority-0", "witness-0"].into_iter().for_each(|home| network.start(home));
        network
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn command(&self, args: &str) -> Command {
        let mut command = lanternwire(self.folder.path(), args);
        command.env("SSL_CERT_FILE", self.path("tls.pem")).env("https_proxy", &self.proxy);
        command
    }

    fn start(&mut self, home: &str) {
        let mut server = self.command(&format!("run --exit-with-stdin --home {home}"));
        let log = std::fs::File::create(self.path(&format!("{home}.log"))).unwrap();
        self.servers.push(Running(server.stdin(Stdio::piped()).stderr(log).spawn().unwrap()));
    }

    fn run(&self, args: &str) -> Output {
        self.command(args).output().unwrap()
    }

    #[track_caller]
    fn passes(&self, args: &str) -> String {
        let output = self.run(args);
        assert!(output.status.success(), "{args}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// A figure of a running server's.
    fn count(&self, home: &str, name: &str) -> u64 {
        let status = self.run(&format!("status --json --home {home}")).stdout;
        let status: Value = serde_json::from_slice(&status).unwrap_or_default();
        status["node"][name].as_u64().unwrap_or(0)
    }

    /// Returns what `new-gateway` said.
    fn add_gateway(&mut self, home: &str, options: &str) -> String {
        let said = self
            .passes(&format!("coalition new-gateway --home authority-0 --out {home} {options}"));
        self.start(home);
        eventually("it hears the witness", || self.count(home, "witnesses_heard") == 1);
        said
    }

    /// Lists the URL, and starts the rest. The phone never learns of another.
    fn open_at(&mut self, url: &str) {
        let list = format!("coalition gateways {url} --home authority-0 --out list");
        eventually("the list is written", || self.run(&list).status.success());
        self.passes("coalition submit list --wait --genesis genesis.bin");
        self.passes("coalition export --genesis genesis.bin --out listed.bin");
        (0..HOPS).for_each(|n| self.start(&format!("relay-{n}")));
        (0..3).for_each(|n| self.start(&format!("mailbox-0-{n}")));
        self.passes(&format!("{DESK} init --genesis listed.bin --key root.key --work-bits 0"));
        eventually("the desk is in touch", || self.run(&format!("{DESK} list")).status.success());
        let passphrase = self.passes("source --home phone init --genesis listed.bin");
        std::fs::write(self.path("phone-words"), passphrase).unwrap();
    }

    /// Calls `meanwhile` while the tip is being sent.
    fn tip_and_reply(&self, meanwhile: impl FnOnce()) {
        let mut send = self.command(&format!("{SOURCE} send --to Post tip"));
        let mut send = Running(send.stdout(Stdio::null()).spawn().unwrap());
        meanwhile();
        assert!(send.0.wait().unwrap().success());
        let threads: Value =
            serde_json::from_str(&self.passes(&format!("{DESK} --json list"))).unwrap();
        self.passes(&format!(
            "{DESK} reply {} thanks",
            threads["threads"][0]["id"].as_str().unwrap()
        ));
        assert!(self.passes(&format!("{SOURCE} read 1 --wait")).contains("thanks"));
    }
}

/// It caches what it may, and buffers every response whatever the gateway asks.
fn nginx(folder: &Path, [public, one, two]: [u16; 3]) -> Running {
    let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    let temporary = temporary.map(|kind| format!("{kind}_temp_path {kind};")).concat();
    let settings = format!(
        "daemon off; master_process off; user root root; pid nginx.pid; error_log error.log;
         events {{}}
         http {{
           {temporary}
           log_format brief '$request_uri $status $upstream_cache_status $upstream_status';
           access_log access.log brief;
           proxy_cache_path cache keys_zone=objects:1m;
           upstream gateways {{ server 127.0.0.1:{one}; server 127.0.0.1:{two}; keepalive 16; }}
           server {{
             listen 127.0.0.1:{public} ssl http2;
             ssl_protocols TLSv1.3; ssl_certificate tls.pem; ssl_certificate_key tls.key;
             location /tips/ {{
               proxy_pass http://gateways;
               proxy_http_version 1.1;
               proxy_set_header Connection '';
               proxy_set_header X-Forwarded-For $remote_addr;
               proxy_next_upstream error timeout non_idempotent;
               proxy_cache objects;
               proxy_buffering on;
               proxy_ignore_headers X-Accel-Buffering;
             }}
           }}
         }}"
    );
    std::fs::write(folder.join("nginx.conf"), settings).unwrap();
    let mut nginx = Command::new("nginx");
    nginx.arg("-p").arg(folder).args(["-c", "nginx.conf", "-e", "error.log"]);
    let nginx = Running(nginx.spawn().expect("nginx is installed"));
    eventually("nginx listens", || TcpStream::connect(("127.0.0.1", public)).is_ok());
    nginx
}

/// Rounds have their usual length, since with shorter ones the present is not cached.
#[test]
fn a_tip_and_its_reply_pass_a_caching_buffering_nginx_while_one_of_two_instances_is_killed() {
    let mut network = Network::found(4000);
    let ports: [u16; 3] = free_ports(3).unwrap().try_into().unwrap();
    for (home, port) in [("one", ports[1]), ("two", ports[2])] {
        network.add_gateway(home, &format!("--listen 127.0.0.1:{port} --behind 127.0.0.1"));
    }
    let _nginx = nginx(network.folder.path(), ports);
    network.open_at(&format!("https://localhost:{}/tips", ports[0]));
    network.tip_and_reply(|| {
        let carried = |home| network.count(home, "gateway_packets");
        eventually("both carry packets", || carried("one") > 0 && carried("two") > 0);
        eventually("it holds a request", || network.count("one", "gateway_requests_open") > 0);
        crash(&network.path("one"));
    });
    let log = std::fs::read_to_string(network.path("access.log")).unwrap();
    assert!(log.contains(" 200 HIT ") && log.contains(" 502, 200"), "{log}");
    assert!(!log.contains("/submit 200 HIT"), "{log}");
}

/// Returns its URL, and counts its tunnels.
fn office_proxy(tunnels: Arc<AtomicUsize>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let pass = move |mut near: TcpStream| {
        let mut reader = BufReader::new(near.try_clone()?);
        let head = Vec::from_iter(
            (&mut reader).lines().map_while(Result::ok).take_while(|it| !it.is_empty()),
        );
        if !head.first().is_some_and(|line| line.starts_with("CONNECT localhost:443 ")) {
            return near.write_all(b"HTTP/1.1 403 Forbidden\r\n\r\n");
        }
        near.write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
        if !reader.fill_buf()?.starts_with(b"\x16\x03") {
            return Ok(());
        }
        tunnels.fetch_add(1, Ordering::Relaxed);
        let mut far = TcpStream::connect("127.0.0.1:443")?;
        let mut back = far.try_clone()?;
        std::thread::spawn(move || {
            (std::io::copy(&mut back, &mut near), near.shutdown(Shutdown::Both))
        });
        std::io::copy(&mut reader, &mut far).and(far.shutdown(Shutdown::Both))
    };
    std::thread::spawn(move || {
        for (near, pass) in listener.incoming().flatten().zip(std::iter::repeat(pass)) {
            std::thread::spawn(move || pass(near));
        }
    });
    url
}

#[test]
fn a_tip_and_its_reply_pass_a_proxy_that_allows_only_tls_on_port_443() {
    const INSIDE: &str = "LANTERNWIRE_TEST_HAS_ITS_OWN_NETWORK";
    if std::env::var_os(INSIDE).is_none() {
        // Port 443 is the whole machine's, so the test runs again in a network of its own.
        let mut again = Command::new("unshare");
        again.args([
            "--map-root-user",
            "--net",
            "sh",
            "-c",
            "ip link set lo up && exec \"$@\"",
            "-",
        ]);
        again.arg(std::env::current_exe().unwrap()).arg(std::thread::current().name().unwrap());
        return assert!(again.env(INSIDE, "1").status().unwrap().success());
    }
    let (mut network, tunnels) = (Network::found(500), Arc::<AtomicUsize>::default());
    let said = network.add_gateway("gateway", "--listen 127.0.0.1:443");
    let url = said.split([' ', ',']).find(|word| word.starts_with("https://HOST#")).unwrap();
    network.open_at(&url.replace("HOST", "localhost"));
    network.proxy = office_proxy(tunnels.clone());
    network.tip_and_reply(|| {});
    assert!(tunnels.load(Ordering::Relaxed) >= 2);

    let checks = network.passes("doctor --home gateway");
    assert!(checks.contains("all 1 of its seat's URLs answer"), "{checks}");
    assert!(network.passes("status --home gateway").contains("served "));
    network.passes("drain --home gateway");
    let again = network.passes("coalition new-gateway --home authority-0 --out gateway");
    assert!(again.contains(&url["https://HOST#".len()..]) && again.contains("certified again"));
}
