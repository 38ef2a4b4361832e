//! The form in which a tip or a follow-up is written.
//!
//! Every control on its screen submits it, so the text is kept as a draft whatever is pressed, with
//! scripts or without. Each showing of the form has a ticket, which sends at most once, and which
//! may still hand in its draft after a lock. A screen that only shows a draft makes no copy of it, so
//! what one tab sends or deletes, another doesn't bring back.

use std::collections::VecDeque;
use std::sync::Arc;

use axum::extract::{Form, Query, State};
use axum::http::{HeaderMap, StatusCode, Uri};
use lanternwire_client::Refused;
use lanternwire_crypto::Digest;
use lanternwire_protocol::codec;
use maud::Markup;
use serde::Deserialize;

use super::pictures::{self, Attached, Attachments, Owner};
use super::returned::{Returned, is_blank};
use super::unfinished::{self, Unfinished};
use super::{Notice, Page, Reply, Shared, SignedIn, Tone, Words, go, held, views};
use crate::choice::Choice;
use crate::drafts::MAX_DRAFTS;
use crate::platform::page::{self as platform, block_in_place};
use crate::{Draft, Progress, SourceError, Thread};

/// Past this many showings, the oldest can only hand in a draft, and only while signed in.
const MAX_EDITORS: usize = 1024;

/// The showings since the vault was made, the newest first.
pub struct Editors {
    /// Tells them from those of an earlier vault, whose text must not get into this one.
    vault: u64,
    all: VecDeque<Editor>,
    pub returned: Returned,
    pub attached: Attachments,
    /// A message has been sent, and no screen has shown it yet.
    has_unshown: bool,
    /// A lock has dropped a picture, and no screen has said so yet.
    has_dropped: bool,
}

#[derive(Clone, Copy, Default)]
struct Editor {
    ticket: u64,
    thread: Option<u32>,
    /// The draft that it showed or last saved.
    draft: Option<u64>,
    /// The newsroom that it had chosen when it asked for a picture.
    chosen: Option<Choice>,
    /// The highest [`Written::edit`] that it has handed in.
    edit: u64,
    /// The [`mark`] of that draft, until another editor replaces it.
    mark: Option<Digest>,
    /// The mark that it had then.
    replaced: Option<Digest>,
    /// Its draft has been sent or deleted, or its ticket was unknown.
    spent: bool,
    /// The [`mark`] of what it has itself sent, which can be told with the vault locked.
    sent: Option<Digest>,
    /// The newsroom to which it was sent as a new tip.
    went_to: Option<u16>,
    /// When it was shown: the newest conversation, and how many messages its own had. Those are no
    /// sending of its draft.
    before: (u32, usize),
}

/// What an editor's screen starts with.
pub struct Sheet {
    pub ticket: u64,
    pub vault: u64,
    pub salt: String,
    pub draft: Draft,
    /// Further drafts in the same place, as two tabs leave them.
    pub others: Vec<Unfinished>,
    pub room: Room,
    /// The phone has all the drafts that it may, and this is none of them.
    pub is_one_too_many: bool,
    pub attached: Option<Attached>,
}

/// The longest text that there is room to send.
#[derive(Clone, Copy)]
pub struct Room {
    pub now: u32,
    pub without_drafts: u32,
}

#[derive(Deserialize)]
pub struct Which {
    draft: Option<u64>,
}

/// The editor for which a screen's live part is drawn.
#[derive(Deserialize)]
pub struct Showing {
    ticket: Option<u64>,
}

