//! Why a call failed, in words for the source. None quotes a text or a phrase.

use lanternwire_client::Refused;

#[derive(Debug, thiserror::Error)]
#[cfg_attr(feature = "bindings", derive(uniffi::Error), uniffi(flat_error))]
pub enum SourceError {
    /// Also the error for a vault that was never used, since the two can't be told apart.
    #[error("that passphrase opens nothing on this phone; check it and try again")]
    WrongPassphrase,
    #[error("a vault needs a passphrase that Lanternwire generated; ask for a new one")]
    WeakPassphrase,
    #[error("that is not a restore phrase for this network; check its 15 words and their order")]
    BadRestorePhrase,
    #[error("the vault is locked; unlock it first")]
    Locked,
    #[error(
        "the vault has no room for that; empty a draft, clear a conversation's old messages, or delete one"
    )]
    Full,
    #[error(transparent)]
    Refused(#[from] Refused),
    #[error("{0}")]
    NoTrace(&'static str),
    #[error("this is not a valid genesis ({0}); get a fresh copy from the coalition")]
    Genesis(String),
    #[error("{0}")]
    System(String),
    #[error("this phone has {0} drafts, which is the limit; send or empty one first")]
    TooManyDrafts(usize),
    #[error(
        "the vault's file is damaged, and has been left as it is; put back a copy of it if you \
         have one, or else get a new passphrase and use your restore phrases"
    )]
    Damaged,
    #[error("the phone is NOT wiped: {0}")]
    NotWiped(std::io::Error),
    #[error("{0}. Nothing is sent until that is put right")]
    Proxy(String),
    #[error("that is not on the disk, and is undone if the program stops: {0}")]
    NotKept(String),
    #[error(
        "the message is on its way, but is not on the disk, so keep the program running until it \
         is stored, and don't send it again: {0}"
    )]
    SentNotKept(String),
    #[error(
        "this vault was made under another genesis, whose newsrooms are not these; put that genesis \
         back, or make a new phone for this one"
    )]
    OtherNetwork,
    #[error(transparent)]
    BadPicture(#[from] lanternwire_picture::BadPicture),
    #[error(
        "that passphrase opens nothing here, but part of this phone's disk can't be read; check \
         the passphrase, and try again after restarting the device"
    )]
    Unreadable,
    #[error("the newsroom doesn't list that reporter or team, so nothing was sent; choose again")]
    UnknownRecipient,
}

impl SourceError {
    pub(crate) const UNCONNECTED: Self =
        Self::NoTrace("the phone is not connected; try again when it is");

    pub(crate) fn system(cause: impl std::fmt::Display) -> Self {
        Self::System(cause.to_string())
    }
}
