//! The calls that an app makes. Each blocks its caller, and none holds up the phone's thread for
//! long: a slot that left late would show that its owner was writing.
//!
//! One that changes the vault returns once the change is on disk, which takes up to a second, and
//! one more for each 2 KiB of a message. Only `keep_draft` and `mark_seen` don't wait for that.

mod evidence;
mod lifecycle;
#[cfg(unix)]
mod process;
#[cfg(target_family = "wasm")]
pub(crate) mod worker;

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use lanternwire_client::ThreadId;
use lanternwire_machine::Io;
use lanternwire_message::{Body, Conversation};
use lanternwire_protocol::{MailboxId, Network};
use rand::TryRngCore;
use rand::rngs::OsRng;
use zeroize::Zeroizing;

pub use self::evidence::{HandOver, Picture};
#[cfg(feature = "page")]
use crate::choice::Choice;
use crate::drafts::Place;
use crate::handset::forget;
use crate::hosted::Hosted;
use crate::phrase::{Seed, check_generated, normalised, spellings};
use crate::platform::{self, Running, leaving_no_trace};
use crate::vault::Key;
use crate::{Draft, Handset, Newsroom, SourceError, Status, Thread, Trace};

/// A running phone. Dropping it stops it, and writes the vault if that may have changed.
#[cfg_attr(feature = "bindings", derive(uniffi::Object))]
pub struct Source {
    network: Network,
    proxy: Option<String>,
    node: Running,
}

#[cfg_attr(feature = "bindings", uniffi::export)]
impl Source {
    pub fn status(&self) -> Result<Status, SourceError> {
        let reach = self.node.reach().map_err(SourceError::system)?;
        let status = self.hosted(move |hosted, io| hosted.report(reach, io.now.awake))?;
        Ok(Status { proxy: self.proxy.clone(), ..status })
    }

    pub fn newsrooms(&self) -> Result<Vec<Newsroom>, SourceError> {
        self.with(|phone, _| Ok(phone.newsrooms()))
    }

    /// Starts an empty vault under a passphrase from `new_passphrase`, and leaves it unlocked.
    /// This destroys whatever the vault held, since nothing can tell whether it held anything.
    pub fn create(&self, passphrase: String) -> Result<(), SourceError> {
        let passphrase = Zeroizing::new(passphrase);
        check_generated(&passphrase)?;
        self.with_key(&normalised(&passphrase), self.closings()?, |phone, key, io| {
            phone.create(key, io);
            Ok(())
        })?;
        self.await_kept()
    }

    /// Opens the vault, and looks for replies in the next slots. If it is open already, this only
    /// checks the passphrase. It fails with `Locked` if a lock or a wipe overtakes it.
    pub fn unlock(&self, passphrase: String) -> Result<(), SourceError> {
        let spellings = spellings(&Zeroizing::new(passphrase));
        let closings = self.closings()?;
        let mut why = SourceError::WrongPassphrase;
        for one in &spellings {
            match self.with_key(one, closings, Handset::unlock) {
                Err(shut @ (SourceError::WrongPassphrase | SourceError::Unreadable)) => why = shut,
                decided => return decided,
            }
        }
        Err(why)
    }

    /// Forgets every key and text. Messages that are already sealed go on leaving, after a restart too.
    pub fn lock(&self) -> Result<(), SourceError> {
        self.and_forget(Handset::lock)
    }

    /// Makes this a new phone, whose vault is random bytes. It needs no passphrase or free space.
    pub fn wipe(&self) -> Result<(), SourceError> {
        self.and_forget(Handset::wipe)
    }

    /// Call it whenever the app comes on screen, used or not. From then until `save`, the phone
    /// sends at the faster pace, and writes to its disk as one whose source is typing does.
    pub fn on_screen(&self) -> Result<(), SourceError> {
        self.hosted(|hosted, _| hosted.is_on_screen = true)?;
        self.on_screen_for(Duration::MAX)
    }

    /// Writes the vault and the outbox. Call it whenever the app leaves the screen, used or not.
    pub fn save(&self) -> Result<(), SourceError> {
        self.hosted(|hosted, _| hosted.is_on_screen = false)?;
        self.with(Handset::save)
    }

