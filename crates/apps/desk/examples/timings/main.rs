//! Times a mailbox's catch-up, a desk's sync, and its pages, on loopback sockets and real disks.
//!
//! `cargo run --release -p lanternwire-desk --example timings -- THREADS`, or `-- away DAYS`

mod absence;

use std::error::Error;
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use lanternwire_crypto::{HybridKey, Identity, Rng, Secret};
use lanternwire_desk::{DeskKeys, Folder, Query, Service, Setup};
use lanternwire_founding::{Coalition, Spec};
use lanternwire_machine::{Action, Input, Io, Machine, Peer};
use lanternwire_mailbox::{Config, Mailbox};
use lanternwire_message::{Cell, Conversation};
use lanternwire_node::{Node, Options, Running, free_ports};
use lanternwire_post::talk::{Cursor, Talk};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{MailboxId, NewsroomCard, Params, Round, codec};
use lanternwire_store::{FileDisk, MemoryDisk};
use lanternwire_witness::Witness;
use rand::seq::IndexedRandom;
use rand::{Rng as _, SeedableRng};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const PASSPHRASE: &str = "a passphrase for timings";
const PATIENCE: Duration = Duration::from_secs(60);
const WORDS: &str = "the of and contract harbour minister signed before tender payment account \
    letter meeting company report inspector warning ignored records deleted office week money copy";

/// Puts tips straight into the replicas, as a desk may, so that no relays are needed.
#[derive(Default)]
struct Filler {
    synced: usize,
    reading_key: Option<HybridKey>,
}

impl Machine for Filler {
    fn handle(&mut self, input: Input, _: &mut Io) {
        let Input::Peer { bytes, .. } = input else { return };
        let Ok(Message::Private(private)) = codec::decode(&bytes) else { return };
        match Talk::decode(&private) {
            Some(Talk::Synced(_)) => self.synced += 1,
            Some(Talk::Listing(listing)) => {
                self.reading_key =
                    listing.papers.and_then(|papers| papers.card).map(|card| card.body.reading_key)
            }
            _ => {}
        }
    }

    fn poll(&mut self, _: &mut Io) -> Duration {
        PATIENCE
    }

    fn status(&self) -> serde_json::Value {
        serde_json::Value::Null
    }
}

fn main() -> Result<()> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let (threads, days): (usize, u64) = match &words[..] {
        [threads] => (threads.parse()?, 0),
        [away, days] if away == "away" => (0, days.parse()?),
        _ => return Err("give the number of threads, or `away` and a number of days".into()),
    };
    let (folder, rng) = (tempfile::tempdir()?, &mut Rng::seed_from_u64(1));
    let silent_authority = TcpListener::bind("127.0.0.1:0")?;
    let (coalition, home) = (found(&silent_authority, days, rng)?, folder.path().join("desk"));
    let _witness = witness(&coalition)?;
    let mut replicas = (0..3)
        .map(|n| replica(&coalition, n, &folder.path().join(n.to_string())))
        .collect::<Result<Vec<_>>>()?;
    let keys = DeskKeys::generate(&coalition.newsrooms[0].root, rng);
    let setup = Setup { network: coalition.network.clone(), directory: None, keys, work_bits: 0 };
    lanternwire_desk::create(&home, setup, "editor", PASSPHRASE)?;
    let service = Arc::new(Service::new(&home, false)?);
    time("unlock an empty desk (Argon2)", || service.sign_in("", PASSPHRASE))?;
    service.settle(PATIENCE, |_| {})?;
    if days > 0 {
        return absence::measure((&coalition, replicas), &service, folder.path(), days, rng);
    }
    service.lock();
    println!("{threads} tips, {:.1} MB of text", fill(&coalition, threads, rng)?.0 as f64 / 1e6);

    drop(replicas.pop());
    time("mailbox: catch up from an empty disk", || {
        caught_up(replica(&coalition, 2, &folder.path().join("new"))?)
    })?;
    replicas.push(time("mailbox: restart on its own disk", || {
        caught_up(replica(&coalition, 2, &folder.path().join("new"))?)
    })?);
    let login = service.sign_in("", PASSPHRASE)?;
    time("desk: fetch, open and store every tip", || service.settle(PATIENCE, |_| {}))?;
    let all = Query { folder: Folder::All, ..Query::default() };
    assert_eq!(service.with(move |desk, _| desk.list(&login, &all))?.total, threads);
    service.lock();
    time("desk: unlock (Argon2, then read the store)", || service.sign_in("", PASSPHRASE))?;
    time("desk: sync with nothing new", || service.settle(PATIENCE, |_| {}))?;
    pages(service)
}

