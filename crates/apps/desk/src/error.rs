//! What can go wrong at a desk. No message holds a tip's text.

use std::path::PathBuf;

use lanternwire_message::{BadText, MAX_WORK_BITS, ThreadId};
use lanternwire_protocol::CardWords;
use lanternwire_web::inert;

use crate::details::{MAX_LABEL, MAX_LABELS, MAX_TITLE};
use crate::draft::MAX_DRAFT;
use crate::recipients::MAX_ABOUT;
use crate::staff::{MAX_NAME, MAX_STAFF, MIN_PASSPHRASE};
use crate::words::MAX_SEARCH;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{} holds no desk; name its folder with --home, or make one with `lanternwire desk init`", .0.display())]
    NoDesk(PathBuf),
    #[error("{} already holds a desk, or part of one; choose an empty folder", .0.display())]
    Exists(PathBuf),
    #[error("that name and passphrase don't open this desk; check both and try again")]
    Login,
    #[error(
        "that name, passphrase and code don't open this desk. A code works once, so wait for your \
         app's next one. If you have no second factor yet, ask an administrator for a set-up code"
    )]
    RemoteLogin,
    #[error("too many sign-ins have failed; try again in {0} min")]
    TooManySignIns(u64),
    #[error("{0} has a second factor already; reset that first if they have lost it")]
    HasFactor(String),
    #[error("this desk has several staff; say who you are with --name")]
    WhoAreYou,
    #[error("the desk is locked; sign in again")]
    Locked,
    #[error("you have a second factor; give the code from your authenticator app too")]
    NoCode,
    #[error(
        "that code is wrong; try the app's next one. If it fails too, check this machine's clock"
    )]
    WrongCode,
    #[error("that code has been used; wait for the app's next one")]
    UsedCode,
    #[error("too many codes were wrong; try again in {0} min, or give a recovery code")]
    TooManyCodes(u64),
    #[error(
        "this desk requires a second factor; set yours up with `lanternwire desk second-factor begin`"
    )]
    MustEnrol,
    #[error(
        "the desk takes no code while it can't count them: {0}, or copy its folder to another disk"
    )]
    Uncounted(lanternwire_store::Error),
    #[error("a ticket won't do for that; give a code from your app with --code")]
    Ticket,
    #[error("no second factor is being set up for you; begin again")]
    NotOffered,
    #[error("you may not export threads; ask an administrator of this desk")]
    MayNotExport,
    #[error(
        "you may not delete or erase threads, or lift a hold; ask an administrator of this desk"
    )]
    MayNotErase,
    #[error("the desk could not store an address to keep; make room, and restart `desk serve`")]
    NoBookmark,
    #[error("an administrator may always export and erase")]
    AdminsRights,
    #[error("only an administrator of this desk can do that")]
    NotAdmin,
    #[error("another desk has taken this one's place; run `lanternwire desk take-over` first")]
    Displaced,
    #[error(
        "another desk has begun a later generation, so this needs the newsroom's root key; run \
         `lanternwire desk take-over --key FILE`"
    )]
    NeedsRoot,
    #[error(
        "nothing was done, since this needs the newsroom's recovery key; put recovery.key \
         beside the root key, or name it with --recovery-key. If it is lost, name a new file there: \
         phones then send their unread tips again"
    )]
    NeedsRecoveryKey,
    #[error(
        "nothing was done, since the recovery.key beside the root key is not the last desk's recovery \
         key; put that one there, or name it with --recovery-key. If it is lost, name a new file there: \
         phones then send their unread tips again"
    )]
    WrongRecoveryKey,
    #[error(
        "nothing was done, since this desk lacks the key to the tips that wait; run `lanternwire desk \
         take-over --key root.key`, with recovery.key beside that file. If those keys are lost, use \
         --without-keys: the tips that wait then stay shut for good"
    )]
    NeedsOfflineKeys,
    #[error(
        "nothing was done, since two replicas of the mailbox must first say whether this desk opens \
         the tips that wait; run this again when they answer, or add `--key root.key`"
    )]
    TakeOverUnheard,
    #[error(transparent)]
    Succession(#[from] lanternwire_inbox::NoSuccession),
    #[error(
        "the coalition has replaced the newsroom's root key, so this desk can send nothing more; \
         use the desk that has the new key"
    )]
    Succeeded,
    #[error(
        "the newsroom has closed and its mailbox has ended, so this desk can send nothing more"
    )]
    Closed,
    #[error(
        "a passphrase needs at least {MIN_PASSPHRASE} characters; five random words make a good one"
    )]
    WeakPassphrase,
    #[error("that passphrase is too easy to guess; five random words make a good one")]
    GuessablePassphrase,
    #[error("the two new passphrases differ; type them again")]
    Mistyped,
    #[error("that is not your passphrase, so nothing was done; try again")]
    WrongPassphrase,
    #[error(
        "a name needs a letter or a digit, and can have {MAX_NAME} characters at most, with no \
         control characters"
    )]
    BadName,
    #[error("someone at this desk already has that name; choose another")]
    NameTaken,
    #[error("a desk has at most {MAX_STAFF} staff; remove one first")]
    TooManyStaff,
    #[error("nobody at this desk has that name: {}", inert::line(.0, MAX_NAME))]
    NoMember(String),
    #[error("that thread is restricted, and {0} can't see it; let them see it first")]
    NotInAudience(String),
    #[error(
        "a thread's name needs a letter or a digit, and can have {MAX_TITLE} characters at most, \
         with no control characters"
    )]
    BadTitle,
    #[error(
        "“{}” can't be a label: one needs a letter or a digit, and can have {MAX_LABEL} characters \
         at most, with no comma or control character", inert::line(.0, 2 * MAX_LABEL)
    )]
    BadLabel(String),
    #[error("a thread can have {MAX_LABELS} labels at most; take one off first")]
    ManyLabels,
    #[error("that would leave the desk with no administrator; add another first")]
    LastAdmin,
    #[error("no thread has that name or id; it may have been deleted")]
    NoThread,
    #[error("that thread has been deleted; undelete it first")]
    Deleted,
    #[error("that page was out of date, so nothing was done; try again")]
    Stale,
    #[error("{0} has answered this thread, so yours was not sent; read theirs, then send again")]
    Answered(String),
    #[error("no thread was selected")]
    NoneChosen,
    #[error(
        "that group has more threads than when it was selected, so nothing was done; select it again"
    )]
    GroupGrew,
    #[error("a colleague has changed those words meanwhile, so yours are not published yet")]
    HandOverChanged,
    #[error("the notes changed while you were writing, so yours are not saved yet")]
    NotesChanged,
    #[error(
        "that would drop a colleague's notes; `read` shows them. Keep them in your text, or add \
         --replace"
    )]
    ColleaguesNotes,
    #[error(
        "a draft can take {MAX_DRAFT} bytes at most, in a few tabs at once; shorten it, or open \
         the thread again"
    )]
    LongDraft,
    #[error("that thread has several messages or has been worked on, so it is in no group")]
    NoCopy,
    #[error("several threads match; give more of the id")]
    Ambiguous,
    #[error(
        "that can mean the deleted thread {deleted}, or its source's newer one, {newer}, so nothing \
         was erased. Give the first id to erase the deleted one. To erase the newer one, `delete` \
         it first"
    )]
    PassedOn { deleted: ThreadId, newer: ThreadId },
    #[error("notes can take {0} bytes at most; shorten them")]
    LongNotes(usize),
    #[error("a search can have {MAX_SEARCH} characters at most; use fewer words")]
    LongSearch,
    #[error("keep threads for 1 to 3,650 days, and ask for 0 to {MAX_WORK_BITS} bits of work")]
    BadSetting,
    #[error(
        "the desk's file `{0}` is damaged, missing or another desk's; keep this folder as it is, \
         and put a backup in a new one with `lanternwire desk restore FILE --home NEW`"
    )]
    Damaged(String),
    #[error("{} is damaged, or is not the genesis of this desk's network; put a fresh export there, or remove it", .0.display())]
    BadGenesis(PathBuf),
    #[error("this is not a desk's backup, or it is damaged or cut short; try another copy")]
    BadBackup,
    #[error("nothing was saved or sent, because {0}, then try again")]
    Unsaved(lanternwire_store::Error),
    #[error("that stands for now, but a restart may undo it, so look before you do it again: {0}")]
    InDoubt(lanternwire_store::Error),
    #[error(
        "that picture is not shown, because {}; ask the source to send it again",
        crate::evidence::REFUSED
    )]
    BadPicture,
    #[error("those threads have {0} pictures, and an export takes {most}; export fewer at a time", most = crate::export::MAX_PICTURES)]
    ManyPictures(usize),
    #[error(
        "with those words the card would have {0} bytes, and the limit is {most} for the words on \
         larger files and the list of reporters together; shorten either", most = CardWords::MAX_BYTES
    )]
    LongWords(usize),
    #[error(
        "the card lists {} reporters or teams at most; remove one first",
        CardWords::MAX_RECIPIENTS
    )]
    ManyRecipients,
    #[error("the card lists no reporter or team called {}", inert::line(.0, MAX_NAME))]
    NoRecipient(String),
    #[error(
        "the line about a reporter or team can have {MAX_ABOUT} characters at most, with no control characters"
    )]
    BadAbout,
    #[error("name at least one member of staff who is to see those tips")]
    NoStaff,
    #[error(transparent)]
    Text(#[from] BadText),
    #[error(transparent)]
    Store(lanternwire_store::Error),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Node(#[from] lanternwire_node::Error),
    #[error(transparent)]
    Backups(#[from] lanternwire_inbox::TooManyBackups),
    #[error(transparent)]
    Newsroom(#[from] lanternwire_inbox::NoNewsroom),
}

/// A server's store can be thrown away and fetched again. A desk's holds its only keys.
impl From<lanternwire_store::Error> for Error {
    fn from(error: lanternwire_store::Error) -> Self {
        match error {
            lanternwire_store::Error::Damaged { file, .. } => Self::Damaged(file),
            other => Self::Store(other),
        }
    }
}
