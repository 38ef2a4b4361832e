//! Threads as files. JSON is exact; text and CSV disarm what would command a terminal or a
//! spreadsheet. Only a ZIP holds pictures, and the others name them. No export holds a thread's key.

use std::io::{Cursor, Write as _};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Io;
use lanternwire_web::inert;
use zip::write::{SimpleFileOptions, ZipWriter};

use crate::evidence::REFUSED;
use crate::{Act, Day, Desk, Error, Login, MessageView, State, ThreadId, ThreadView};

pub(crate) const CROSSED: &str = "written before the source had the reply above";

/// In one ZIP. Each takes up to 12 MB of memory.
pub(crate) const MAX_PICTURES: usize = 100;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    Txt,
    Json,
    Csv,
    Zip,
}

impl Desk {
    /// Passes over threads that have been erased meanwhile, unless that is all of them.
    pub fn export(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
        io: &mut Io,
    ) -> Result<Vec<ThreadView>, Error> {
        self.check_may(login, Act::Exported)?;
        let views = Vec::from_iter(threads.iter().filter_map(|id| self.thread(login, *id).ok()));
        if views.is_empty() {
            return Err(if threads.is_empty() { Error::NoneChosen } else { Error::NoThread });
        }
        let there = self.access(login)?.those(threads, |_| true);
        match self.commit(io, |desk| desk.record(login, Act::Exported, &there)) {
            // An administrator may need to save threads from a disk that takes no more.
            Err(Error::Unsaved(_)) if self.check_admin(login).is_ok() => {
                self.record(login, Act::Exported, &there)?
            }
            logged => logged?,
        }
        Ok(views)
    }

    /// As [`Desk::export`], but one that the format must refuse is not in the log.
    pub fn export_as(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
        format: Format,
        io: &mut Io,
    ) -> Result<Vec<ThreadView>, Error> {
        self.check_may(login, Act::Exported)?;
        let there = self.access(login)?.named(threads);
        match there.flat_map(|it| &it.messages).filter_map(|one| one.text.picture()).count() {
            many if format == Format::Zip && many > MAX_PICTURES => Err(Error::ManyPictures(many)),
            _ => self.export(login, threads, io),
        }
    }
}

impl Format {
    pub fn extension(self) -> &'static str {
        match self {
            Self::Txt => "txt",
            Self::Json => "json",
            Self::Csv => "csv",
            Self::Zip => "zip",
        }
    }

    /// Such as `amber-heron-4127-2031-03-04.csv`. It holds nothing that a source wrote.
    pub(crate) fn file_name(self, threads: &[ThreadView], asked: usize, today: Day) -> String {
        let what = match threads {
            fewer if fewer.len() < asked => format!("{}-of-{asked}-threads", fewer.len()),
            [only] => slug(&only.name),
            several => format!("{}-threads", several.len()),
        };
        format!("{what}-{today}.{}", self.extension())
    }

    pub fn file(self, threads: &[ThreadView]) -> Result<Vec<u8>, Error> {
        if self == Self::Zip { zip(threads) } else { Ok(self.write(threads).into_bytes()) }
    }

    /// The file's text.
    pub fn write(self, threads: &[ThreadView]) -> String {
        match self {
            Self::Txt | Self::Zip => threads.iter().map(text).collect::<Vec<_>>().join("\n"),
            Self::Json => {
                inert::json(&serde_json::to_string_pretty(threads).expect("views are plain values"))
                    + "\n"
            }
            Self::Csv => csv(threads),
        }
    }
}

impl std::str::FromStr for Format {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, &'static str> {
        let found = [Self::Txt, Self::Json, Self::Csv, Self::Zip]
            .into_iter()
            .find(|one| one.extension().eq_ignore_ascii_case(name));
        found.ok_or("the formats are txt, json, csv and zip")
    }
}

impl State {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Unread => "new",
            Self::Recovered => "recovered",
            Self::Read => "read",
            Self::Queued => "queued",
            Self::Stored => "waiting for the source",
            Self::Seen => "seen by the source",
            Self::Expired => "expired, and perhaps never received",
            Self::Withdrawn => "withdrawn by another copy of this desk, and perhaps never received",
        }
    }
}

