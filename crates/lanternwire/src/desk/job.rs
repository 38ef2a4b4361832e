//! One command's work on an unlocked desk, wherever that desk is running.

use std::fmt::Write as _;
use std::io::IsTerminal;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_desk::{
    Change, Code, Day, Deletion, Desk, Error, Format, GRACE_DAYS, Line, Listing, Login, Member,
    MessageId, Query, Recovery, Report, Rights, Row, Rules, Service, Showing, Standing, State,
    ThreadView, label_mark,
};
use lanternwire_machine::Io;
use lanternwire_web::inert;
use serde::Serialize;
use serde_json::json;

use super::offline::KeyFiles;
use super::recipients::RecipientCommand;
use super::team::TeamCommand;
use super::witnesses::follow_directory;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Job {
    pub name: String,
    pub passphrase: String,
    /// Of the second factor, or a ticket. It is empty if none was given.
    pub code: String,
    pub json: bool,
    pub timeout: u64,
    pub action: Action,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// With the thread whose copies are wanted, and the label, if any.
    List(Query, Option<String>, Option<String>),
    Read(String),
    NoteShowing(Showing),
    Reply(String, String),
    Change(Vec<String>, Change),
    /// With whether their copies go too.
    Delete(Vec<String>, bool),
    Undelete(Vec<String>),
    Erase(Vec<String>, bool),
    Export(Vec<String>, Format),
    Status,
    Set(Option<u32>, Option<u8>, Option<String>),
    Rotate(bool),
    /// With the offline keys, if it is to begin a generation.
    TakeOver(Option<KeyFiles>),
    AddStaff(Member, Rights),
    RemoveStaff(String),
    Backup,
    RecordBackup(Recovery),
    AbandonBackup(Recovery),
    /// Whether it is the address to keep.
    Link(bool),
    Digest,
    Team(TeamCommand),
    /// Even if that shuts tips which the recovery key would open.
    TakeOverWithoutKeys,
    Recipient(RecipientCommand),
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Done {
    /// It follows the rest, since a backup may be too long for an encoded length.
    #[borsh(skip)]
    pub output: Vec<u8>,
    pub warning: Option<String>,
    /// The mailbox has had all its time.
    pub gave_up: bool,
    /// Why the command has not done all that it is for.
    pub unfinished: Option<String>,
    /// The key of the backup in `output`, which the desk has yet to record.
    pub recovery: Option<Recovery>,
    /// The messages in `output`, which the desk has yet to count as shown.
    pub showing: Option<Showing>,
    /// For the job that records either, since a code is good only once.
    pub ticket: Option<String>,
    /// Nothing was done, because the member has a second factor and gave no code.
    pub needs_code: bool,
    /// The desk has not taken the offline keys, for the reason in `unfinished`.
    pub was_refused: bool,
}

/// What is left to say of an action once the mailbox has had its time.
enum Sequel {
    None,
    /// With its thread as that was saved.
    Reply(MessageId, Box<ThreadView>),
    Packed(Recovery),
    /// With why the command is unfinished, if it is.
    Shows(Option<Showing>, Option<String>),
    Unfinished(String),
    Refused(Error),
}

/// Who runs an action, and how.
struct Call {
    login: Login,
    /// Tips that came after this are news to the caller.
    as_of: u64,
    json: bool,
}

/// The longest that a command waits for the witnesses.
const PROMPT: Duration = Duration::from_secs(3);

const REPLY_WAITS: &str = "that is saved here, and reaches the mailbox when the desk next does";
const ANSWERED: &str = "a colleague has sent the reply above, so yours was not sent, and is kept as \
    a draft; run this again to send it too";
const KEY_WAITS: &str = "that is saved here, but sources write to the old key until the desk is \
    unlocked while two replicas of its mailbox answer; run this again then";
const UNRECORDED: &str = "the file holds the threads and today's keys, but the desk couldn't \
    record it, so it may not open tips that are sealed to a later key; make room, and back up again";
const SUCCEEDED: &str = "Done. Every other desk, copy and backup is shut out. Put the root key and the \
    recovery key away offline, and make a new backup.";
const UNRECOVERED: &str = " The tips that wait for the last desk don't open here, so phones will send \
    their unread ones again.";
const ONLY_READS: &str = "this desk only reads, so it sends nothing; see `desk status`";
const WRITTEN_TO: &str = "a thread with a tip that you may not have seen was kept; `read` it first";
const NOT_WITHDRAWN: &str = "that is erased here, but no reply is withdrawn from the mailbox yet";
const ON_HOLD: &str = "a thread on hold was kept; `mark hold --undo` lifts that";
const LEFT_UNREAD: &str = "a thread with a tip that you may not have seen was left unread";

impl Job {
    /// `served` is the address of the pages, if this is the process that serves them. Nothing is
    /// done unless `is_wanted` says that the caller still waits for it.
    pub fn run(
        self,
        service: &Service,
        served: Option<&str>,
        is_wanted: impl FnOnce() -> std::io::Result<()>,
    ) -> Result<Done, Error> {
        let Self { name, passphrase, code, json, timeout, action } = self;
        let is_status = matches!(action, Action::Status);
        let work = |login, as_of| match action {
            Action::Link(to_keep) => {
                service.with(move |desk, _| desk.report(&login))?;
                let url = served.unwrap_or_default();
                let kept =
                    url.rsplitn(3, '/').last().and_then(|origin| service.bookmark_at(origin));
                let url = if to_keep { &kept.ok_or(Error::NoBookmark)? } else { url };
                Ok(Done {
                    output: say(json, &json!({ "url": url }), url.into()),
                    ..Done::default()
                })
            }
            // These don't wait for the mailbox, which has no part in them.
            Action::Team(command) => {
                is_wanted()?;
                let output =
                    service.with(move |desk, io| command.perform(desk, &login, json, io))?;
                Ok(Done { output, ..Done::default() })
            }
            Action::AbandonBackup(key) => service
                .with(move |desk, io| desk.abandon_backup(&login, &key, io))
                .map(|()| Done::default()),
            action => action.run(
                service,
                Call { login, as_of, json },
                timeout,
                served.is_none(),
                is_wanted,
            ),
        };
        let done =
            service.briefly(&name, &passphrase, Code::OrTicket(code), |login: Login, as_of| {
                let done = work(login, as_of);
                // The unlock has mended what it could, so no later command would find it.
                let damage = service.with(|desk, _| Ok(desk.damage())).unwrap_or_default();
                if damage.is_empty() || is_status && done.is_ok() {
                    return done;
                }
                let failed =
                    |error: Error| Done { unfinished: Some(error.to_string()), ..Done::default() };
                let done = done.unwrap_or_else(failed);
                let warnings = Vec::from_iter(done.warning.iter().cloned().chain(damage));
                Ok(Done { warning: Some(warnings.join("\n")), ..done })
            });
        match done {
            Err(Error::NoCode) => Ok(Done { needs_code: true, ..Done::default() }),
            done => done,
        }
    }
}

impl Action {
    fn run(
        self,
        service: &Service,
        call: Call,
        timeout: u64,
        is_alone: bool,
        is_wanted: impl FnOnce() -> std::io::Result<()>,
    ) -> Result<Done, Error> {
        let (patience, login, json) = (Duration::from_secs(timeout), call.login.clone(), call.json);
        let progress = |bytes: u64| {
            if is_alone && bytes > 2_000_000 && std::io::stderr().is_terminal() {
                eprint!("Fetching mail: {} MB to go \x1b[K\r", bytes / 1_000_000);
            }
        };
        let changes_key =
            matches!(self, Self::Rotate(_) | Self::TakeOver(_) | Self::TakeOverWithoutKeys);
        let changes_card = matches!(
            self,
            Self::Set(_, Some(_), _)
                | Self::Set(_, _, Some(_))
                | Self::Recipient(RecipientCommand::Add { .. } | RecipientCommand::Remove { .. })
        );
        let may_delete = matches!(self, Self::Set(Some(_), ..));
        let shows_tips = matches!(self, Self::List(..) | Self::Read(_) | Self::Export(..));
        // Whoever won't wait at all has asked for just what the desk has.
        let wants_all = shows_tips && timeout > 0;
        // A desk that is served follows the directory by itself.
        let desk = Some(service.handle()?).filter(|_| is_alone && timeout > 0);
        let (began, following) = (Instant::now(), desk.map(follow_directory));
        // These have happened already, and should be on record as soon as they can be.
        let mut reached = matches!(self, Self::RecordBackup(_) | Self::NoteShowing(_))
            || service.settle(patience, progress)?;
        // Two replicas are enough to settle, so only the witnesses can say that the third has moved.
        let is_whole = service.with(|desk, _| Ok(desk.hears_every_replica()))?;
        let left = PROMPT.min(patience / 2).saturating_sub(began.elapsed());
        if let Some(following) = following.filter(|_| !is_whole || matches!(self, Self::Status))
            && following.recv_timeout(left).is_ok()
            && reached
            && !service.with(|desk, _| Ok(desk.is_idle()))?
        {
            reached = service.settle(patience, progress)?;
        }
        if let (Self::TakeOver(Some(keys)), false) = (&self, reached) {
            let (login, offline) = (login.clone(), keys.offline());
            service.with(move |desk, io| desk.visit(&login, &offline, io))?;
            reached = service.settle(patience, progress)?;
        }
        is_wanted()?;
        let only_looks = match &self {
            Self::NoteShowing(showing) => !showing.is_reading(),
            Self::Status | Self::Digest | Self::Backup => true,
            _ => shows_tips,
        };
        let (fetched, ticket, (mut output, sequel)) = service.with(move |desk, io| {
            let ticket = desk.ticket(&call.login, io).unwrap_or_default();
            Ok((reached || desk.has_fetched_all(), ticket, self.perform(desk, &call, io)?))
        })?;
        // It is done. A lock from here on must not make it look undone, or it would be done again.
        reached = reached && (only_looks || service.settle(patience, progress).unwrap_or(false));
        let health = service.with(|desk, _| {
            Ok((
                desk.line().0,
                desk.flood(),
                desk.missing_tips(),
                desk.is_succeeded(),
                desk.only_reads(),
            ))
        });
        let is_locked = health.is_err();
        let (line, flood, lacks, is_succeeded, only_reads) =
            health.unwrap_or((Line::Reaching, None, None, false, false));
        let (disk_failing, displaced) = (line == Line::DiskFailing, line == Line::Displaced);
        let unfinished = match (fetched, disk_failing) {
            _ if wants_all && is_succeeded => lacks,
            (false, true) if shows_tips => {
                Some("that may lack some tips; make room, and try again")
            }
            (false, false) if wants_all => {
                Some("that may lack some tips; try again when the mailbox answers")
            }
            _ => lacks.filter(|_| wants_all),
        };
        let (mut unfinished, mut recovery, mut showing) =
            (unfinished.map(str::to_owned), None, None);
        let was_refused = matches!(sequel, Sequel::Refused(_));
        match sequel {
            Sequel::Reply(id, saved) => {
                let thread = saved.id;
                let view =
                    service.with(move |desk, _| desk.thread(&login, thread)).unwrap_or(*saved);
                let queued =
                    view.messages.iter().all(|one| one.id != id || one.state == State::Queued);
                let state = if queued { State::Queued } else { State::Stored };
                let mut text = format!("The reply to {} is {}.", view.name, state.describe());
                if view
                    .messages
                    .iter()
                    .any(|one| matches!(one.state, State::Unread | State::Recovered))
                {
                    text += " The thread has unread tips.";
                }
                output = say(json, &json!({ "thread": thread, "state": state }), text);
                let full_table = service.with(|desk, _| Ok(desk.full_table())).unwrap_or_default();
                unfinished = queued.then(|| {
                    full_table.unwrap_or(if only_reads { ONLY_READS } else { REPLY_WAITS }.into())
                });
            }
            Sequel::Packed(key) => recovery = Some(key),
            Sequel::Shows(news, why) => (showing, unfinished) = (news, why.or(unfinished)),
            Sequel::Unfinished(why) => unfinished = Some(why),
            Sequel::Refused(why) => unfinished = Some(why.to_string()),
            Sequel::None
                if changes_key && !reached
                    || (changes_key || changes_card && reached) && only_reads =>
            {
                if !may_delete {
                    output = say(json, &json!({ "done": false }), "Not done yet.".into());
                }
                unfinished = Some(if reached { ONLY_READS } else { KEY_WAITS }.into());
            }
            Sequel::None => {}
        }
        let warning = match disk_failing {
            true => Some("the desk's disk is full or failing, so new tips wait at the mailbox".into()),
            false if displaced => Some("another desk gets the newsroom's new tips; see `desk status`".into()),
            false if is_locked && !reached => Some("the desk was locked before its mailbox had answered".into()),
            false if line == Line::MailboxStalled && !reached => Some("the mailbox answers but can't store, so newer tips may be waiting there".into()),
            false => (!reached).then(|| format!(
                "two replicas of the mailbox did not answer within {timeout} s, so newer tips may be waiting there"
            )),
        };
        let warning = warning.or(only_reads.then(|| ONLY_READS.into())).or(flood);
        Ok(Done {
            output,
            warning,
            gave_up: !reached,
            unfinished,
            ticket: ticket.filter(|_| recovery.is_some() || showing.is_some()),
            recovery,
            showing,
            needs_code: false,
            was_refused,
        })
    }

    /// Returns what to print, unless the sequel changes it.
    fn perform(
        self,
        desk: &mut Desk,
        call: &Call,
        io: &mut Io,
    ) -> Result<(Vec<u8>, Sequel), Error> {
        let (login, json) = (&call.login, call.json);
        let find = |desk: &Desk, names: &[String]| {
            names.iter().map(|name| desk.find(login, name)).collect::<Result<Vec<_>, _>>()
        };
        let with_copies = |desk: &Desk, threads: Vec<_>, are_wanted| match are_wanted {
            true => desk.with_copies(login, &threads, call.as_of),
            false => Ok(threads),
        };
        let done = |()| say(json, &json!({ "done": true }), "Done.".into());
        let output = match self {
            Self::List(mut query, like, label) => {
                query.label = label.as_deref().map(label_mark);
                if let Some(name) = like {
                    query.grouping = desk.copies_of(login, desk.find(login, &name)?)?;
                }
                desk.list(login, &query).map(|found| say(json, &found, list(&found)))?
            }
            Self::Read(name) => {
                let thread = desk.thread(login, desk.find(login, &name)?)?;
                let output = say(json, &thread, thread.transcript());
                return Ok((output, Sequel::Shows(desk.showing(login, &[thread], true), None)));
            }
            Self::NoteShowing(showing) => desk.note_showing(login, &showing, io).map(done)?,
            Self::Reply(name, text) => {
                let thread = desk.find(login, &name)?;
                let id = match desk.reply(login, thread, &text, io) {
                    Err(Error::Answered(_)) => {
                        let theirs = desk.hold_reply(login, thread, &text, io)?;
                        let output = say(json, &theirs, theirs.transcript());
                        let showing = desk.showing(login, &[theirs], false);
                        return Ok((output, Sequel::Shows(showing, Some(ANSWERED.into()))));
                    }
                    sent => sent?,
                };
                return Ok((Vec::new(), Sequel::Reply(id, desk.thread(login, thread)?.into())));
            }
            Self::Change(names, change @ Change::Unread(false)) => {
                let named = find(desk, &names)?;
                let seen = desk.not_written_in_since(login, &named, call.as_of)?;
                if !seen.is_empty() {
                    desk.change(login, &seen, change, io)?;
                }
                if named.iter().any(|id| !seen.contains(id)) {
                    let output = say(json, &json!({ "done": false }), "Not all done.".into());
                    return Ok((output, Sequel::Unfinished(LEFT_UNREAD.into())));
                }
                done(())
            }
            Self::Change(names, change) => {
                desk.change(login, &find(desk, &names)?, change, io).map(drop).map(done)?
            }
            Self::Delete(names, copies) => {
                let threads = with_copies(desk, find(desk, &names)?, copies)?;
                let deletion = desk.plan_unasked(login, &threads, call.as_of, false)?;
                let count = desk.delete(login, &desk.unchanged(login, &deletion)?, io)?;
                let undo = format!(" `undelete` brings them back for {GRACE_DAYS} days.");
                let text = gone(&deletion, false) + &undo;
                return Ok((say(json, &json!({ "deleted": count }), text), spared(&deletion)));
            }
            Self::Erase(names, copies) => {
                let named = |name: &String| desk.find_to_erase(login, name, call.as_of);
                let threads: Vec<_> = names.iter().map(named).collect::<Result<_, _>>()?;
                let threads = with_copies(desk, threads, copies)?;
                let deletion = desk.plan_unasked(login, &threads, call.as_of, true)?;
                let count = desk.erase(login, &desk.unchanged(login, &deletion)?, io)?;
                let mut told = json!({ "deleted": count });
                let sequel = match deletion.undelivered {
                    _ if deletion.leaves_replies() => Sequel::Unfinished(NOT_WITHDRAWN.into()),
                    0 => spared(&deletion),
                    threads => {
                        told["replies_withdrawn_in"] = threads.into();
                        spared(&deletion)
                    }
                };
                return Ok((say(json, &told, gone(&deletion, true)), sequel));
            }
            Self::Undelete(names) => {
                let threads: Result<Vec<_>, _> =
                    names.iter().map(|name| desk.find_deleted(login, name)).collect();
                let count = desk.undelete(login, &threads?, io)?;
                say(json, &json!({ "undeleted": count }), format!("Brought back {count}."))
            }
            Self::Export(names, format) => {
                let (found, missing): (Vec<_>, Vec<_>) = names
                    .iter()
                    .map(|name| (name, desk.find(login, name)))
                    .partition(|(_, id)| id.is_ok());
                let ids = Vec::from_iter(found.into_iter().flat_map(|(_, id)| id));
                if ids.is_empty() {
                    find(desk, &names)?;
                }
                let format = if json { Format::Json } else { format };
                let views = desk.export_as(login, &ids, format, io)?;
                let lacks = missing.iter().filter_map(|(name, why)| {
                    Some(format!("{}: {}", inert::line(name, 40), why.as_ref().err()?))
                });
                let lacks = Vec::from_iter(lacks).join("; ");
                let why = (!lacks.is_empty()).then(|| format!("the export lacks {lacks}"));
                let sequel = Sequel::Shows(desk.showing(login, &views, false), why);
                return Ok((format.file(&views)?, sequel));
            }
            Self::Digest => {
                let text = desk.digest(login, io.now.steady)?;
                say(json, &json!({ "digest": text }), text.clone())
            }
            Self::Status => desk.report(login).map(|report| say(json, &report, status(&report)))?,
            Self::Set(retention_days, work_bits, hand_over) => {
                let past =
                    desk.set_rules(login, Rules { retention_days, work_bits, hand_over }, io)?;
                let text = if past.total() > 0 { gone(&past, false) } else { "Done.".into() };
                say(json, &json!({ "done": true, "deleted": past.total() }), text)
            }
            Self::Recipient(command) => command.perform(desk, login, json, io)?,
            Self::Rotate(false) => desk.rotate(login, io).map(done)?,
            Self::Rotate(true) => {
                desk.cut_off_backups(login, io)?;
                say(json, &json!({ "done": true }), "Done. Now make a new backup.".into())
            }
            Self::TakeOver(None) => {
                desk.check_take_over_loses_nothing(login)?;
                desk.take_over(login, io).map(done)?
            }
            Self::TakeOverWithoutKeys => desk.take_over(login, io).map(done)?,
            Self::TakeOver(Some(keys)) => {
                let offline = keys.offline();
                let refusal = match desk.needs_recovery_key(&offline, io) {
                    Ok(needs) => (needs && keys.is_unasked()).then(|| keys.fault()),
                    Err(why) => Some(why),
                };
                if let Some(why) = refusal {
                    return Ok((Vec::new(), Sequel::Refused(why)));
                }
                let opens = desk.succeed(login, &offline, io)?;
                let text = format!("{SUCCEEDED}{}", if opens { "" } else { UNRECOVERED });
                say(json, &json!({ "done": true, "opens_waiting_tips": opens }), text)
            }
            Self::AddStaff(member, rights) => {
                desk.add_member_with(login, member, rights, io).map(done)?
            }
            Self::RemoveStaff(name) => desk.remove_member(login, &name, io).map(done)?,
            Self::Backup => {
                return desk.pack(login, io).map(|(file, key)| (file, Sequel::Packed(key)));
            }
            Self::RecordBackup(key) => match desk.record_backup(login, key, io) {
                Err(Error::Unsaved(_)) => {
                    return Ok((Vec::new(), Sequel::Unfinished(UNRECORDED.into())));
                }
                recorded => recorded.map(done)?,
            },
            Self::Link(_) | Self::Team(_) | Self::AbandonBackup(_) => {
                unreachable!("`Job::run` answers these")
            }
        };
        Ok((output, Sequel::None))
    }
}

pub fn say(json: bool, value: &impl Serialize, text: String) -> Vec<u8> {
    let text =
        if json { inert::json(&serde_json::to_string(value).expect("plain values")) } else { text };
    format!("{}\n", text.trim_end_matches('\n')).into_bytes()
}

fn spared(deletion: &Deletion) -> Sequel {
    match deletion.spared {
        0 => Sequel::None,
        spared if spared > deletion.held => Sequel::Unfinished(WRITTEN_TO.into()),
        _ => Sequel::Unfinished(ON_HOLD.into()),
    }
}

fn gone(deletion: &Deletion, for_good: bool) -> String {
    let verb = if for_good { "Erased" } else { "Deleted" };
    let replies =
        deletion.fate_of_replies(for_good).map(|fate| format!(" {fate}")).unwrap_or_default();
    let names: String = deletion.rows.iter().map(|row| format!("{}\n", row.name)).collect();
    let spared = if deletion.held > 0 { " Threads on hold are kept." } else { "" };
    format!(
        "{names}{verb} {} of {}.{spared}{replies}",
        deletion.total(),
        deletion.total() + deletion.spared
    )
}

fn list(listing: &Listing) -> String {
    let found = match listing.total {
        0 if listing.total_deleted > 0 => "Only deleted threads have those words.".into(),
        0 => "No threads.".into(),
        total => format!(
            "{}\n{} of {total}. ! follow-up, N new, * starred, H on hold, R replied, # restricted. Days are in {}.",
            rows(&listing.threads),
            listing.threads.iter().map(|row| row.copies).sum::<usize>(),
            listing.zone
        ),
    };
    match listing.total_deleted {
        0 => found,
        total => format!(
            "{found}\n\nIn Deleted, {} of {total}:\n{}",
            listing.deleted.len(),
            rows(&listing.deleted)
        ),
    }
}

fn rows(rows: &[Row]) -> String {
    let mut out = String::new();
    for row in rows {
        let flags = [
            (row.follow_up, '!'),
            (row.unread > 0, 'N'),
            (row.starred, '*'),
            (row.held, 'H'),
            (row.replied, 'R'),
            (row.restricted, '#'),
        ];
        let flags: String = flags.into_iter().filter_map(|(on, flag)| on.then_some(flag)).collect();
        let (id, preview) = (row.id.to_string(), inert::line(&row.preview, 60));
        let copies =
            if row.copies > 1 { format!("[{} identical] ", row.copies) } else { String::new() };
        let title = row.title.iter().map(|title| format!("{title}: "));
        let details =
            String::from_iter(row.labels.iter().map(|it| format!("[{it}] ")).chain(title));
        writeln!(
            out,
            "{}  {:<21} {}  {flags:<4} {copies}{details}{preview}",
            &id[..8],
            row.name,
            row.day
        )
        .ok();
    }
    out
}

fn status(report: &Report) -> String {
    let day = |day: Option<Day>, otherwise: &str| {
        day.map_or(otherwise.into(), |day| format!("{day} {}", Day::ZONE))
    };
    let member = |one: &Standing| match one.facts().join(", ") {
        facts if facts.is_empty() => one.name.clone(),
        facts => format!("{} ({facts})", one.name),
    };
    let staff = report.members.iter().map(member);
    let lines = [
        ("Newsroom", inert::line(&report.newsroom, 80)),
        ("Mailbox", format!("{} of {} replicas answer", report.replicas_up, report.replicas)),
        ("Test tip", report.canary.to_string()),
        ("Threads", format!("{}, kept for {} days", report.threads, report.retention_days)),
        ("Tips it can't open", report.tips_shut.to_string()),
        ("Replies queued", report.replies_queued.to_string()),
        ("Reading key until", day(report.reading_key_lapses, "unknown")),
        ("Mailbox keys until", day(report.mailbox_keys_until, "unknown")),
        ("First contact", format!("{} bits of work", report.work_bits)),
        ("Last backup", day(report.backed_up, "never")),
        ("Staff", staff.collect::<Vec<_>>().join(", ")),
    ];
    let labels =
        report.labels.iter().map(|one| ("Label", format!("{} ({})", one.label, one.threads)));
    let warnings = report.warnings.iter().map(|warning| ("Warning", warning.clone()));
    lines
        .into_iter()
        .chain(labels)
        .chain(warnings)
        .map(|(label, value)| format!("{label:<19} {value}\n"))
        .collect()
}

#[cfg(test)]
mod tests {
    use lanternwire_crypto::Rng;
    use lanternwire_desk::{DeskKeys, Setup};
    use lanternwire_founding::{Coalition, Spec};
    use lanternwire_protocol::Params;
    use rand::SeedableRng;

    use super::*;

    const PASSPHRASE: &str = "lantern wire harbour heron";

    /// A desk's folder, the mailbox that never answers it, and the key of a backup.
    fn lonely_desk() -> (tempfile::TempDir, std::net::TcpListener, Recovery) {
        let (home, rng) = (tempfile::tempdir().unwrap(), &mut Rng::seed_from_u64(1));
        let mut spec = Spec::named(Params::default(), 1, 0, 1);
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        spec.newsrooms[0].replicas.fill(silent.local_addr().unwrap().to_string().parse().unwrap());
        let Coalition { network, newsrooms, .. } = Coalition::generate(spec, rng).unwrap();
        let keys = DeskKeys::generate(&newsrooms[0].root, rng);
        let recovery = keys.back_up(rng).unwrap().1;
        let setup = Setup { network, directory: None, keys, work_bits: 0 };
        lanternwire_desk::create(home.path(), setup, "ada", PASSPHRASE).unwrap();
        (home, silent, recovery)
    }

    #[test]
    fn a_command_that_mends_a_file_says_so_even_if_it_fails() {
        let (home, _silent, _) = lonely_desk();
        for (action, fails) in [(Action::Backup, false), (Action::Read("nobody".into()), true)] {
            std::fs::write(home.path().join("data/settings"), "damaged").unwrap();
            let warnings = [(); 2].map(|()| {
                let (name, passphrase, action) = ("ada".into(), PASSPHRASE.into(), action.clone());
                let job =
                    Job { name, passphrase, code: String::new(), json: false, timeout: 0, action };
                let done = job.run(&Service::new(home.path(), false).unwrap(), None, || Ok(()));
                assert_eq!(done.as_ref().map_or(true, |done| done.unfinished.is_some()), fails);
                done.ok().and_then(|done| done.warning).unwrap_or_default()
            });
            assert_eq!(warnings.map(|all| all.contains("its second copy")), [true, false]);
        }
    }

    #[test]
    fn a_command_that_has_acted_does_not_fail_for_a_lock_while_it_waits_for_the_mailbox() {
        let (home, _silent, recovery) = lonely_desk();
        let action = Action::RecordBackup(recovery);
        let service = Service::new(home.path(), false).unwrap();
        let ada = service.sign_in("ada", PASSPHRASE).unwrap();
        let (name, passphrase) = ("ada".into(), PASSPHRASE.into());
        let job = Job { name, passphrase, code: String::new(), json: false, timeout: 600, action };
        let has_acted = || {
            let ada = ada.clone();
            service.with(move |desk, _| desk.report(&ada)).unwrap().backed_up.is_some()
        };
        let done = std::thread::scope(|scope| {
            let running = scope.spawn(|| job.run(&service, Some(""), || Ok(())));
            while !has_acted() && !running.is_finished() {
                std::thread::sleep(Duration::from_millis(10));
            }
            service.lock();
            running.join().unwrap()
        });
        assert!(done.unwrap().warning.unwrap().contains("was locked"));
    }
}
