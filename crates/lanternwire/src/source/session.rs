//! One command's run of the phone: waiting for the network, and printing what it brought.

use std::fmt::Write as _;
use std::io::{IsTerminal as _, Write as _};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lanternwire_client::Refused;
use lanternwire_node::files;
use lanternwire_protocol::fold;
use lanternwire_source::{
    Body, Connection, LONG_TEXT, Newsroom, Progress, Recipient, Source, SourceError, Thread,
    check_body, outlook, seconds_for,
};
use lanternwire_web::inert;
use serde_json::json;

use super::writing::{PICTURE_RISK, Prepared};

const GLANCE: Duration = Duration::from_millis(25);

/// A command gives up on a directory and keys once something has stood in their way for this long.
const CONNECTING: Duration = Duration::from_secs(30);

/// How often `read` starts a look again that lost packets have ended.
const MORE_LOOKS: u32 = 4;

const ENEMY: &str = "someone both watches the network and has broken into the newsroom's mailbox";

const UNERASED: &str = "that is gone from the vault, but its encrypted bytes stay on the disk until an unlock finds room";

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Prints one form or the other. Neither can command the terminal.
    pub fn print(self, value: &impl serde::Serialize, words: &str) -> Result<()> {
        let line = if self.json {
            inert::json(&serde_json::to_string(value)?)
        } else {
            inert::terminal(words.trim_end())
        };
        Ok(writeln!(std::io::stdout(), "{line}")?)
    }
}

#[derive(Debug)]
struct AwaitsDesk;

impl std::fmt::Display for AwaitsDesk {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("the newsroom's desk has yet to learn of this phone; read again later")
    }
}

pub struct Session {
    pub source: Source,
    output: Output,
    timeout: Duration,
    /// The conversation that the command is about, if it is about only one.
    only: Option<u32>,
}

impl Session {
    pub fn new(source: Source, output: Output, timeout: Duration) -> Self {
        Self { source, output, timeout, only: None }
    }

    /// Whether `done` came true in time.
    fn wait(limit: Duration, mut done: impl FnMut() -> Result<bool>) -> Result<bool> {
        let began = Instant::now();
        while !done()? {
            if began.elapsed() > limit {
                return Ok(false);
            }
            std::thread::sleep(GLANCE);
        }
        Ok(true)
    }

    /// Like [`Session::wait`], and says when the connection's trouble changes.
    fn wait_online(&self, limit: Duration, mut done: impl FnMut() -> Result<bool>) -> Result<bool> {
        let mut said = None;
        Self::wait(limit, || {
            if std::mem::replace(&mut said, self.trouble()?) != said && !self.output.json {
                said.iter().for_each(|trouble| eprintln!("{trouble}"));
            }
            done()
        })
    }

    fn trouble(&self) -> Result<Option<String>> {
        let down = self
            .source
            .threads()
            .into_iter()
            .flatten()
            .find(|one| one.mailbox_down == Some(true) && self.is_about(one));
        let down = down.map(|one| format!("The mailbox of {:?} is not answering.", one.newsroom));
        Ok(self.source.status()?.trouble.or(down))
    }

    fn is_about(&self, thread: &Thread) -> bool {
        self.only.is_none_or(|only| only == thread.id)
    }

    /// An error that ends with what stands in the way, if that is known.
    fn stuck(&self, what: &str) -> Result<()> {
        bail!("{what}{}", self.trouble()?.map_or(String::new(), |why| format!(". {why}")))
    }

    fn connect(&self) -> Result<()> {
        let mut unhindered = Instant::now();
        self.wait_online(self.timeout, || {
            let status = self.source.status()?;
            if status.connection == Connection::Starting {
                unhindered = Instant::now();
            }
            Ok(status.ready || unhindered.elapsed() > CONNECTING)
        })?;
        if !self.source.status()?.ready {
            self.stuck("no gateway gave the time, a directory and keys")?;
        }
        Ok(())
    }

