//! A desk that is served with no network behind it, and a browser without scripts.

use std::net::TcpListener;
use std::sync::Arc;

use lanternwire_crypto::{Rng, Secret};
use lanternwire_desk::{DeskKeys, Service, Setup, ThreadId, web};
use lanternwire_forget::scan::Sought;
use lanternwire_founding::{Coalition, Spec};
use lanternwire_inbox::{Event, Shown};
use lanternwire_message::{Body, Era, MessageId, ThreadKey};
use lanternwire_protocol::Params;
use rand::SeedableRng;

pub const PASSPHRASE: &str = "lantern wire harbour heron";
pub const TIP: &str = "<script>alert(1)</script> مرحبا 你好 👩‍👩‍👧";

pub struct Site {
    origin: String,
    url: String,
    pub thread: ThreadId,
    /// The desk's own key.
    #[allow(dead_code, reason = "only the search of memory reads it")]
    pub key: Sought,
    /// Stands for the replicas, and never answers.
    _silent: TcpListener,
    _home: tempfile::TempDir,
    pub service: Arc<Service>,
}

pub struct Browser<'a> {
    site: &'a Site,
    cookie: String,
}

/// A locked desk that holds one tip.
pub fn site() -> Site {
    site_with(&[TIP])
}

/// [`Site::thread`] is the first tip's.
pub fn site_with(tips: &[&str]) -> Site {
    let (home, silent) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (mut spec, rng) = (Spec::named(Params::default(), 1, 0, 1), &mut Rng::seed_from_u64(1));
    spec.newsrooms[0].replicas.fill(silent.local_addr().unwrap().to_string().parse().unwrap());
    let Coalition { network, newsrooms, .. } = Coalition::generate(spec, rng).unwrap();
    let keys = DeskKeys::generate(&newsrooms[0].root, rng);
    let key = Sought::new(keys.identity().seed());
    let setup = Setup { network, directory: None, keys, work_bits: 0 };
    lanternwire_desk::create(home.path(), setup, "Ada", PASSPHRASE).unwrap();

    let service = Arc::new(Service::new(home.path(), false).unwrap());
    let tip = |(source, text): (u8, &&str)| tip(source, 0, text);
    let (tips, thread): (Vec<_>, _) =
        ((1..).zip(tips).map(tip).collect(), ThreadKey(Secret([1; 32])).id());
    service.sign_in("", PASSPHRASE).unwrap();
    service.with(move |desk, io| desk.take(&tips, io)).unwrap();
    service.lock();

    let server = lanternwire_web::Private::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let (origin, url) = (format!("http://{}", server.address()), server.url());
    let routes = web::routes(service.clone(), web::IDLE_LIMIT);
    std::thread::spawn(move || server.run(routes));
    Site { service, origin, url, thread, key, _silent: silent, _home: home }
}

fn tip(source: u8, number: u8, text: impl Into<Body>) -> Event {
    Event::Tip(Shown {
        rank: 0,
        id: MessageId(std::array::from_fn(|at| if at == 0 { number } else { source })),
        alias: None,
        thread: ThreadKey(Secret([source; 32])),
        text: text.into(),
        fresh: true,
        worked: true,
        written: Era(0),
        number: number.into(),
        seen: Default::default(),
    })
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

    /// The first thread's source writes again, to an unlocked desk.
    pub fn follow_up(&self, number: u8, text: impl Into<Body>) {
        let tips = [tip(1, number, text)];
        self.service.with(move |desk, io| desk.take(&tips, io)).unwrap();
    }

    pub fn sign_in(&self, name: &str, passphrase: &str) -> (Browser<'_>, String) {
        let mut browser = Browser { site: self, cookie: String::new() };
        let page = browser.post("/login", &[("name", name), ("passphrase", passphrase)]);
        (browser, page)
    }
}

impl Browser<'_> {
    pub fn get(&mut self, path: &str) -> String {
        self.follow(agent().get(self.site.at(path)).header("cookie", &self.cookie).call().unwrap())
    }

    pub fn post(&mut self, path: &str, form: &[(&str, &str)]) -> String {
        let request = agent().post(self.site.at(path)).header("origin", &self.site.origin);
        self.follow(request.header("cookie", &self.cookie).send_form(form.iter().copied()).unwrap())
    }

    /// Opens the first thread, and returns its page.
    pub fn open(&mut self) -> String {
        self.get(&format!("/?thread={}", self.site.thread))
    }

    /// Sends a form of a page that was fetched earlier: its hidden fields, and these.
    pub fn submit(&mut self, page: &str, id: &str, fields: &[(&str, &str)]) -> String {
        let tag = |part: &&str| part.split('>').next().unwrap().contains(&format!("id=\"{id}\""));
        let form = page.split("<form").skip(1).find(tag).unwrap().split("</form>").next().unwrap();
        let hidden = form.split("<input type=\"hidden\"").skip(1);
        let hidden = hidden.map(|input| (attribute(input, "name"), attribute(input, "value")));
        let all: Vec<_> = fields.iter().copied().chain(hidden).collect();
        self.post(&attribute(form, "action").replace("&amp;", "&"), &all)
    }

    /// Opens the first thread, types into both of its boxes, and presses a button.
    pub fn act(&mut self, verb: &str, text: &str) -> String {
        let page = self.open();
        self.submit(&page, "reader", &[("verb", verb), ("reply", text), ("notes", text)])
    }

    /// Posts to the settings page, with the passphrase.
    pub fn set(&mut self, fields: &[(&str, &str)]) -> String {
        self.post("/settings", &[fields, &[("current", PASSPHRASE)]].concat())
    }

    pub fn add(&mut self, name: &str) -> String {
        self.set(&[
            ("verb", "add"),
            ("name", name),
            ("passphrase", PASSPHRASE),
            ("again", PASSPHRASE),
        ])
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
            None => String::from_utf8_lossy(&response.body_mut().read_to_vec().unwrap()).into(),
        }
    }
}

pub fn is_login(page: &str) -> bool {
    page.contains("id=\"login\"") && !page.contains("alert(1)")
}

fn attribute<'a>(tag: &'a str, name: &str) -> &'a str {
    tag.split(&format!(" {name}=\"")).nth(1).unwrap().split('"').next().unwrap()
}