#[derive(Deserialize)]
pub struct Written {
    ticket: u64,
    vault: Option<u64>,
    #[serde(default)]
    salt: String,
    #[serde(rename = "newsroom")]
    choice: Option<Choice>,
    /// See [`Written::checked`].
    #[serde(skip)]
    newsroom: Option<u16>,
    #[serde(skip)]
    recipient: Option<String>,
    text: String,
    /// How many edits its script had counted. A lock's request may overtake a draft's.
    edit: Option<u64>,
    /// The picture that its screen showed.
    picture: Option<u64>,
    #[serde(default)]
    then: Then,
    /// Without scripts: the reply at which the screen opened, and the last that it had.
    opened_at: Option<u32>,
    last_reply: Option<u32>,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Then {
    #[default]
    Stay,
    Send,
    Home,
    Lock,
    Look,
    Fetch,
    Seen,
    Attach,
    Detach,
    Files,
    Phrase,
    Receipts,
    Clear,
    Delete,
}

impl Page {
    /// Opens the draft that was asked for, which begins a new one if there is none such. Unasked, it
    /// opens the newest.
    pub(super) fn sheet(&self, thread: Option<u32>, which: Which) -> Result<Sheet, SourceError> {
        let mut editors = block_in_place(|| held(&self.editors));
        let mut others = self.unfinished(&editors)?;
        let has_most = others.iter().filter(|one| !one.draft.text.is_empty()).count() >= MAX_DRAFTS;
        others.retain(|one| one.draft.thread == thread);
        let (ticket, salt) = (rand::random(), format!("{:x}", rand::random::<u128>()));
        editors.returned.review(|choice| self.standing(choice));
        let returned = editors.returned.hand_to(ticket, thread, which.draft);
        let asked = match &returned {
            Some((_, began_from)) => *began_from,
            None => which.draft.or(others.last().map(|one| one.draft.id)),
        };
        let shown = asked.and_then(|id| unfinished::take(&mut others, id));
        let id = shown.as_ref().map(|draft| draft.id).or(asked);
        let is_its = |one: &&Attached| shown.is_some() && Some(one.owner.draft) == id;
        let attached = editors.attached.iter().find(is_its).cloned();
        let saved = shown.unwrap_or_default();
        let is_one_too_many = has_most && saved.text.is_empty();
        let mark = Some(mark(&salt, (saved.newsroom, &saved.recipient), &saved.text));
        let draft = returned.map_or(saved, |(draft, _)| draft);
        let threads = self.source.threads()?;
        let newest = threads.iter().map(|one| one.id).max().unwrap_or(0);
        let own = threads.into_iter().filter(|one| Some(one.id) == thread);
        let before = (newest, own.flat_map(sent_texts).count());
        editors.put(Editor { ticket, thread, draft: id, mark, before, ..Editor::default() });
        let (room, vault) = (self.room_for(id)?, editors.vault);
        Ok(Sheet { ticket, vault, salt, draft, others, room, is_one_too_many, attached })
    }

    /// The newsroom and any recipient. If either has gone, nothing is chosen.
    pub(super) fn standing(&self, choice: Option<Choice>) -> (Option<u16>, Option<String>) {
        let (newsroom, recipient) = choice.and_then(|it| self.source.standing(it).ok()).unzip();
        (newsroom, recipient.flatten())
    }

    /// For a browser that was reloaded during a Send, and so never got its answer.
    pub(super) fn take_word_of_sending(&self) -> Option<Notice> {
        let has_unshown = block_in_place(|| std::mem::take(&mut held(&self.editors).has_unshown));
        has_unshown.then(|| Notice::done("sent"))
    }

    pub(super) fn take_word_of_a_picture(&self) -> Option<Notice> {
        let has_dropped = block_in_place(|| std::mem::take(&mut held(&self.editors).has_dropped));
        has_dropped.then(|| Notice::refused("picture-dropped"))
    }

    /// The screen that follows an editor's Send, if it has sent.
    pub(super) fn sequel(&self, Showing { ticket }: Showing) -> Option<String> {
        let editors = block_in_place(|| held(&self.editors));
        let editor = editors.all.iter().find(|one| Some(one.ticket) == ticket)?;
        editor.sent.map(|_| editor.place())
    }