    /// Queues a first contact, and returns its conversation. It needs no network. The newsroom's
    /// work takes about a second on a phone, unless that was done after `keep_draft`.
    pub fn send(&self, newsroom: u16, text: String) -> Result<u32, SourceError> {
        self.send_body(newsroom, text.into())
    }

    /// Like `send`, to one of the newsroom's `recipients`. The desk shows the conversation only to the
    /// staff behind that name, though its administrators can get at it. The mailbox can't tell.
    pub fn send_to(
        &self,
        newsroom: u16,
        recipient: String,
        text: String,
    ) -> Result<u32, SourceError> {
        self.send_body(newsroom, Body::from(text).to(Some(&recipient)))
    }

    /// Queues a further message in a conversation. If the newsroom now asks for more work, it takes
    /// as long as a first contact.
    pub fn reply(&self, thread: u32, text: String) -> Result<(), SourceError> {
        self.reply_body(thread, text.into())
    }

    pub fn threads(&self) -> Result<Vec<Thread>, SourceError> {
        self.with(|phone, _| phone.threads())
    }

    /// Spends the next slots on looking for replies. It sends no extra packet. Call it only when
    /// the source asks, since it goes beyond the allowance: see `Thread.rationed`.
    pub fn check_now(&self) -> Result<(), SourceError> {
        self.with(|phone, _| {
            phone.check_now();
            Ok(())
        })
    }

    /// The same for one conversation.
    pub fn check_thread(&self, thread: u32) -> Result<(), SourceError> {
        self.with(move |phone, _| phone.check_thread(id(thread)))
    }

    /// Fetches what `Thread.long_reply` counts. Ask the source first: so many packets for one
    /// newsroom hide among fewer phones.
    pub fn fetch_long_reply(&self, thread: u32) -> Result<(), SourceError> {
        self.with(move |phone, _| phone.fetch_long_reply(id(thread)))
    }

    /// Notes that the first `replies` of those that `threads` gave have been shown.
    pub fn mark_seen(&self, thread: u32, replies: u32) -> Result<(), SourceError> {
        self.with(move |phone, _| phone.mark_shown(id(thread), replies))
    }

    /// Makes room by erasing the messages that a journalist has read, and the replies that were seen.
    /// The conversation goes on.
    pub fn clear(&self, thread: u32) -> Result<(), SourceError> {
        self.with(move |phone, _| phone.clear(id(thread)))?;
        self.await_kept()
    }

    /// Erases a conversation and its drafts. A message that is still leaving never arrives.
    pub fn delete(&self, thread: u32) -> Result<(), SourceError> {
        self.with(move |phone, io| phone.delete(id(thread), io))?;
        self.await_kept()
    }

    /// Keeps an unfinished text in place of the draft that it `replaces`, and returns its id. A
    /// blank one only removes that draft, and so does sending the text from its place. It works after
    /// a lock too.
    pub fn keep_draft(&self, draft: Draft, replaces: Option<u64>) -> Result<u64, SourceError> {
        self.and_forget(move |phone, io| phone.keep_draft(draft, replaces, io))
    }

    /// Returns once that draft is on disk. Call it before saying that a draft is saved. `Full` and
    /// `Locked` mean that it lasts only until the program stops, and then its last saved form is back.
    pub fn await_draft(&self, id: u64) -> Result<(), SourceError> {
        self.with(move |phone, _| phone.check_filed(id))?;
        self.await_kept()
    }

    /// The bytes of the longest text that can be sent now, in place of that draft if there is one.
    pub fn room_to_send(&self, draft: Option<u64>) -> Result<u32, SourceError> {
        self.with(move |phone, _| Ok(phone.room_for(draft).min(crate::MAX_TEXT) as u32))
    }

    pub fn drafts(&self) -> Result<Vec<Draft>, SourceError> {
        self.with(|phone, _| phone.drafts())
    }

    /// Fifteen words with which anyone can read this conversation's replies and write in it. Ask
    /// for the passphrase again before showing them.
    pub fn restore_phrase(&self, thread: u32) -> Result<String, SourceError> {
        let network = self.network.id();
        self.with(move |phone, _| Ok(phone.record(id(thread))?.seed.phrase(network)))
    }