fn found(authority: &TcpListener, days_ago: u64, rng: &mut Rng) -> Result<Coalition> {
    let mut spec = Spec::named(Params::default(), 1, 0, 1);
    spec.start_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64 - days_ago * 86_400_000;
    spec.authorities[0].authority = authority.local_addr()?.to_string().parse()?;
    let servers =
        spec.newsrooms[0].replicas.iter_mut().chain([&mut spec.authorities[0].witness.peers]);
    for (address, port) in servers.zip(free_ports(4)?) {
        *address = format!("127.0.0.1:{port}").parse()?;
    }
    Ok(Coalition::generate(spec, rng)?)
}

fn options(coalition: &Coalition, identity: &Identity) -> Options {
    Options { identity: Some(identity.clone()), ..Options::new(&coalition.network) }
}

/// It gives the replicas the time.
fn witness(coalition: &Coalition) -> Result<Running<Witness>> {
    let (network, identity) = (coalition.network.clone(), coalition.authorities[0].witness.clone());
    let peers = Some(network.genesis().seats[0].body.witness_address.peers.to_string().parse()?);
    let options = Options { peers, ..options(coalition, &identity) };
    Ok(Node::spawn(options, MemoryDisk::new(), |io| {
        Witness::open(lanternwire_witness::Config { network, identity }, io)
    })?)
}

fn replica(coalition: &Coalition, n: usize, folder: &Path) -> Result<Running<Mailbox>> {
    let (network, identity) =
        (coalition.network.clone(), coalition.newsrooms[0].replicas[n].clone());
    let peers = Some(network.genesis().newsrooms[0].replicas[n].address.to_string().parse()?);
    let options = Options { peers, ..options(coalition, &identity) };
    Ok(Node::spawn(options, FileDisk::open(folder)?, |io| {
        Mailbox::open(Config { network, identity }, io)
    })?)
}

fn caught_up(replica: Running<Mailbox>) -> Result<Running<Mailbox>> {
    wait(|| Ok(replica.status()?["caught_up"] == true))?;
    Ok(replica)
}

/// Stores tips of 40 to 4,000 bytes, log-uniform. Returns their total length, and the card.
fn fill(coalition: &Coalition, threads: usize, rng: &mut Rng) -> Result<(usize, NewsroomCard)> {
    let (network, params) = (&coalition.network, coalition.network.genesis().params);
    let replicas = &network.genesis().newsrooms[0].replicas;
    let peers: Vec<Peer> = replicas
        .iter()
        .map(|one| Peer { id: one.id, address: Some(one.address.clone()) })
        .collect();
    let admit = Action::Admit(peers.clone());
    let filler =
        Node::spawn(options(coalition, &coalition.newsrooms[0].root), MemoryDisk::new(), |io| {
            io.actions.push(admit);
            Ok::<_, std::io::Error>(Filler::default())
        })?;
    let tell = |talk: Talk| {
        let (peers, bytes) = (peers.clone(), talk.encode(&params, 1));
        filler.post(move |_, io| peers.iter().for_each(|peer| io.send(peer.id, bytes.clone())))
    };
    let (after, index) = (Cursor::default(), Default::default());
    let list = |at_once| Talk::List { id: 1, after, keys: None, index, at_once };
    tell(list(false))?;
    wait(|| Ok(filler.with(|filler, _| filler.reading_key.is_some())?))?;
    let (mailbox, reading_key) =
        (MailboxId(1), filler.with(|filler, _| filler.reading_key.clone())?.ok_or("no card")?);
    let card = NewsroomCard {
        network: network.id(),
        mailbox,
        serial: 0,
        reading_key,
        lapses: Round(0),
        work_bits: 0,
        annex: None,
        desks: vec![],
        words: Default::default(),
    };
    let (words, mut bytes, mut puts): (Vec<&str>, _, _) = (WORDS.split(' ').collect(), 0, 0);
    for first in (0..threads).step_by(2000) {
        let mut cells = Vec::new();
        for n in first..threads.min(first + 2000) {
            let (mut text, len) = (format!("case-{n}"), 40.0 * 100f64.powf(rng.random()));
            while text.len() < len as usize {
                text.extend([" ", words.choose(rng).expect("there are words")]);
            }
            bytes += text.len();
            let tip = Conversation::new(&Secret(rng.random()), mailbox, 0).write(
                &params,
                &card,
                Round(0),
                &text,
                rng,
            )?;
            cells.extend(tip.pieces().iter().map(|piece| Cell::seal(piece, &card, rng)));
        }
        tell(Talk::Cells { id: 1, round: Round(0), cells })?;
        puts += 3;
        wait(|| Ok(filler.with(|filler, _| filler.synced)? == puts))?;
    }
    Ok((bytes, card))
}