    pub(super) fn room(&self, Showing { ticket }: Showing) -> Result<Room, SourceError> {
        let editors = block_in_place(|| held(&self.editors));
        let editor = editors.all.iter().find(|one| Some(one.ticket) == ticket);
        self.room_for(editor.and_then(|one| one.draft))
    }

    fn room_for(&self, draft: Option<u64>) -> Result<Room, SourceError> {
        let now = self.source.room_to_send(draft)?;
        Ok(Room { now, without_drafts: self.source.room_without_drafts()? })
    }

    /// Closes the vault. A locked phone takes any text as a draft, sealed until the next unlock.
    pub(super) fn close_vault(&self, editors: &mut Editors) -> Result<(), SourceError> {
        let locked = self.source.lock();
        editors.has_dropped |= !std::mem::take(&mut editors.attached).is_empty();
        editors.has_unshown = false;
        editors.all.iter_mut().for_each(|editor| editor.chosen = None);
        editors.returned.review(|choice| self.standing(choice));
        for (draft, replaces) in editors.returned.take_all() {
            let is_text = !is_blank(&draft.text);
            let kept = self.source.keep_draft(draft, replaces).map_err(not_kept);
            if let (Err(why), true) = (kept.and_then(|id| self.await_draft(Some(id))), is_text) {
                self.leave_word(why);
            }
        }
        locked
    }

    /// Keeps the text as a draft, unless it is one already, or has been sent or deleted.
    fn keep(
        &self,
        editors: &mut Editors,
        editor: &mut Editor,
        written: &Written,
    ) -> Result<(), SourceError> {
        if written.edit.is_some_and(|edit| edit < editor.edit) {
            return Ok(());
        }
        editor.edit = written.edit.unwrap_or(editor.edit);
        editors.put(*editor);
        if !self.is_kept(editor, written) {
            let id = self.source.keep_draft(written.draft(editor), editor.draft)?;
            let owner = Owner { draft: id, thread: editor.thread, choice: written.choice };
            // Two editors of one draft end with one each, and so each has the picture.
            if let Some(shown) = editors.attached.iter().find(|one| written.shows(one)).cloned() {
                editors.detach(editor, written);
                pictures::add(&mut editors.attached, Attached { owner, ..shown });
            }
            editors.showing(editor.draft).for_each(|other| {
                other.replaced = other.mark.take().or(other.replaced);
            });
            (editor.draft, editor.mark, editor.replaced) = (Some(id), Some(written.mark()), None);
            editors.put(*editor);
        }
        editors.returned.release(editor.ticket, &written.draft(editor));
        Ok(())
    }

    fn is_kept(&self, editor: &Editor, written: &Written) -> bool {
        let (mark, text) = (Some(written.mark()), written.text());
        let is_carried_on = || {
            let mut drafts = self.source.drafts().into_iter().flatten();
            drafts.any(|draft| draft.thread == editor.thread && draft.text.contains(&text))
        };
        editor.mark == mark
            || self.has_sent(editor, written)
            || (editor.replaced == mark && is_carried_on())
    }

    /// Returns once a draft is on disk, or says why it won't be.
    fn await_draft(&self, draft: Option<u64>) -> Result<(), Notice> {
        draft.map_or(Ok(()), |id| self.source.await_draft(id)).map_err(|why| match why {
            // The unlock that could show a word of this puts the draft in the vault.
            SourceError::Locked => Notice(Tone::Refused, Vec::new()),
            SourceError::Full => Notice::refused("draft-no-room"),
            other => Notice::refused(other),
        })
    }

    fn is_sending(&self) -> bool {
        self.source.threads().is_ok_and(|all| all.iter().any(|thread| thread.leaving() > 0))
    }