    /// Takes up a conversation from another phone. Its unexpired replies come again, once the desk has
    /// learnt of this phone. What the source wrote does not. It takes as long as a first contact.
    pub fn restore(&self, phrase: String) -> Result<u32, SourceError> {
        let thread = leaving_no_trace(|| {
            let seed = Seed::from_phrase(&Zeroizing::new(phrase), self.network.id())?;
            let conversation = seed.conversation().restored(&mut OsRng.unwrap_err());
            // A newsroom's lapsed card is no reason to refuse the phrase.
            self.start(seed, self.worked(conversation.clone()).unwrap_or(conversation))
        })?;
        self.check_thread(thread)?;
        self.await_kept().map(|()| thread)
    }

    /// The verdict on a conversation's last packet. Unlike everything else here, asking is
    /// visible: it shows an observer that this phone cares about that batch.
    pub fn trace(&self, thread: u32) -> Result<Trace, SourceError> {
        self.trace_within(thread, Duration::MAX)
    }
}

impl Source {
    /// What `room_to_send` would give if there were no other drafts.
    #[cfg(feature = "page")]
    pub(crate) fn room_without_drafts(&self) -> Result<u32, SourceError> {
        self.with(|phone, _| Ok(phone.room_without_drafts().min(crate::MAX_TEXT) as u32))
    }

    /// Like [`Source::send`], with or without a picture.
    pub fn send_body(&self, newsroom: u16, text: Body) -> Result<u32, SourceError> {
        let thread = self.queue_tip(newsroom, text)?;
        self.await_message().map(|()| thread)
    }

    /// Like [`Source::reply`], with or without a picture.
    pub fn reply_body(&self, thread: u32, text: Body) -> Result<(), SourceError> {
        self.queue_reply(thread, text)?;
        self.await_message()
    }

    /// Nothing may be confirmed to the source before [`Source::await_message`].
    pub(crate) fn queue_tip(&self, newsroom: u16, text: Body) -> Result<u32, SourceError> {
        let place = Place::Tip { newsroom };
        let (text, choice) = self.with(move |phone, _| {
            phone.check_room(place, &text).map(|()| (text, phone.choice(newsroom)))
        })?;
        leaving_no_trace(|| {
            let (seed, conversation) =
                self.with(move |phone, _| Ok(phone.take_prepared(MailboxId(newsroom))))?;
            let conversation = self.worked(conversation)?;
            self.with(move |phone, io| {
                // The phone may have caught up during the work.
                phone.standing(choice)?;
                Ok(phone.send((seed, conversation), text, io)?.0 + 1)
            })
        })
    }

    /// The newsrooms, each with what a form posts for it.
    #[cfg(feature = "page")]
    pub(crate) fn choices(&self) -> Result<Vec<(Choice, Newsroom)>, SourceError> {
        self.with(|phone, _| {
            Ok(phone.newsrooms().into_iter().map(|one| (phone.choice(one.id), one)).collect())
        })
    }

    /// The newsroom's number, and the name of any recipient.
    #[cfg(feature = "page")]
    pub(crate) fn standing(&self, choice: Choice) -> Result<(u16, Option<String>), SourceError> {
        self.with(move |phone, _| {
            let newsroom = phone.standing(choice)?;
            Ok((newsroom, phone.recipient(newsroom, choice.recipient)?))
        })
    }

    pub(crate) fn queue_reply(&self, thread: u32, text: Body) -> Result<(), SourceError> {
        let place = Place::Thread(thread);
        let text = self.with(move |phone, _| phone.check_room(place, &text).map(|()| text))?;
        leaving_no_trace(|| {
            let copy = self.with(move |phone, _| phone.conversation(id(thread)).cloned())?;
            let copy = self.worked(copy)?;
            self.with(move |phone, io| {
                phone.conversation(id(thread))?.take_work(&copy);
                phone.write(id(thread), place, text, io)
            })
        })
    }