fn pages(service: Arc<Service>) -> Result<()> {
    let server = lanternwire_web::Private::bind("127.0.0.1:0".parse()?)?;
    let origin = format!("http://{}", server.address());
    let routes = lanternwire_desk::web::routes(service, lanternwire_desk::web::IDLE_LIMIT);
    let home = server.url().trim_end_matches('/').to_owned();
    std::thread::spawn(move || server.run(routes));
    let agent: ureq::Agent =
        ureq::Agent::config_builder().max_redirects(0).proxy(None).build().into();
    let post = |path: &str| agent.post(format!("{home}{path}")).header("origin", &origin);
    let login = post("/login").send_form([("name", "editor"), ("passphrase", PASSPHRASE)])?;
    let cookie = login.headers()["set-cookie"].to_str()?;
    let get = |path: &str| {
        agent
            .get(format!("{home}{path}"))
            .header("cookie", cookie)
            .call()?
            .body_mut()
            .read_to_string()
    };
    let inbox = get("/")?;
    let ids: Vec<&str> = inbox.split("thread=").skip(1).map(|rest| &rest[..32]).collect();
    repeat("page: the inbox", |_| get("/"))?;
    repeat("page: open an unread thread", |n| get(&format!("/?thread={}", ids[n % ids.len()])))?;
    for words in ["case-7", "harbour minister", "nowhere", "ÉTÉ 合同", "e"] {
        let found = post("/search").header("cookie", cookie).send_form([("words", words)])?;
        let address = found.headers()["location"].to_str()?.trim_start_matches('.');
        repeat(&format!("page: search for {words:?}"), |_| get(address))?;
    }
    Ok(())
}

fn wait(mut done: impl FnMut() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !done()? {
        if start.elapsed() > PATIENCE {
            return Err("nothing happened for a minute".into());
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    Ok(())
}

fn time<T, E>(
    what: &str,
    work: impl FnOnce() -> std::result::Result<T, E>,
) -> std::result::Result<T, E> {
    let start = Instant::now();
    let result = work()?;
    println!("{what:<46} {:>8.1} ms", start.elapsed().as_secs_f64() * 1e3);
    Ok(result)
}

fn repeat(
    what: &str,
    work: impl Fn(usize) -> std::result::Result<String, ureq::Error>,
) -> Result<()> {
    let mut times = Vec::new();
    for n in 0..9 {
        let start = Instant::now();
        assert!(work(n)?.contains("id=\"threads\""));
        times.push(start.elapsed().as_secs_f64() * 1e3);
    }
    times.sort_by(f64::total_cmp);
    println!("{what:<46} {:>8.1} ms (median of 9; worst {:.1})", times[4], times[8]);
    Ok(())
}
