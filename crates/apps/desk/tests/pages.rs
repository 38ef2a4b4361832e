//! The desk's pages over HTTP, with no network behind them.

use std::net::TcpListener;
use std::sync::Arc;

use lanternwire_crypto::{Rng, Secret};
use lanternwire_desk::{DeskKeys, Service, Setup, ThreadId};
use lanternwire_founding::{Coalition, Spec};
use lanternwire_inbox::{Event, Shown};
use lanternwire_message::{Era, MAX_TEXT, MessageId, ThreadKey};
use lanternwire_protocol::Params;
use rand::SeedableRng;

const PASSPHRASE: &str = "lantern wire harbour heron";
const TIP: &str = "<script>alert(1)</script> مرحبا 你好 👩‍👩‍👧";

struct Site {
    origin: String,
    url: String,
    thread: ThreadId,
    /// Stands for the replicas, and never answers.
    _silent: TcpListener,
    _home: tempfile::TempDir,
}

struct Browser<'a> {
    site: &'a Site,
    cookie: String,
}

/// A locked desk that holds one tip.
fn site() -> Site {
    let (home, silent) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (mut spec, rng) = (Spec::named(Params::default(), 1, 0, 1), &mut Rng::seed_from_u64(1));
    spec.newsrooms[0].replicas.fill(silent.local_addr().unwrap().to_string().parse().unwrap());
    let Coalition { network, newsrooms, .. } = Coalition::generate(spec, rng).unwrap();
    let setup = Setup {
        network,
        directory: None,
        keys: DeskKeys::generate(&newsrooms[0].root, rng),
        work_bits: 0,
    };
    lanternwire_desk::create(home.path(), setup, "Ada", PASSPHRASE).unwrap();

    let (service, key) =
        (Arc::new(Service::new(home.path(), false).unwrap()), ThreadKey(Secret([1; 32])));
    let (thread, id, text) = (key.id(), MessageId([1; 16]), TIP.to_owned());
    let tip = Shown {
        id,
        thread: key,
        text,
        fresh: true,
        worked: true,
        written: Era(0),
        number: 0,
        seen: None,
    };
    service.sign_in("", PASSPHRASE).unwrap();
    service.with(|desk, io| desk.take(&[Event::Tip(tip)], io)).unwrap();
    service.lock();

    let server = lanternwire_web::Private::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let (origin, url) = (format!("http://{}", server.address()), server.url());
    std::thread::spawn(move || server.run(lanternwire_desk::web::routes(service)));
    Site { origin, url, thread, _silent: silent, _home: home }
}

fn agent() -> ureq::Agent {
    ureq::Agent::config_builder()
        .max_redirects(0)
        .http_status_as_error(false)
        .proxy(None)
        .build()
        .into()
}

impl Site {
    fn at(&self, path: &str) -> String {
        format!("{}{}", self.url, path.trim_start_matches(['.', '/']))
    }

    fn sign_in(&self, name: &str, passphrase: &str) -> (Browser<'_>, String) {
        let mut browser = Browser { site: self, cookie: String::new() };
        let page = browser.post("/login", &[("name", name), ("passphrase", passphrase)]);
        (browser, page)
    }
}

impl Browser<'_> {
    fn get(&mut self, path: &str) -> String {
        self.follow(agent().get(self.site.at(path)).header("cookie", &self.cookie).call().unwrap())
    }

    fn post(&mut self, path: &str, form: &[(&str, &str)]) -> String {
        let request = agent().post(self.site.at(path)).header("origin", &self.site.origin);
        self.follow(request.header("cookie", &self.cookie).send_form(form.iter().copied()).unwrap())
    }

    fn act(&mut self, verb: &str, text: &str) -> String {
        let thread = self.site.thread.to_string();
        self.post(
            &format!("/act?thread={thread}"),
            &[("thread", &thread), ("verb", verb), ("text", text)],
        )
    }

    fn follow(&mut self, mut response: ureq::http::Response<ureq::Body>) -> String {
        let header = |name| {
            response
                .headers()
                .get(name)
                .map(|value: &ureq::http::HeaderValue| value.to_str().unwrap().to_owned())
        };
        self.cookie = header("set-cookie").unwrap_or(self.cookie.clone());
        match header("location") {
            Some(next) => {
                assert!(!next.contains("alert"), "addresses hold no text and no search");
                self.get(&next)
            }
            None => response.body_mut().read_to_string().unwrap(),
        }
    }
}