    fn newsroom(&self, name: &str) -> Result<Newsroom> {
        let mut all = self.source.newsrooms()?;
        let exact = all.iter().position(|one| one.name == name);
        match exact.or_else(|| all.iter().position(|one| fold(&one.name) == fold(name))) {
            Some(place) => Ok(all.swap_remove(place)),
            None => {
                let names: Vec<_> = all.iter().map(|one| format!("{:?}", one.name)).collect();
                bail!("there is no newsroom {name:?}; choose one of {}", names.join(", "))
            }
        }
    }

    /// Waits for a newsroom's key, which may come a little after the others.
    fn await_key(&self, name: &str) -> Result<()> {
        Self::wait(self.timeout.min(CONNECTING), || Ok(self.newsroom(name)?.open)).map(drop)
    }

    fn thread(&self, id: u32) -> Result<Thread> {
        let thread = self.source.threads()?.into_iter().find(|one| one.id == id);
        thread.ok_or(Refused::UnknownThread).context("see `lanternwire source list`")
    }

    pub fn newsrooms(&self) -> Result<()> {
        self.connect()?;
        let all = self.source.newsrooms()?;
        let line = |one: &Newsroom| {
            let recipients = one.recipients.iter().map(|Recipient { name, about }| {
                format!("    {:<24} {}\n", inert::line(name, 40), inert::line(about, 80))
            });
            format!(
                "{}{}\n{}",
                one.name,
                if one.open { "" } else { " (no current key)" },
                String::from_iter(recipients)
            )
        };
        self.output.print(&all, &all.iter().map(line).collect::<String>())
    }

    /// The text is read only once it has somewhere to go, and is then queued whatever the network does.
    pub fn send(mut self, to: &str, recipient: Option<&str>, text: Prepared) -> Result<()> {
        let connected = self.connect().and_then(|()| self.await_key(to));
        let Ok(newsroom) = self.newsroom(to) else {
            return connected.and(self.newsroom(to)).map(drop).context("the message was not taken");
        };
        let recipient = recipient.map(|name| recipient_called(&newsroom, name)).transpose()?;
        let is_kept =
            Self::was_kept(self.source.send_body(newsroom.id, self.weigh(text)?.to(recipient)))?;
        let newest = self.source.threads()?.iter().map(|one| one.id).max();
        self.see_off(newest.context("the message is gone")?, connected, is_kept)
    }

    pub fn reply(mut self, id: u32, text: Prepared) -> Result<()> {
        self.thread(id)?;
        let connected = self.connect().and_then(|()| self.await_key(&self.thread(id)?.newsroom));
        let is_kept = Self::was_kept(self.source.reply_body(id, self.weigh(text)?))?;
        self.see_off(id, connected, is_kept)
    }

    /// Reads a text, says what sending it will cost, and asks if that is much.
    fn weigh(&self, text: Prepared) -> Result<Body> {
        let (yes, text) = (text.yes, text.read()?);
        check_body(&text)?;
        let outlook = outlook(text.len() as u32, self.source.status()?.packet_ms);
        if !self.output.json {
            eprintln!("This takes about {} min to send.", outlook.seconds.div_ceil(60));
        }
        let warning = match text.picture() {
            Some(_) => PICTURE_RISK.into(),
            None if outlook.thins_the_crowd => {
                format!("A text of over {LONG_TEXT} bytes hides among fewer phones, if {ENEMY}.")
            }
            None => return Ok(text),
        };
        ensure!(agrees(&warning, yes)?, "nothing was sent");
        Ok(text)
    }

    /// A message that the disk has refused leaves all the same, for as long as this command runs.
    fn was_kept<T>(taken: Result<T, SourceError>) -> Result<bool> {
        match taken {
            Err(SourceError::SentNotKept(_)) => Ok(false),
            Err(SourceError::Refused(Refused::OutboxFull(waiting))) => bail!(
                "{waiting} messages are still on their way; run `lanternwire source read`, which \
                 sends them, and then try again"
            ),
            taken => Ok(taken.map(|_| true)?),
        }
    }

