//! The desk's state machine: an inbox, with the store as its owner.
//!
//! A tip is on disk before the inbox is told so, and a reply is on disk before it is posted.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Identity, MixSecret, Secret};
use lanternwire_inbox::{self as inbox, DeskKeys, Event, Inbox};
use lanternwire_machine::{Disk, Duration, Input, Io, Machine, Steady};
use lanternwire_message::{Era, MessageId, ThreadId};
use lanternwire_node::OtherReleases;
use lanternwire_protocol::{
    CardWords, Certified, Epoch, GenesisFile, MailboxId, Network, Newsroom, Recipient, Roster,
    Round, SeatKeys, SignedGenesis,
};
use rand::Rng as _;

use crate::canary::Canary;
use crate::commit::Unsaved;
use crate::files::Files;
use crate::health::REACHING_ROUNDS;
use crate::owed::{Owed, Word};
use crate::pseudonym::FormerNames;
use crate::recipients::RecipientStaff;
use crate::retention::Attendance;
use crate::staff::{KEYHOLES, Keyholes};
use crate::store::Store;
use crate::team::{Log, SetUpCodes, Team};
use crate::thread::{Day, State};
use crate::twin::Twinned;
use crate::vault::{self, Later, Sealed, Vault};
use crate::{Error, Login, Member, backup};

pub(crate) const SETTINGS: &str = "settings";
pub(crate) const OWED: &str = "owed";

const SETTINGS_FILES: Twinned = Twinned { file: SETTINGS, version: vault::VERSION };

const DEFAULT_RETENTION_DAYS: u32 = 90;

/// What a new desk is made from.
pub struct Setup {
    pub network: Network,
    /// A directory that lists the newsroom, if the genesis doesn't.
    pub directory: Option<Roster>,
    pub keys: DeskKeys,
    pub work_bits: u8,
}