    /// Whether this editor has sent that text, or another that carried on from its draft has.
    fn has_sent(&self, editor: &Editor, written: &Written) -> bool {
        let (text, was_replaced) = (written.text(), editor.replaced == Some(written.mark()));
        let is_it = |sent: &str| if was_replaced { sent.contains(&text) } else { sent == text };
        let (newest, known) = editor.before;
        let is_its_place = |thread: &Thread| match editor.thread {
            Some(own) => own == thread.id,
            None => thread.id > newest && self.is_chosen(&thread.newsroom, written),
        };
        let threads = || self.source.threads().into_iter().flatten().filter(is_its_place);
        let skipped = editor.thread.map_or(0, |_| known);
        (editor.spent || was_replaced)
            && threads().flat_map(sent_texts).skip(skipped).any(|sent| is_it(&sent))
    }

    /// A conversation's form has no choice of newsroom.
    fn is_chosen(&self, name: &str, written: &Written) -> bool {
        let mut all = self.source.newsrooms().into_iter().flatten();
        written.newsroom.is_none_or(|id| all.any(|one| one.id == id && one.name == name))
    }

    fn send(
        &self,
        editors: &mut Editors,
        editor: &mut Editor,
        written: &Written,
    ) -> Result<(), Notice> {
        let text = written.text();
        let picture = editors.attached.iter().find(|one| written.shows(one));
        let len = text.len() + picture.map_or(0, |one| one.picture.jpeg().len().div_ceil(2));
        let drafts_take_it =
            || self.source.room_without_drafts().is_ok_and(|room| len <= room as usize);
        let refused = |why| match why {
            // The screen gives the reason for as long as it holds.
            SourceError::Refused(Refused::OutboxFull(_)) => Notice::refused("unsent"),
            SourceError::Full if drafts_take_it() => Notice::refused("unsent-drafts"),
            SourceError::Full if self.is_sending() => Notice::refused("unsent-no-room"),
            other => Notice::refused(other),
        };
        let is_for_another = editor.thread.is_none()
            && editor.went_to.is_some()
            && editor.went_to != written.newsroom;
        match (self.has_sent(editor, written), editor.spent && !is_for_another, editor.thread) {
            (true, _, Some(_)) => return Ok(()),
            (true, _, None) => return Err(Notice::done("sent-already")),
            (false, true, _) => return Err(Notice::refused("unsent-spent")),
            (false, false, _) => {}
        }
        let draft = written.draft(editor);
        let body = match picture {
            Some(one) => one.picture.with_text(text),
            None if written.picture.is_none() => text.into(),
            None => return Err(Notice::refused("unsent-picture")),
        };
        let sent = match (editor.thread, written.newsroom) {
            (Some(thread), _) => self.source.queue_reply(thread, body),
            (None, Some(to)) => self
                .source
                .queue_tip(to, body.to(written.recipient.as_deref()))
                .map(|id| editor.thread = Some(id)),
            (None, None) if written.choice.is_some_and(|it| it.recipient.is_some()) => {
                Err(SourceError::UnknownRecipient)
            }
            (None, None) => Err(Refused::UnknownNewsroom.into()),
        };
        if sent.is_ok() {
            editors.has_unshown = true;
            let spend = |one: &mut Editor| (one.spent, one.went_to) = (true, written.newsroom);
            editors.showing(editor.draft).for_each(spend);
            spend(editor);
            editor.sent = Some(written.mark());
            editors.detach(editor, written);
            editors.returned.release(editor.ticket, &draft);
            editors.put(*editor);
        }
        sent.map_err(refused)
    }
}

impl Default for Editors {
    fn default() -> Self {
        let (all, returned, attached) = Default::default();
        Self {
            vault: rand::random(),
            all,
            returned,
            attached,
            has_unshown: false,
            has_dropped: false,
        }
    }
}

impl Editors {
    /// A conversation has been deleted with its drafts. Whatever is typed there now is a new tip.
    pub fn end(&mut self, thread: u32) {
        self.attached.retain(|one| one.owner.thread != Some(thread));
        for editor in self.all.iter_mut().filter(|editor| editor.thread == Some(thread)) {
            (editor.thread, editor.spent, editor.went_to) = (None, true, None);
            editor.mark = editor.replaced.take().or(editor.mark);
        }
    }

