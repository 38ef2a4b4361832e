//! Which release this is. Each has its own wire and stored format, so that whoever meets another's
//! can tell which of the two must upgrade.

/// The `N` of version `0.N.x`. It is taken from there, so that no release can forget to raise it.
pub const RELEASE: u8 = {
    assert!(matches!(env!("CARGO_PKG_VERSION_MAJOR").as_bytes(), b"0"), "go on counting from here");
    match u8::from_str_radix(env!("CARGO_PKG_VERSION_MINOR"), 10) {
        Ok(minor) => minor,
        Err(_) => panic!("a release's number is one byte"),
    }
};

/// The other end of a connection is of another release.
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
        (theirs != RELEASE).then_some(if theirs < RELEASE { Self::Older } else { Self::Newer })
    }
}