    /// Like [`Source::on_screen`], for a host that isn't told when its screen is left.
    pub fn on_screen_for(&self, at_most: Duration) -> Result<(), SourceError> {
        self.with(move |phone, io| {
            phone.show(at_most, io);
            Ok(())
        })
    }

    /// Like [`Source::trace`], and gives up after `limit`.
    pub fn trace_within(&self, thread: u32, limit: Duration) -> Result<Trace, SourceError> {
        traced(self.ask_trace(thread)?.recv_timeout(limit))
    }

    fn ask_trace(&self, thread: u32) -> Result<Receiver<Option<Trace>>, SourceError> {
        self.hosted(move |hosted, _| match hosted.is_running() {
            true => hosted.phone.trace(id(thread)),
            false => Err(SourceError::UNCONNECTED),
        })?
    }

    /// If the disk has only just failed, the message is on its way all the same.
    #[cfg(unix)]
    pub(crate) fn await_message(&self) -> Result<(), SourceError> {
        self.await_kept().map_err(once_sent)
    }

    #[cfg(unix)]
    fn await_kept(&self) -> Result<(), SourceError> {
        kept(self.with(|phone, _| Ok(phone.when_kept()))?.recv().ok())
    }

    /// Like `mark_seen`, but by a number of `arrivals`, so that a clearing since the screen was
    /// made changes nothing. It waits for the disk.
    #[cfg(feature = "page")]
    pub(crate) fn mark_seen_through(&self, thread: u32, reply: u32) -> Result<(), SourceError> {
        self.note_seen_through(thread, reply).and_then(|()| self.await_kept())
    }

    /// The same, without that wait.
    #[cfg(feature = "page")]
    pub(crate) fn note_seen_through(&self, thread: u32, reply: u32) -> Result<(), SourceError> {
        self.with(move |phone, _| phone.mark_seen(id(thread), reply))
    }

    fn with<R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Handset, &mut Io) -> Result<R, SourceError> + Send + 'static,
    ) -> Result<R, SourceError> {
        self.hosted(|hosted, io| work(&mut hosted.phone, io))?
    }

    fn hosted<R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Hosted, &mut Io) -> R + Send + 'static,
    ) -> Result<R, SourceError> {
        let watched = |hosted: &mut Hosted, io: &mut Io| {
            let result = work(hosted, io);
            hosted.nudge();
            result
        };
        self.node.with(watched).map_err(SourceError::system)
    }

    /// The second job runs where the first one's frames were.
    fn and_forget<R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Handset, &mut Io) -> Result<R, SourceError> + Send + 'static,
    ) -> Result<R, SourceError> {
        let result = self.with(work);
        self.node.with(|_, io| forget(io)).map_err(SourceError::system)?;
        result
    }

    fn closings(&self) -> Result<u64, SourceError> {
        self.with(|phone, _| Ok(phone.closings()))
    }

    /// The salt outlives every passphrase, or its change would show that one had been made. A key
    /// takes seconds to make, and is not used if there have been more `closings` meanwhile.
    fn with_key(
        &self,
        letters: &str,
        closings: u64,
        work: fn(&mut Handset, Key, &mut Io) -> Result<(), SourceError>,
    ) -> Result<(), SourceError> {
        leaving_no_trace(|| {
            let key = platform::key(letters, self.with(|phone, _| Ok(phone.salt()))?);
            self.and_forget(move |phone, io| match phone.closings() == closings {
                true => work(phone, key, io),
                false => Err(SourceError::Locked),
            })
        })
    }

    /// Does the newsroom's work on the caller's thread, where it holds up no call.
    fn worked(&self, mut conversation: Conversation) -> Result<Conversation, SourceError> {
        let mailbox = conversation.mailbox();
        let (card, roster) =
            self.with(move |phone, _| Ok((phone.likely_card(mailbox)?, phone.roster().clone())))?;
        conversation.address(&roster);
        if let Some(card) = card {
            conversation.work(&card, platform::TRIES_AT_ONCE);
        }
        Ok(conversation)
    }

    fn start(&self, seed: Seed, conversation: Conversation) -> Result<u32, SourceError> {
        self.with(|phone, _| {
            phone.check_newsroom(seed.mailbox)?;
            Ok(phone.start(seed, conversation)?.0 + 1)
        })
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        self.with(Handset::stop).ok();
    }
}