    /// Follows the message just written until the mailbox has it, and any before it that are leaving.
    fn see_off(&mut self, id: u32, connected: Result<()>, was_kept: bool) -> Result<()> {
        self.only = Some(id);
        let is_kept = self.source.save().is_ok() || was_kept;
        let last = || {
            let mut own = self.thread(id)?.messages.into_iter();
            own.rfind(|one| one.state != Progress::Received).context("the message is gone")
        };
        let advice = || match is_kept || self.source.save().is_ok() {
            true => {
                let why = last().ok().and_then(|one| one.hindrance);
                let why = why.map_or(String::new(), |why| format!(" ({why})"));
                format!("it stays queued, and `lanternwire source read {id}` sends the rest{why}")
            }
            false => {
                "the disk has refused it, so it ends here; mend the disk and send it again".into()
            }
        };
        connected.with_context(|| format!("the message has not left; {}", advice()))?;
        let mut said = None;
        let is_stored = |state| matches!(state, Progress::Stored | Progress::Read);
        self.wait_online(self.timeout, || {
            let message = last()?;
            let news = Some((message.state, message.hindrance.clone()));
            if std::mem::replace(&mut said, news) != said && !self.output.json {
                eprintln!("{} {}", message.state.label(), message.hindrance.unwrap_or_default());
            }
            Ok(is_stored(message.state) && self.thread(id)?.leaving() == 0)
        })?;
        if !is_stored(last()?.state) {
            self.stuck(&format!("the newsroom has not confirmed the message yet; {}", advice()))?;
        }
        if let Err(why) = self.source.save() {
            ensure!(
                is_kept,
                "the newsroom has stored your message, but this phone will forget it, and can't read \
                 a reply if it began a conversation: {why}"
            );
            eprintln!("{why}");
        }
        let words = format!("Conversation {id}: the newsroom has stored your message.");
        self.output.print(&json!({ "thread": id, "state": last()?.state }), &words)
    }

    pub fn hand_over(&self, id: u32) -> Result<()> {
        let (newsroom, found) = (self.thread(id)?.newsroom, self.source.hand_over(id)?);
        let how = match &found.words {
            Some(words) => format!("{newsroom} says:\n{}", indented(words)),
            None => format!("Ask {newsroom} how, in this conversation.\n"),
        };
        let words = format!(
            "Larger files must go another way. {how}Give this code with them: {}\nLanternwire \
             doesn't protect that way, or clean those files. If it shows who you are, the code ties \
             you to this conversation.",
            found.code
        );
        self.output.print(&found, &words)
    }

    pub fn list(&self) -> Result<()> {
        let threads = self.source.threads()?;
        let mut words = String::new();
        for Thread { id, newsroom, messages, unseen, .. } in &threads {
            let last = messages.last().map(|one| (one.state.label(), inert::line(&one.text, 40)));
            let (state, text) = last.unwrap_or_default();
            let state = if *unseen > 0 { "new reply" } else { state };
            writeln!(words, "{id:>3}  {newsroom:<20}  {state:<22}  {text}")?;
        }
        self.output.print(&threads, if threads.is_empty() { "No conversations." } else { &words })
    }