pub struct Desk {
    pub(crate) inbox: Inbox,
    pub(crate) canary: Canary,
    pub(crate) vault: Vault,
    pub(crate) settings: Settings,
    pub(crate) store: Store,
    pub(crate) files: Files,
    pub(crate) owed: Owed,
    pub(crate) untold: Vec<Word>,
    pub(crate) unsaved: Unsaved,
    /// The replies that are not yet stored, each with its source.
    pub(crate) queued: HashMap<MessageId, ThreadId>,
    /// Whether the inbox has yet to be handed any of them, or any erasure.
    pub(crate) holds_back: bool,
    /// When it last looked for replies that another copy of the desk has erased.
    pub(crate) withdrawals_noted: Option<Round>,
    /// How often its backups have been cut off since it was unlocked.
    pub(crate) cut_offs: u64,
    pub(crate) order: u64,
    /// What `order` was before this desk had fetched anything.
    pub(crate) order_at_unlock: u64,
    /// By the replicas' time, or by this machine's until they tell it. Nothing is deleted by it.
    pub(crate) today: Day,
    /// The same time, to the round.
    pub(crate) now: Round,
    /// The latest day that has certainly come, and by which every tip has been fetched.
    pub(crate) certain: Option<Day>,
    pub(crate) network: Network,
    opened: Steady,
    /// Whether the mailbox has had time to answer.
    pub(crate) waited: bool,
    /// The latest [`Inbox::fetched_as_of`].
    pub(crate) fetched: Option<Steady>,
    /// When retention last ran, and whether the inbox knew its letters.
    pub(crate) swept: Option<(Day, Era, bool)>,
    pub(crate) room: u64,
    /// The store's version when the inbox was last told what to take.
    pub(crate) rationed: Option<u64>,
    /// What the driver last knew of the replicas that it can't reach.
    pub(crate) other_releases: OtherReleases,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Settings {
    genesis: SignedGenesis,
    mailbox: MailboxId,
    pub(crate) newsroom: Newsroom,
    pub(crate) keys: DeskKeys,
    pub(crate) work_bits: u8,
    pub(crate) retention_days: u32,
    pub(crate) staff: Vec<Member>,
    pub(crate) backed_up: Option<Day>,
    /// When the published keys lapse, as last confirmed by the mailbox.
    pub(crate) lapses: Option<Day>,
    pub(crate) later: Later<LaterSettings>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LaterSettings {
    pub(crate) attendance: Attendance,
    /// The directory that `newsroom` is from.
    listed_in: Later<Epoch>,
    team: Later<Team>,
    /// The serials of the keys that signed that directory.
    signers: Later<Vec<SeatKeys>>,
    /// When the mailbox ends, if the newsroom has closed.
    pub(crate) closes: Later<Option<Round>>,
    /// The first directory with the present seats, unless those are the genesis's.
    checkpoint: Later<Option<Certified>>,
    hand_over: Later<String>,
    /// The entries of the log whose day only this machine has told.
    pub(crate) undated: Later<Log>,
    pub(crate) begun: Later<Vec<backup::Begun>>,
    /// The bits of work and the hand-over words that someone has set, until a card has them.
    pub(crate) unpublished: Later<(Option<u8>, Option<String>)>,
    pub(crate) former_names: Later<FormerNames>,
    pub(crate) set_up_codes: Later<SetUpCodes>,
    recipients: Later<Vec<Recipient>>,
    /// They count while `unpublished` has words.
    pub(crate) unpublished_recipients: Later<Vec<Recipient>>,
    pub(crate) recipient_staff: Later<RecipientStaff>,
}

impl Desk {
    /// Writes a new desk to an empty disk. The staff file comes last, so a desk that has one is whole.
    pub fn create(setup: Setup, founder: Member, io: &mut Io) -> Result<(), Error> {
        let Setup { network, directory, keys, work_bits } = setup;
        crate::manage::check_settings(DEFAULT_RETENTION_DAYS, work_bits)?;
        let directory = directory.unwrap_or_else(|| Roster::founding(&network));
        let inbox::Config { network, mailbox, newsroom, keys, .. } =
            inbox::Config::listed_in(&directory, network, keys)?;
        let has_changed = directory.has_newer_keys(&Roster::founding(&network));
        let checkpoint = Later(has_changed.then(|| directory.certified().clone()));
        let settings = Settings {
            genesis: network.signed().clone(),
            mailbox,
            newsroom,
            keys,
            work_bits,
            retention_days: DEFAULT_RETENTION_DAYS,
            staff: vec![founder],
            backed_up: None,
            lapses: None,
            later: Later(LaterSettings {
                listed_in: Later(directory.epoch),
                checkpoint,
                ..Default::default()
            }),
        };
        let vault = Vault(vec![Secret(io.rng.random())]);
        settings.save(&vault, io)?;
        vault.save(OWED, &Owed::default(), io)?;
        Ok(Keyholes::seal(&settings.staff, &vault.0, io.rng).save(io.disk)?)
    }

    /// Opens the desk on this disk with a member's passphrase.
    pub fn unlock(name: &str, passphrase: &str, io: &mut Io) -> Result<(Self, Login), Error> {
        Self::enter(Keyholes::load(io.disk)?.ok_or(Error::Login)?.open(name, passphrase)?, io)
    }

    /// Opens it for a member that [`Member::holding`] made.
    pub fn unlock_with(key: &MixSecret, io: &mut Io) -> Result<(Self, Login), Error> {
        Self::enter(Keyholes::load(io.disk)?.ok_or(Error::Login)?.open_with(key)?, io)
    }

    fn enter((login, keys): (Login, Vec<Secret>), io: &mut Io) -> Result<(Self, Login), Error> {
        let vault = Vault(keys);
        let settings = Settings::load(&vault, io.disk)?;
        let desk = Self::open(vault, settings, io)?;
        desk.listed(&login)?;
        Ok((desk, login))
    }

    pub(crate) fn open(vault: Vault, mut settings: Settings, io: &mut Io) -> Result<Self, Error> {
        let mut files = Files::default();
        // A disk that refuses this is read as if it had not, and the first poll reports it.
        files.tidy(io.disk).ok();
        // An earlier release's change of passphrase, if it was cut short, lists a member twice. The
        // staff file decides.
        let (staff, keyholes) =
            (settings.staff.clone(), Keyholes::load(io.disk)?.ok_or(Error::Login)?);
        let outdated = |one: &Member| {
            !keyholes.lists(one)
                && staff.iter().any(|other| other.name == one.name && keyholes.lists(other))
        };
        settings.staff.retain(|one| !outdated(one));
        let (network, mailbox) = (settings.network()?, settings.mailbox);
        let store = Store::open(&vault, io.disk, Inbox::forget)?;
        // Without it, a source may miss a receipt. That is no reason to keep anyone out.
        let (owed, lost) = match vault.load(OWED, io.disk) {
            Err(Error::Damaged(_)) => (Owed::default(), true),
            owed => (owed?, false),
        };
        let restored = io.disk.size(backup::RESTORED)?.is_some();
        if restored {
            settings.keys.set_on_trial(true);
        }
        let order = store.all().map(|thread| thread.order).max().unwrap_or(0);
        let mut desk = Self {
            inbox: settings.inbox(&network, io)?,
            canary: Canary::new(network.genesis().params, &settings.keys, mailbox),
            owed,
            order,
            order_at_unlock: order,
            cut_offs: 0,
            certain: None,
            now: Round(0),
            today: Day::of(io.now.wall.0.as_millis() as u64),
            unsaved: Unsaved { owed: lost, settings: restored, restored, ..Unsaved::default() },
            queued: HashMap::new(),
            holds_back: true,
            withdrawals_noted: None,
            untold: Vec::new(),
            files,
            swept: None,
            room: crate::room::ROOM,
            rationed: None,
            other_releases: OtherReleases::default(),
            opened: io.now.steady,
            waited: false,
            fetched: None,
            vault,
            settings,
            store,
            network,
        };
        desk.now = desk.round_at(io.now.wall.0.as_millis() as u64);
        if restored {
            // Any of them may have been held or written to since the backup was made.
            desk.grant_grace(|_| true);
        }
        desk.mend_keys(io.disk);
        // If the disk refuses this, the next unlock tries again.
        let key = Secret(io.rng.random());
        let mend = |desk: &mut Self| {
            desk.gather();
            // An earlier release could leave the store's key with a colleague whom it had refused.
            if keyholes.lists_others_than(&desk.settings.staff) {
                desk.replace_key(key);
            }
            Ok(())
        };
        desk.resume();
        desk.commit(io, mend).ok();
        crate::reserve::fill(io.disk);
        Ok(desk)
    }

    /// Replaces a bad copy of the settings or of the staff file from the other.
    pub(crate) fn mend_keys(&mut self, disk: &mut dyn Disk) {
        self.store.has_mended |= self.files.is_tidy()
            && (SETTINGS_FILES.mend::<Sealed>(disk) | KEYHOLES.mend::<Keyholes>(disk));
    }

    /// Takes up what was under way when the desk last stopped.
    fn resume(&mut self) {
        self.recall();
        self.owed.read.iter().for_each(|(thread, tip)| self.inbox.mark_read(thread, *tip));
        self.hand_over_acts();
    }

    /// The key that its links prove.
    pub fn identity(&self) -> &Identity {
        self.inbox.keys().identity()
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Turns to the replicas that the newest directory lists, if one has moved. A witness may be behind,
    /// and retired keys can claim any epoch, so later keys count for more than a later epoch.
    pub fn follow(&mut self, newest: &Roster, io: &mut Io) -> Result<(), Error> {
        let LaterSettings { listed_in: Later(epoch), signers: Later(signers), .. } =
            &self.settings.later.0;
        let known = self.network.known();
        let keys = newest.compare_keys(known.last_charter(), signers);
        let is_current = keys.then(newest.epoch.cmp(epoch)).is_ge() && !known.outlives(newest)
            || newest.outlives(&known);
        let is_undated = signers.is_empty() && newest.epoch > Epoch(0);
        let closes = newest.closure(self.settings.mailbox).map(|one| one.ends);
        if is_current && closes != self.settings.later.0.closes.0 {
            let later = &mut self.settings.later.0;
            (later.closes.0, later.listed_in.0) = (closes, newest.epoch);
            self.unsaved.settings = true;
        }
        let Some(listed) = newest.newsroom(self.settings.mailbox).filter(|_| is_current) else {
            return Ok(());
        };
        let has_moved = *listed != self.settings.newsroom;
        if has_moved {
            let old = std::mem::replace(&mut self.settings.newsroom, listed.clone());
            self.reopen_inbox(io).inspect_err(|_| self.settings.newsroom = old)?;
        }
        // The directory that gives a seat its new keys and address is signed with its old keys.
        let has_new_seats = newest.has_newer_keys(&known)
            || newest.outlives(&known)
            || newest.seats != known.seats && newest.supersedes(&known);
        if has_moved || is_undated || keys.is_gt() || has_new_seats {
            let later = &mut self.settings.later.0;
            (later.listed_in.0, later.signers.0) = (newest.epoch, newest.key_serials());
            if has_new_seats {
                later.checkpoint.0 = Some(newest.certified().clone());
                self.network = self.network.clone().with_checkpoint(newest.clone());
            }
            self.unsaved.settings = true;
        }
        Ok(())
    }

    /// As a restart would. The new inbox is handed only what the store still holds.
    pub(crate) fn reopen_inbox(&mut self, io: &mut Io) -> Result<(), Error> {
        self.inbox = self.settings.inbox(&self.network, io)?;
        if self.canary.is_flown() {
            self.inbox.keep_a_beat();
        }
        (self.rationed, self.swept) = (None, None);
        self.resume();
        Ok(())
    }

    /// Starts the canary, for a desk that will stay open.
    pub fn start_canary(&mut self, io: &mut Io) -> Result<(), Error> {
        self.canary.start(self.network.clone(), io)?;
        self.inbox.keep_a_beat();
        Ok(())
    }

    /// Whether everything at the mailbox has been fetched, and everything for it is stored there.
    pub fn is_idle(&self) -> bool {
        self.inbox.is_idle()
    }

    /// Has [`Desk::has_fetched_all`] and [`Desk::is_idle`] wait for what the mailbox has by now.
    pub fn ask(&mut self, io: &mut Io) {
        self.inbox.ask(io.now.steady);
    }

    /// Whether the mailbox answers, and every tip that it had at the last [`Desk::ask`] is here.
    pub fn has_fetched_all(&self) -> bool {
        self.inbox.has_fetched_all()
    }

    /// The network's round, once the mailbox has told it.
    pub fn round(&self) -> Option<Round> {
        self.inbox.summary().round
    }

    /// Rises whenever a thread changes.
    pub fn version(&self) -> u64 {
        self.store.version
    }

    /// The gate to everything but setting up a second factor.
    pub(crate) fn member(&self, login: &Login) -> Result<&Member, Error> {
        let member = self.listed(login)?;
        self.settings.team().check_enrolled(login).map(|()| member)
    }

    /// Whether a login still counts: its member's passphrase and second factor are those that it showed.
    pub(crate) fn signed_in(&self, login: &Login) -> Result<(), Error> {
        self.listed(login).and_then(|_| self.settings.team().check_shown(login))
    }

    /// By the passphrase alone.
    pub(crate) fn listed(&self, login: &Login) -> Result<&Member, Error> {
        self.settings
            .staff
            .iter()
            .find(|one| one.has_passphrase_of(&login.member))
            .ok_or(Error::Locked)
    }

    /// A poll, for a host that keeps its own record. `also` hears the events that have just been
    /// stored. If it returns false, they are offered again.
    pub fn poll_and(
        &mut self,
        io: &mut Io,
        also: impl FnOnce(&Self, &[Event], &mut Io) -> bool,
    ) -> Duration {
        // Only a failing disk stops this. That is reported already, and the next poll tries again.
        self.canary.roster().cloned().and_then(|newest| self.follow(&newest, io).ok());
        if self.inbox.must_reopen() {
            self.reopen_inbox(io).ok();
        }
        self.tell_mailbox();
        self.ration(io.now.steady);
        self.insist();
        let wait = self.inbox.poll(io);
        self.waited = io.now.steady - self.opened > self.network.rounds(REACHING_ROUNDS);
        let round = self.inbox.summary().round;
        self.now = round.unwrap_or(self.round_at(io.now.wall.0.as_millis() as u64));
        if let Some(round) = round {
            self.turn_to(self.day_of(round));
        }
        if self.inbox.is_idle() {
            self.note_idle();
        }
        let events = self.inbox.events().to_vec();
        let kept = self.take(&events, io).is_ok() && also(self, &events, io);
        self.inbox.show(|_| kept);
        self.fetched = self.fetched.max(self.inbox.fetched_as_of());
        wait.min(self.canary.poll(round, io))
    }

    /// A failing disk is logged as the day turns. A line at the failure would date a tip.
    fn turn_to(&mut self, today: Day) {
        if std::mem::replace(&mut self.today, today) != today && self.is_disk_failing() {
            tracing::error!("the desk's disk is full or failing, so new tips wait at the mailbox");
        }
    }

    /// Taking the same events again changes nothing.
    pub fn take(&mut self, events: &[Event], io: &mut Io) -> Result<(), Error> {
        for event in events {
            match event {
                Event::Tip(tip) => self.take_tip(tip),
                Event::ReplyStored(id) => {
                    if let Some(&source) = self.queued.get(id) {
                        self.follow_earlier_replies(source);
                    }
                    let part =
                        |source| Some(self.store.of_source(source).find(|it| it.has(*id))?.id);
                    let thread = self.queued.remove(id).and_then(part);
                    let thread = thread.and_then(|thread| self.store.get_mut(thread));
                    let replies = thread.into_iter().flat_map(|thread| &mut thread.messages);
                    replies
                        .filter(|one| one.id == *id && one.state == State::Queued)
                        // It may have been written by a wrong clock, while the mailbox was away.
                        .for_each(|one| (one.state, one.day) = (State::Stored, self.today));
                }
                Event::KeysChanged => self.note_keys(),
            }
        }
        self.note_withdrawals();
        self.pass_time(io);
        self.withdraw_other_letters();
        self.tell_mailbox();
        self.save(io)
    }

    pub(crate) fn note_keys(&mut self) {
        self.settings.take_keys_of(&self.inbox);
        self.unsaved.settings = true;
    }

    /// The mailbox has all that it was owed, and the keys that the inbox reports are published.
    fn note_idle(&mut self) {
        self.clear_owed();
        let inbox = self.inbox.summary();
        if inbox.read_only.is_none() {
            let published = std::mem::take(&mut self.settings.later.0.unpublished.0);
            self.unsaved.settings |= published != (None, None);
        }
        let lapses = inbox.card_lapses.min(inbox.keys_until).map(|round| self.day_of(round));
        self.unsaved.settings |= std::mem::replace(&mut self.settings.lapses, lapses) != lapses;
        // The desk that was backed up would have renewed the card, or called for lost tips, if it were in use.
        let notice = self.network.genesis().params.keep_rounds / 2;
        let is_overdue =
            inbox.round.is_some_and(|now| inbox.card_lapses.is_none_or(|at| at < now + notice));
        if (is_overdue || inbox.recall_waits) && self.canary.is_flown() {
            self.put_to_use();
        }
    }

    /// A desk that is older than its card takes the card's settings, but for those that someone has set since.
    fn insist(&mut self) {
        let (bits, words) = self.settings.later.0.unpublished.0.clone();
        let bits = bits.filter(|bits| *bits != self.inbox.work_bits());
        let recipients = || self.settings.later.0.unpublished_recipients.0.clone();
        let words = words.map(|hand_over| CardWords { hand_over, recipients: recipients() });
        let words = words.filter(|words| words != self.inbox.words());
        if bits.is_some() || words.is_some() {
            bits.into_iter().for_each(|bits| self.inbox.set_work_bits(bits));
            words.into_iter().for_each(|words| self.inbox.set_words(words));
            self.put_to_use();
            self.note_keys();
        }
    }

    /// Has a desk that came from a backup take the place of the one that was backed up.
    pub fn put_to_use(&mut self) {
        if self.inbox.keys().is_on_trial() {
            self.inbox.keys_mut().set_on_trial(false);
            self.note_keys();
            self.expire_forgotten_replies();
        }
    }

    /// By the network's time, so that a wrong clock here deletes nothing early.
    pub(crate) fn day_of(&self, round: Round) -> Day {
        Day::of(
            self.network.start_ms().saturating_add(round.0.saturating_mul(self.network.round_ms())),
        )
    }
}

impl Settings {
    pub(crate) fn load(vault: &Vault, disk: &mut dyn Disk) -> Result<Self, Error> {
        match SETTINGS_FILES.load(disk) {
            Ok(Some(sealed)) => vault.open(SETTINGS, &sealed),
            Err(error) if !error.is_damage() => Err(error.into()),
            _ => Err(Error::Damaged(SETTINGS.to_owned())),
        }
    }

    /// The inbox changes these by itself, so its own are the newer.
    pub(crate) fn take_keys_of(&mut self, inbox: &Inbox) {
        (self.keys, self.work_bits) = (inbox.keys().clone(), inbox.work_bits());
        self.set_words(inbox.words().clone());
    }

    pub(crate) fn give_keys_to(&self, inbox: &mut Inbox) {
        *inbox.keys_mut() = self.keys.clone();
        inbox.set_work_bits(self.work_bits);
        inbox.set_words(self.words());
    }

    pub(crate) fn team(&self) -> &Team {
        &self.later.0.team.0
    }

    pub(crate) fn words(&self) -> CardWords {
        let LaterSettings { hand_over, recipients, .. } = &self.later.0;
        CardWords { hand_over: hand_over.0.clone(), recipients: recipients.0.clone() }
    }

    pub(crate) fn set_words(&mut self, CardWords { hand_over, recipients }: CardWords) {
        (self.later.0.hand_over.0, self.later.0.recipients.0) = (hand_over, recipients);
    }

    pub(crate) fn team_mut(&mut self) -> &mut Team {
        &mut self.later.0.team.0
    }

    pub(crate) fn save(&self, vault: &Vault, io: &mut Io) -> Result<(), lanternwire_store::Error> {
        let sealed = vault.seal(SETTINGS, self, io);
        SETTINGS_FILES.save(io.disk, &sealed)
    }

    fn inbox(&self, network: &Network, io: &mut Io) -> Result<Inbox, lanternwire_store::Error> {
        let (newsroom, keys) = (self.newsroom.clone(), self.keys.clone());
        let Self { mailbox, work_bits, .. } = *self;
        let (network, words) = (network.clone(), self.words());
        Inbox::open(inbox::Config { network, mailbox, newsroom, keys, work_bits, words }, io)
    }

    pub(crate) fn network(&self) -> Result<Network, Error> {
        let (signed, checkpoint) = (self.genesis.clone(), self.later.0.checkpoint.0.clone());
        GenesisFile { signed, checkpoint }.verify().map_err(|_| Error::Damaged(SETTINGS.to_owned()))
    }
}

impl Machine for Desk {
    fn handle(&mut self, input: Input, io: &mut Io) {
        match input {
            Input::Peer { .. } => self.inbox.handle(input, io),
            _ => self.canary.handle(input, io),
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.poll_and(io, |_, _, _| true)
    }

    fn status(&self) -> serde_json::Value {
        self.inbox.status()
    }
}