/// What the phone's word on a write comes to. A wipe leaves that unanswered.
fn kept(answer: Option<Option<String>>) -> Result<(), SourceError> {
    answer.ok_or(SourceError::Locked)?.map_or(Ok(()), |why| Err(SourceError::NotKept(why)))
}

fn once_sent(error: SourceError) -> SourceError {
    match error {
        SourceError::NotKept(why) => SourceError::SentNotKept(why),
        other => other,
    }
}

fn traced(answer: Result<Option<Trace>, RecvTimeoutError>) -> Result<Trace, SourceError> {
    let why = match answer {
        Ok(Some(trace)) => return Ok(trace),
        Err(RecvTimeoutError::Timeout) => "the time ran out before a record of that batch came",
        Err(RecvTimeoutError::Disconnected) => "it was called off by a lock or a deletion",
        Ok(None) => {
            "no relay or witness gave a record of that batch; they keep one for a few hours"
        }
    };
    Err(SourceError::NoTrace(why))
}

/// People count conversations from 1.
fn id(thread: u32) -> ThreadId {
    ThreadId(thread.wrapping_sub(1))
}

#[cfg(test)]
pub(crate) mod tests {
    use lanternwire_crypto::Rng;
    use lanternwire_founding::{Coalition, Spec};
    use lanternwire_protocol::{Params, codec};
    use rand::SeedableRng;

    use super::*;
    use crate::Route;

    pub(crate) fn offline() -> (Source, tempfile::TempDir) {
        let (spec, folder) =
            (Spec::named(Params::default(), 1, 5, 1), tempfile::tempdir().unwrap());
        let network = Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap().network;
        let (path, genesis) =
            (folder.path().display().to_string(), codec::encode(network.signed()));
        (Source::open_with(path, &genesis, Route::Offline).unwrap(), folder)
    }

    #[test]
    fn a_lock_or_a_wipe_is_not_undone_by_a_passphrase_that_was_given_before_it() {
        let (source, _folder) = offline();
        for close in [Source::lock, Source::wipe] {
            let before = source.closings().unwrap();
            close(&source).unwrap();
            let opened = source.with_key("words", before, |_, _, _| Ok(()));
            assert!(matches!(opened, Err(SourceError::Locked)));
        }
    }

    #[test]
    fn a_run_goes_on_over_a_new_network_and_sleeps_with_none() {
        let (source, _folder) = offline();
        source.suspend().unwrap();
        let over =
            source.hosted(|hosted, io| hosted.run_for(Duration::from_secs(3600), io)).unwrap();
        for _ in 0..20 {
            source.network_changed(true).unwrap();
        }
        assert!(source.hosted(|hosted, _| hosted.is_running()).unwrap());
        source.network_changed(false).unwrap();
        assert!(!source.hosted(|hosted, _| hosted.is_running()).unwrap());
        source.end_run().unwrap();
        over.recv().unwrap().unwrap();
    }

    /// The longest text takes many writes, and the disk fails after the first at the latest.
    #[test]
    fn a_message_whose_disk_fails_once_it_is_queued_is_said_to_be_on_its_way() {
        let (source, folder) = offline();
        source.create(crate::new_passphrase()).unwrap();
        let recent = folder.path().join("recent");
        let sent = std::thread::scope(|scope| {
            let sending = scope.spawn(|| source.send(1, "x".repeat(crate::MAX_TEXT)));
            while source.threads().unwrap().iter().all(|one| one.leaving() == 0) {
                assert!(!sending.is_finished());
            }
            let fail = |_: &mut Handset, io: &mut Io| {
                io.disk.remove("recent").and_then(|()| std::fs::create_dir(recent)).unwrap();
                Ok(())
            };
            source.with(fail).unwrap();
            sending.join().unwrap()
        });
        assert!(matches!(sent, Err(SourceError::SentNotKept(_))), "{sent:?}");
        assert_eq!(source.threads().unwrap()[0].leaving(), 1);
    }
}