    pub fn read(mut self, id: Option<u32>, wait: bool, yes: bool) -> Result<()> {
        self.only = id;
        let chosen = || match id {
            Some(id) => Ok(vec![self.thread(id)?]),
            None => anyhow::Ok(self.source.threads()?),
        };
        let before = replies(&chosen()?);
        self.connect()?;
        eprintln!("Looking for replies...");
        let (mut more_looks, mut may_exceed, mut may_fetch) = (MORE_LOOKS, None, None);
        let done = self.wait_online(self.timeout, || {
            let (status, threads) = (self.source.status()?, chosen()?);
            if status.full || threads.iter().any(|one| one.busy) || id.is_none() && status.busy {
                return Ok(status.full);
            }
            if let Some(long) = threads.iter().find(|one| one.long_reply > 0) {
                let minutes = seconds_for(long.long_reply, status.packet_ms).div_ceil(60);
                let warning = format!(
                    "A long reply waits. Fetching it takes about {minutes} min, and hides among fewer \
                     phones if {ENEMY}."
                );
                if may_fetch != Some(false) && *may_fetch.insert(agrees(&warning, yes)?) {
                    self.source.fetch_long_reply(long.id)?;
                    return Ok(false);
                }
            }
            let is_looked = threads.iter().all(|one| one.looked);
            if !wait || is_answered(&threads, before) || may_fetch == Some(false) {
                if is_looked || more_looks == 0 {
                    return Ok(true);
                }
                more_looks -= 1;
            }
            if threads.iter().any(|one| one.rationed) && may_exceed.is_none() {
                let warning = format!(
                    "This phone has looked for replies often of late. Each further look hides among \
                     fewer phones, if {ENEMY}."
                );
                may_exceed = Some(agrees(&warning, yes)?);
            }
            // Within its allowance, the phone looks in each period by itself.
            let idle = threads.iter().filter(|one| !one.looked || one.rationed && is_looked);
            for thread in idle.filter(|_| may_exceed != Some(false)) {
                self.source.check_thread(thread.id)?;
            }
            Ok(may_exceed == Some(false))
        })?;
        let saved = self.source.save();
        let threads = chosen()?;
        let words: String = threads.iter().map(transcript).collect();
        self.output
            .print(&threads, if threads.is_empty() { "No conversations." } else { &words })?;
        saved.context("there may be more to come, so read again once the disk is mended")?;
        for thread in &threads {
            self.source.mark_seen(thread.id, thread.replies())?;
        }
        let status = self.source.status()?;
        let advice = "make room with `lanternwire source clear N` or `delete N`, and read again";
        ensure!(!status.full, "the vault is full, so replies wait at the newsroom; {advice}");
        let hindered =
            status.trouble.is_some() || threads.iter().any(|one| one.mailbox_down == Some(true));
        let keyless = self.source.newsrooms()?.into_iter().find(|newsroom| {
            !newsroom.open && threads.iter().any(|one| !one.looked && one.newsroom == newsroom.name)
        });
        if !done {
            self.stuck("the time ran out, so there may be more to come; try again later")?;
        } else if !hindered && threads.iter().any(|one| one.awaits_desk) {
            bail!(AwaitsDesk);
        } else if let Some(newsroom) = keyless.filter(|_| status.trouble.is_none()) {
            bail!(
                "{} has no current key, so replies may be waiting; try again later",
                newsroom.name
            );
        } else if may_exceed == Some(false) && threads.iter().any(|one| !one.looked)
            || threads.iter().any(|one| one.long_reply > 0)
        {
            self.stuck("you chose not to fetch everything, so replies may be waiting")?;
        } else if hindered || threads.iter().any(|one| !one.looked) {
            self.stuck("packets are not getting through, so replies may be waiting")?;
        }
        Ok(())
    }

    pub fn trace(&self, id: u32, out: Option<&Path>) -> Result<()> {
        self.connect()?;
        let trace = self.source.trace_within(id, self.timeout)?;
        if let Some(path) = out {
            files::write_secret(path, &trace.exhibit)?;
        }
        self.output.print(&trace, &trace.to_string())
    }

    pub fn restore(self, phrase: String) -> Result<()> {
        self.connect()?;
        let had = self.source.threads()?;
        let id = self.source.restore(phrase)?;
        match self.read(Some(id), false, false) {
            Err(why) if why.is::<AwaitsDesk>() => eprintln!("It is restored, but {why}."),
            read => read?,
        }
        ensure!(
            had.iter().all(|one| one.id != id || one.cleared_replies == 0),
            "this phone has that conversation already, so the replies that you have cleared don't \
             come again; for those, `lanternwire source delete {id}` and then restore it"
        );
        Ok(())
    }

    pub fn clear(&self, id: u32) -> Result<()> {
        let texts = || {
            let messages = self.thread(id)?.messages;
            anyhow::Ok(
                messages.iter().filter(|one| !one.text.is_empty() || one.has_picture).count(),
            )
        };
        let before = texts()?;
        self.source.clear(id)?;
        self.source.save().context(UNERASED)?;
        let kept = texts()?;
        let erased = before.saturating_sub(kept);
        let spared = format!(
            "Kept {kept} that the newsroom has not read, or that you have not seen; `lanternwire \
             source delete {id}` erases everything"
        );
        ensure!(erased > 0 || kept == 0, "nothing was erased. {spared}");
        let spared = if kept > 0 { format!(" {spared}.") } else { String::new() };
        let words = format!("Erased {erased} of the messages of conversation {id}.{spared}");
        self.output.print(&json!({ "cleared": id, "erased": erased, "kept": kept }), &words)
    }

