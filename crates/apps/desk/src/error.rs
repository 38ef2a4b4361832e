//! What can go wrong at a desk. No message holds a tip's text.

use std::path::PathBuf;

use lanternwire_message::{BadText, MAX_WORK_BITS};

use crate::staff::{MAX_NAME, MAX_STAFF, MIN_PASSPHRASE};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{} holds no desk; name its folder with --home, or make one with `lanternwire desk init`", .0.display())]
    NoDesk(PathBuf),
    #[error("{} already holds a desk; choose an empty folder", .0.display())]
    Exists(PathBuf),
    #[error("that name and passphrase don't open this desk; check both and try again")]
    Login,
    #[error("this desk has several staff; say who you are with --name")]
    WhoAreYou,
    #[error("the desk is locked; sign in again")]
    Locked,
    #[error("only an administrator of this desk can do that")]
    NotAdmin,
    #[error(
        "a passphrase needs at least {MIN_PASSPHRASE} characters; five random words make a good one"
    )]
    WeakPassphrase,
    #[error("a name is 1 to {MAX_NAME} letters, digits, spaces, dots or hyphens")]
    BadName,
    #[error("someone at this desk already has that name; choose another")]
    NameTaken,
    #[error("a desk has at most {MAX_STAFF} staff; remove one first")]
    TooManyStaff,
    #[error("nobody at this desk has that name")]
    NoMember,
    #[error("that would leave the desk with no administrator; add another first")]
    LastAdmin,
    #[error("no thread has that name or id; it may have been deleted")]
    NoThread,
    #[error("several threads match; give more of the id")]
    Ambiguous,
    #[error("notes can take {0} bytes at most; shorten them")]
    LongNotes(usize),
    #[error("a search can have {0} characters at most; use fewer words")]
    LongSearch(usize),
    #[error("keep threads for 1 to 3,650 days, and ask for 0 to {MAX_WORK_BITS} bits of work")]
    BadSetting,
    #[error("{0} is damaged or belongs to another desk; restore a backup into a new folder")]
    Damaged(String),
    #[error("this is not a desk's backup, or it is damaged or cut short; try another copy")]
    BadBackup,
    #[error("{0}; the change is held in memory and will be saved when the disk works again")]
    Unsaved(lanternwire_store::Error),
    #[error(transparent)]
    Text(#[from] BadText),
    #[error(transparent)]
    Store(#[from] lanternwire_store::Error),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Node(#[from] lanternwire_node::Error),
    #[error(transparent)]
    Newsroom(#[from] lanternwire_inbox::NoNewsroom),
}
