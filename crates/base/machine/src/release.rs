//! Which release this is, and which framing its connections have.

/// The `N` of version `0.N.x`. It is taken from there, so that no release can forget to raise it.
pub const RELEASE: u8 = {
    assert!(matches!(env!("CARGO_PKG_VERSION_MAJOR").as_bytes(), b"0"), "go on counting from here");
    match u8::from_str_radix(env!("CARGO_PKG_VERSION_MINOR"), 10) {
        Ok(minor) => minor,
        Err(_) => panic!("a release's number is one byte"),
    }
};

/// The release that last changed how connections are opened and framed. Only ends with the same one
/// talk, so raising it stops the network. Other changes wait for a version that a charter switches on.
pub const FRAMING: u8 = 7;

/// The other end of a connection has another framing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error(
        "it runs an older Lanternwire than this one, 0.{RELEASE}, so its operator must upgrade"
    )]
    Older,
    #[error("it runs a newer Lanternwire than this one, 0.{RELEASE}, so upgrade this program")]
    Newer,
}

impl Mismatch {
    pub fn with(theirs: u8) -> Option<Self> {
        (theirs != FRAMING).then_some(if theirs < FRAMING { Self::Older } else { Self::Newer })
    }
}
