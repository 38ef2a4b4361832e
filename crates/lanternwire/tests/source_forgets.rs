//! Looks through this process's memory for what a source's page has been shown and told.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use lanternwire_forget::scan::Sought;
use lanternwire_forget::{Allocator, wipe_stack};
use lanternwire_source::{Progress, Source, new_passphrase, page};
use lanternwire_web::Private;

use self::support::{Running, eventually};

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "program/support/mod.rs"]
mod support;

#[global_allocator]
static HEAP: Allocator = Allocator::new();

const TIP: &str = "TheLifeboatsFailedInspectionInMay";
const DRAFT: &str = "AndTheReportSaysThatTheyPassed";

struct Browser {
    url: String,
    cookie: String,
}

impl Browser {
    fn ask(&mut self, method: &str, screen: &str, form: &str) -> String {
        let (host, home) = self.url["http://".len()..].split_once('/').unwrap();
        let request = format!(
            "{method} /{home}{screen} HTTP/1.1\r\nHost: {host}\r\nOrigin: http://{host}\r\n\
             Cookie: {}\r\nContent-Type: application/x-www-form-urlencoded\r\n\
             Content-Length: {}\r\n\r\n{form}",
            self.cookie,
            form.len()
        );
        let (mut stream, mut answer) = (TcpStream::connect(host).unwrap(), String::new());
        stream.write_all(request.as_bytes()).unwrap();
        stream.read_to_string(&mut answer).unwrap();
        if let Some(cookie) = answer.lines().find_map(|line| line.strip_prefix("set-cookie: ")) {
            self.cookie = cookie.to_owned();
        }
        answer
    }

    fn write(&mut self, screen: &str, rest: &str) {
        let shown = self.ask("GET", screen, "");
        let ticket = shown.split_once("\"ticket\" value=\"").unwrap().1.split_once('"').unwrap().0;
        self.ask("POST", "editor", &format!("ticket={ticket}&{rest}"));
    }
}

/// Returns the secrets that it used.
#[inline(never)]
fn converse(source: &Source, browser: &mut Browser) -> [(&'static str, Sought); 5] {
    let passphrase = new_passphrase();
    let typed = format!("phrase={passphrase}");
    source.create(passphrase.clone()).unwrap();
    browser.ask("POST", "unlock", &typed);
    eventually("a key", || source.newsrooms().unwrap().iter().any(|one| one.open));
    let newsroom = source.newsrooms().unwrap()[0].id;
    browser.write("write", &format!("then=send&newsroom={newsroom}&text={TIP}"));
    eventually("stored", || source.threads().unwrap()[0].messages[0].state == Progress::Stored);
    browser.write("thread-1", &format!("text={DRAFT}"));
    assert!(browser.ask("GET", "thread-1", "").contains(DRAFT));
    browser.ask("POST", "phrase-1", &typed);
    [
        ("the tip", Sought::new(TIP)),
        ("the draft", Sought::new(DRAFT)),
        ("the restore phrase", Sought::new(source.restore_phrase(1).unwrap())),
        ("the passphrase", Sought::new(&passphrase)),
        ("its letters", Sought::new(passphrase.replace(' ', ""))),
    ]
}

#[test]
fn a_lock_leaves_no_text_or_phrase_in_memory() {
    let folder = tempfile::tempdir().unwrap();
    let mut demo = Command::new(env!("CARGO_BIN_EXE_lanternwire"));
    demo.args(["demo", "--json", "--dir"]).arg(folder.path().join("net"));
    let mut demo = Running(demo.stdout(Stdio::piped()).spawn().unwrap());
    BufReader::new(demo.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let genesis = std::fs::read(folder.path().join("net/genesis.bin")).unwrap();
    let home = folder.path().join("phone").display().to_string();
    let source = Arc::new(Source::open(home, genesis).unwrap());

    let server = Private::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let mut browser = Browser { url: server.url(), cookie: String::new() };
    let routes = page::routes(source.clone(), Duration::from_secs(600));
    std::thread::spawn(|| server.run(routes));

    let secrets = converse(&source, &mut browser);
    assert!(secrets[..3].iter().all(|(_, secret)| secret.copies() > 0));
    browser.ask("POST", "lock", "");
    wipe_stack();
    for (name, secret) in secrets {
        eventually(&format!("{name} is forgotten"), || secret.copies() == 0);
    }
}