    pub fn delete(&self, id: u32, even_leaving: bool) -> Result<()> {
        ensure!(
            even_leaving || self.thread(id)?.leaving() == 0,
            "a message is still leaving, and may never arrive if you delete it; `lanternwire \
             source read {id}` sends the rest, and --yes deletes it all the same"
        );
        self.source.delete(id)?;
        self.source.save().context(UNERASED)?;
        self.output.print(&json!({ "deleted": id }), &format!("Conversation {id} is deleted."))
    }
}

/// Warns, and asks at a terminal. In a script, running the command is the source's word.
fn agrees(warning: &str, yes: bool) -> Result<bool> {
    eprintln!("{warning}");
    if yes || !std::io::stdin().is_terminal() {
        return Ok(true);
    }
    eprint!("Go on? [y/N] ");
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    Ok(matches!(&*answer.trim().to_lowercase(), "y" | "yes"))
}

fn replies(threads: &[Thread]) -> u32 {
    threads.iter().map(Thread::replies).sum()
}

/// Whether one of them ends in a reply, or they have more than `before`. A late one is not last.
fn is_answered(threads: &[Thread], before: u32) -> bool {
    let mut last = threads.iter().filter_map(|one| one.messages.last());
    last.any(|one| one.state == Progress::Received) || replies(threads) > before
}

/// Texts are indented, so that none can pass for a heading.
fn recipient_called<'a>(newsroom: &'a Newsroom, name: &str) -> Result<&'a str> {
    let names = Vec::from_iter(newsroom.recipients.iter().map(|one| &*one.name));
    let alike = names.iter().filter(|one| fold(one) == fold(name)).min_by_key(|one| **one != name);
    alike.copied().with_context(|| {
        format!("nothing was sent, since {:?} lists no reporter or team {name:?}; its list is {names:?}", newsroom.name)
    })
}

fn transcript(Thread { id, newsroom, recipient, messages, .. }: &Thread) -> String {
    let to = recipient
        .as_ref()
        .map(|name| format!(", to {}", inert::line(name, 40)))
        .unwrap_or_default();
    let mut words = format!("Conversation {id}, with {newsroom}{to}\n");
    for message in messages {
        let why = message.hindrance.as_deref().unwrap_or_default();
        let heading = match message.state {
            Progress::Received => format!("{newsroom}: {why}"),
            state if message.has_picture => {
                format!("You, with a picture ({}): {why}", state.label())
            }
            state => format!("You ({}): {why}", state.label()),
        };
        words += &format!("\n{}\n", heading.trim_end());
        words += &indented(&message.text);
    }
    words + "\n"
}

fn indented(text: &str) -> String {
    inert::with_line_feeds(text).lines().map(|line| format!("    {line}\n")).collect()
}

#[cfg(test)]
mod tests {
    use lanternwire_source::Message;

    use super::*;

    #[test]
    fn a_wait_for_a_reply_ends_when_one_comes_though_it_stands_above_the_sources_last_message() {
        use Progress::{Read, Received, Stored};
        let ends_wait = |states: &[Progress]| {
            let message = |&state| Message {
                text: "text".into(),
                state,
                hindrance: None,
                has_picture: false,
                leaving: None,
            };
            let thread = Thread {
                id: 1,
                newsroom: String::new(),
                recipient: None,
                messages: states.iter().map(message).collect(),
                arrivals: Vec::new(),
                unseen: 0,
                cleared_replies: 0,
                mailbox_down: None,
                closed: false,
                busy: false,
                looked: true,
                rationed: false,
                long_reply: 0,
                awaits_desk: false,
            };
            is_answered(&[thread], 1)
        };
        assert!(ends_wait(&[Read, Received]));
        assert!(!ends_wait(&[Read, Received, Stored]));
        assert!(ends_wait(&[Read, Received, Received, Stored]));
    }
}