impl MessageView {
    fn remarks(&self) -> String {
        let remarks = [self.state.describe()].into_iter().chain(self.crossed.then_some(CROSSED));
        let picture = self.picture.as_ref().map(|one| match one.size {
            Some(_) => format!("with the picture {}", one.file),
            None => format!("with a picture that is refused because {REFUSED}"),
        });
        Vec::from_iter(remarks.chain(picture.as_deref())).join(", ")
    }
}

pub(crate) fn slug(name: &str) -> String {
    name.to_lowercase().replace(' ', "-")
}

/// The text, and a new file of each picture's pixels. A note stands in for one that is refused.
fn zip(threads: &[ThreadView]) -> Result<Vec<u8>, Error> {
    let messages = threads.iter().flat_map(|thread| &thread.messages);
    let named = messages.filter_map(|one| one.picture.as_ref()).map(|one| (&one.file, one));
    let pictures = std::collections::BTreeMap::from_iter(named);
    let files = pictures.into_iter().map(|(name, one)| match one.png() {
        Ok(png) => (name.clone(), png),
        Err(_) => (format!("{name}.refused.txt"), format!("Refused, because {REFUSED}.\n").into()),
    });
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    for (name, bytes) in
        [("threads.txt".into(), Format::Txt.file(threads)?)].into_iter().chain(files)
    {
        let private = SimpleFileOptions::default().unix_permissions(0o600);
        zip.start_file(name, private).map_err(std::io::Error::from)?;
        zip.write_all(&bytes)?;
    }
    Ok(zip.finish().map_err(std::io::Error::from)?.into_inner())
}

impl ThreadView {
    /// Those that it has, each with its heading.
    fn details(&self) -> impl Iterator<Item = (&'static str, String)> {
        let all = [
            ("Name", self.title.clone()),
            ("Labels", (!self.labels.is_empty()).then(|| self.labels.join(", "))),
            ("Written to", self.written_to.clone()),
            ("Restricted to", self.restricted_to.as_ref().map(|names| names.join(", "))),
        ];
        all.into_iter().filter_map(|(heading, detail)| Some((heading, detail?)))
    }

    /// As it is shown in a terminal.
    pub fn transcript(&self) -> String {
        format!("{}\nHand-over code: {}\n", text(self), self.hand_over_code)
    }
}

/// Every line of a message is quoted, so that no tip can pass for a heading or for a reply.
fn text(thread: &ThreadView) -> String {
    let mut out = format!("{} ({})\n", thread.name, thread.id);
    let mut quote = |heading: String, text: &str| {
        out += &format!("\n{heading}\n");
        out.extend(inert::terminal(text).split('\n').flat_map(|line| ["| ", line, "\n"]));
    };
    for one @ MessageView { day, by, text, .. } in &thread.messages {
        let who = by.as_ref().map_or("From the source".into(), |name| format!("Reply by {name}"));
        quote(format!("{who}, {day} {}, {}", thread.zone, one.remarks()), text);
    }
    for (heading, detail) in thread.details() {
        quote(heading.into(), &detail);
    }
    if !thread.notes.is_empty() {
        quote("Notes".into(), &thread.notes);
    }
    out
}

/// The byte order mark tells spreadsheets that it is UTF-8. Notes are a thread's last row.
fn csv(threads: &[ThreadView]) -> String {
    let mut out = String::from("\u{feff}thread,day,from,by,state,text,zone\r\n");
    for thread in threads {
        let details = thread.details().map(|(heading, it)| (heading.to_lowercase(), it));
        let details = Vec::from_iter(details);
        let mut row = |day: &str, from, by: &Option<String>, state: &str, text| {
            let by = by.as_deref().unwrap_or_default();
            let fields = [&thread.name, day, from, by, state, text, thread.zone];
            out += &(fields.map(inert::csv_field).join(",") + "\r\n");
        };
        for one @ MessageView { day, from, by, text, .. } in &thread.messages {
            row(&day.to_string(), from, by, &one.remarks(), text);
        }
        for (heading, detail) in &details {
            row("", heading, &None, "", detail);
        }
        if !thread.notes.is_empty() {
            row("", "notes", &thread.notes_by, "", &thread.notes);
        }
    }
    out
}