    /// The draft that an editor's picture would belong to, and that draft's screen.
    pub fn place_of(&self, ticket: u64) -> Option<(Owner, String)> {
        let editor = self.all.iter().find(|one| one.ticket == ticket)?;
        let (draft, thread) = (editor.draft.unwrap_or(ticket), editor.thread);
        Some((Owner { draft, thread, choice: editor.chosen }, screen_of(thread, Some(draft))))
    }

    /// From this editor's draft alone.
    fn detach(&mut self, editor: &Editor, written: &Written) {
        self.attached.retain(|one| !written.shows(one) || Some(one.owner.draft) != editor.draft);
    }

    fn find(&self, written: &Written, signed_in: bool) -> Option<Editor> {
        let (ticket, is_ours) = (written.ticket, signed_in && written.vault == Some(self.vault));
        let forgotten = Editor { ticket, spent: true, ..Editor::default() };
        let known = self.all.iter().find(|editor| editor.ticket == ticket);
        known.copied().or(is_ours.then_some(forgotten))
    }

    fn put(&mut self, editor: Editor) {
        self.all.retain(|other| other.ticket != editor.ticket);
        self.all.truncate(MAX_EDITORS - 1);
        self.all.push_front(editor);
    }

    fn showing(&mut self, draft: Option<u64>) -> impl Iterator<Item = &mut Editor> {
        self.all.iter_mut().filter(move |editor| draft.is_some() && editor.draft == draft)
    }
}

fn not_kept(why: SourceError) -> Notice {
    Notice::refused("draft-not-kept").because(why)
}

fn sent_texts(thread: Thread) -> impl Iterator<Item = String> {
    thread.messages.into_iter().filter(|one| one.state != Progress::Received).map(|one| one.text)
}

/// Tells one text from another. Only the screen has the salt, so that after a lock nothing in this
/// program can confirm a guess at what was written.
fn mark(salt: &str, to: (Option<u16>, &Option<String>), text: &str) -> Digest {
    let fields = codec::bare(&(salt, to, text));
    Digest::of("lanternwire/1/editor-mark", &[&fields])
}

impl Editor {
    /// Its screen, with its own draft, which may not be the newest there.
    fn place(&self) -> String {
        screen_of(self.thread, self.draft.filter(|_| !self.spent))
    }
}

fn screen_of(thread: Option<u32>, draft: Option<u64>) -> String {
    let screen = thread.map_or("write".to_owned(), |id| format!("thread-{id}"));
    match draft {
        Some(id) => format!("{screen}?draft={id}"),
        None => screen,
    }
}

/// Whether a form's address asks for a lock, after whatever its button does.
pub fn locks(uri: &Uri) -> bool {
    uri.query() == Some("lock")
}

impl Written {
    /// Takes its choice of newsroom, if that is still what its screen showed.
    fn checked(mut self, page: &Page) -> Self {
        (self.newsroom, self.recipient) = block_in_place(|| page.standing(self.choice));
        self
    }

    fn shows(&self, attached: &Attached) -> bool {
        self.picture == Some(attached.id)
    }

    /// A form sends each line break as CR LF, whatever was typed.
    fn text(&self) -> String {
        self.text.replace("\r\n", "\n")
    }

    fn draft(&self, editor: &Editor) -> Draft {
        let (newsroom, recipient) = (self.newsroom, self.recipient.clone());
        Draft { id: 0, thread: editor.thread, newsroom, recipient, text: self.text() }
    }