fn is_login(page: &str) -> bool {
    page.contains("id=\"login\"") && !page.contains("alert(1)")
}

#[test]
fn nothing_shows_or_changes_without_a_login_and_a_wrong_name_looks_like_a_wrong_passphrase() {
    let site = site();
    let (mut ada, _) = site.sign_in("Ada", PASSPHRASE);
    let (mut stranger, wrong_passphrase) = site.sign_in("Ada", "not the passphrase");
    assert_eq!(site.sign_in("Eve", PASSPHRASE).1.replace("Eve", "Ada"), wrong_passphrase);
    for path in ["/", "/pulse", "/settings", &format!("/?thread={}", site.thread)] {
        assert!(is_login(&stranger.get(path)), "{path}");
    }
    assert!(is_login(&stranger.act("delete", "")) && is_login(&stranger.act("json", "")));
    assert!(is_login(&stranger.post("/settings", &[("verb", "backup")])));
    assert!(is_login(&stranger.post("/lock", &[])));
    assert!(ada.get("/").contains("alert(1)"));
    assert!(is_login(&ada.post("/lock", &[])) && is_login(&ada.get("/")));
}

#[test]
fn a_tip_is_exact_and_inert_on_every_page_and_nothing_comes_from_outside() {
    let site = site();
    let (mut ada, inbox) = site.sign_in("", PASSPHRASE);
    let pages = [
        inbox,
        ada.act("notes", TIP),
        ada.act("reply", TIP),
        ada.post("/search", &[("words", "<script>alert")]),
    ];
    for page in &pages {
        assert!(page.contains("&lt;script&gt;alert(1)&lt;/script&gt; مرحبا 你好 👩‍👩‍👧"));
        assert_eq!(page.matches("<script").count(), 2, "the session's and the page's own");
    }
    for text in
        pages.into_iter().chain(["/settings", "/desk.css", "/desk.js"].map(|path| ada.get(path)))
    {
        assert!(!text.contains("://") && !text.contains("url("));
    }
}

#[test]
fn a_reply_that_is_too_long_is_refused_whole_and_given_back() {
    let site = site();
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    let long = "é".repeat(MAX_TEXT / 2 + 1);
    let page = ada.act("reply", &long);
    assert!(
        page.contains("send it in several parts") && page.contains(&format!("{long}</textarea>"))
    );
    ada.act("reply", "two\r\nlines");
    let export: serde_json::Value = serde_json::from_str(&ada.act("json", "")).unwrap();
    assert_eq!(export[0]["messages"].as_array().unwrap().len(), 2);
    assert_eq!(export[0]["messages"][1]["text"], "two\nlines");
}

#[test]
fn removing_a_colleague_or_changing_a_passphrase_ends_the_old_sessions() {
    let site = site();
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    ada.post("/settings", &[("verb", "add"), ("name", "Bo"), ("passphrase", PASSPHRASE)]);
    let (mut bo, inbox) = site.sign_in("bo", PASSPHRASE);
    assert!(inbox.contains("alert(1)"));
    assert!(bo.post("/settings", &[("verb", "backup")]).contains("Only an administrator"));
    ada.post("/settings", &[("verb", "remove"), ("name", "Bo")]);
    assert!(is_login(&bo.get("/")) && is_login(&bo.act("delete", "")));

    let (mut elsewhere, new) = (site.sign_in("Ada", PASSPHRASE).0, "a quite different passphrase");
    ada.post("/settings", &[("verb", "passphrase"), ("current", PASSPHRASE), ("passphrase", new)]);
    assert!(ada.get("/").contains("alert(1)") && is_login(&elsewhere.get("/")));
    ada.post("/lock", &[]);
    assert!(is_login(&site.sign_in("Ada", PASSPHRASE).1));
    assert!(site.sign_in("Ada", new).1.contains("alert(1)"));
}