    fn mark(&self) -> Digest {
        mark(&self.salt, (self.newsroom, &self.recipient), &self.text())
    }
}

pub async fn compose(
    visit: SignedIn,
    t: Words,
    Query(which): Query<Which>,
) -> Result<Markup, SourceError> {
    let page = &visit.page;
    let notice = page.take_notice().or(page.take_word_of_sending());
    views::compose(t, &page.source, &page.sheet(None, which)?, notice)
}

pub async fn live_compose(
    visit: SignedIn,
    t: Words,
    Query(showing): Query<Showing>,
) -> Result<Markup, SourceError> {
    let source = &visit.page.source;
    Ok(views::live_outlook(t, &source.status()?, &source.choices()?, visit.page.room(showing)?))
}

/// For the page's script, which counts only 204 as kept.
pub async fn autosave(
    State(page): Shared,
    headers: HeaderMap,
    Form(written): Form<Written>,
) -> StatusCode {
    let written = written.checked(&page);
    let signed_in = SignedIn::of(&page, page.sessions.peek(&headers)).is_some();
    let kept = block_in_place(|| {
        let mut editors = held(&page.editors);
        let mut editor = editors.find(&written, signed_in)?;
        let kept = page.keep(&mut editors, &mut editor, &written);
        drop(editors);
        let kept = kept.map_err(not_kept).and_then(|()| page.await_draft(editor.draft));
        let Err(why) = kept else { return Some(()) };
        // This screen is about to go, so the first one after an unlock has to say it.
        if !signed_in {
            page.leave_word(why);
        }
        None
    });
    kept.map_or(StatusCode::CONFLICT, |()| StatusCode::NO_CONTENT)
}

/// For the page's script, which warns at 409 that another tab has replaced its draft.
pub async fn kept(
    State(page): Shared,
    headers: HeaderMap,
    Form(written): Form<Written>,
) -> StatusCode {
    let written = written.checked(&page);
    if SignedIn::of(&page, page.sessions.peek(&headers)).is_none() {
        return StatusCode::UNAUTHORIZED;
    }
    let editor = block_in_place(|| held(&page.editors).find(&written, false));
    let is_lost = |editor: Editor| {
        editor.replaced.is_some() && !block_in_place(|| page.is_kept(&editor, &written))
    };
    if editor.is_some_and(is_lost) { StatusCode::CONFLICT } else { StatusCode::NO_CONTENT }
}

pub async fn submit(
    State(page): Shared,
    headers: HeaderMap,
    uri: Uri,
    Form(written): Form<Written>,
) -> Reply {
    let _sending = (written.then == Then::Send).then(|| page.sends.begin());
    let written = written.checked(&page);
    let outcome = block_in_place(|| act(&page, &written, &headers));
    // A lock doesn't wait for a draft or a message to reach the disk.
    if written.then == Then::Lock || locks(&uri) {
        platform::sealed(&page.source).await?;
        page.lock()?;
    }
    let Outcome { next, notice, draft, seen, has_sent } = outcome?;
    let kept = block_in_place(|| {
        if let Some((thread, reply)) = seen {
            page.source.mark_seen_through(thread, reply).ok();
        }
        match has_sent {
            true => page.source.await_message().map_err(Notice::refused),
            false => page.await_draft(draft),
        }
    });
    let kept = kept.and(platform::stored(&page.source).await.map_err(Notice::refused));
    Ok(match (notice, kept) {
        (None, Ok(())) => go(&next),
        (Some(notice), Ok(())) => page.say(notice, &next),
        (Some(Notice(Tone::Refused, first)), Err(Notice(tone, why))) => {
            page.say(Notice(tone, [first, why].concat()), &next)
        }
        (_, Err(why)) => page.say(why, &next),
    })
}

/// What a button has led to, and what must be on disk before the browser is told.
#[derive(Default)]
struct Outcome {
    next: String,
    notice: Option<Notice>,
    draft: Option<u64>,
    has_sent: bool,
    /// A conversation, and the last of its replies that has been shown.
    seen: Option<(u32, u32)>,
}

fn act(page: &Arc<Page>, written: &Written, headers: &HeaderMap) -> Result<Outcome, SourceError> {
    let refused = |why| Outcome { notice: Some(Notice::refused(why)), ..Outcome::default() };
    let mut editors = held(&page.editors);
    // Asked only now, since a lock waits for just the presses that have got this far.
    let signed_in = page.signed_in(headers).is_some();
    let Some(mut editor) = editors.find(written, signed_in) else {
        return Ok(refused("unsent-wiped"));
    };
    // This comes first, since a message names the replies that had been seen.
    let seen = if written.then == Then::Seen { written.last_reply } else { written.opened_at };
    let seen = editor.thread.zip(seen).filter(|_| signed_in);
    seen.inspect(|(thread, reply)| _ = page.source.note_seen_through(*thread, *reply));
    if let Err(why) = page.keep(&mut editors, &mut editor, written) {
        // A message needs no place among the drafts.
        let is_send = signed_in && written.then == Then::Send;
        let said = is_send.then(|| page.send(&mut editors, &mut editor, written).err());
        if let Some(notice) = said.filter(|_| editor.sent == Some(written.mark())) {
            return Ok(Outcome {
                next: editor.place(),
                notice,
                has_sent: true,
                ..Outcome::default()
            });
        }
        let refusal = Outcome {
            notice: Some(Notice::refused("unsent-unkept").because(why)),
            ..Outcome::default()
        };
        if !signed_in {
            return Ok(refusal);
        }
        let was_told = editors.returned.hold(
            editor.ticket,
            (written.draft(&editor), written.choice),
            editor.draft,
        );
        return Ok(match written.then {
            Then::Lock => Outcome::default(),
            // Making room for it takes another screen.
            Then::Home if was_told => Outcome::default(),
            _ => Outcome { next: editor.place(), ..refusal },
        });
    }
    if !signed_in {
        let late = refused("unsent-locked");
        let is_something = !written.text.is_empty() || written.picture.is_some();
        let is_unsent = is_something && editor.sent != Some(written.mark());
        let notice = late.notice.filter(|_| is_unsent);
        return Ok(Outcome { notice, draft: editor.draft, ..late });
    }
    let has_lost_picture = written.picture.is_some()
        && !editor.spent
        && !editors.attached.iter().any(|one| written.shows(one));
    let notice = match written.then {
        Then::Send => page.send(&mut editors, &mut editor, written).err(),
        Then::Detach => None,
        _ if has_lost_picture => Some(Notice::refused("picture-gone")),
        Then::Stay => Some(Notice::done("draft-kept")),
        _ => None,
    };
    if written.then == Then::Attach {
        (editor.chosen, editor.draft) = (written.choice, editor.draft.or(Some(editor.ticket)));
        editors.put(editor);
    }
    if written.then == Then::Detach {
        editors.detach(&editor, written);
    }
    // A blank text is no draft, but its choice of newsroom must stay made.
    let comes_back = matches!(written.then, Then::Stay | Then::Send | Then::Attach | Then::Detach);
    if comes_back && is_blank(&written.text) {
        editors.returned.hold(
            editor.ticket,
            (written.draft(&editor), written.choice),
            editor.draft,
        );
    }
    let about = |verb: &str| editor.thread.map_or(String::new(), |id| format!("{verb}-{id}"));
    let next = match written.then {
        Then::Home | Then::Lock => String::new(),
        Then::Stay | Then::Send | Then::Seen | Then::Detach => editor.place(),
        Then::Attach => format!("picture?ticket={}", editor.ticket),
        Then::Files => about("files"),
        Then::Look => {
            editor.thread.map_or(Ok(()), |id| page.source.check_thread(id))?;
            editor.place()
        }
        Then::Fetch => about("fetch"),
        Then::Phrase => about("phrase"),
        Then::Receipts => about("receipts"),
        Then::Clear => about("clear"),
        Then::Delete => about("delete"),
    };
    let has_sent = written.then == Then::Send && editor.sent == Some(written.mark());
    Ok(Outcome { next, notice, draft: editor.draft, has_sent, seen })
}
