//! What the desk, the source's page and the status page share.
//!
//! A page loads nothing from outside, runs no inline script, and treats what people wrote as
//! text. A private page listens on loopback only, answers only under a secret that is drawn at each
//! launch, and refuses requests that another site's page could have caused.

pub mod inert;
mod language;
mod page;
#[cfg(unix)]
mod private;
#[cfg(unix)]
mod proxied;
#[cfg(unix)]
mod server;
mod session;

pub use language::{Language, Piece};
pub use page::{asset, base_assets, locked_page, page, signed_in_page, text, unrecorded};
#[cfg(unix)]
pub use private::Private;
#[cfg(unix)]
pub use proxied::{Origin, Proxied};
#[cfg(unix)]
pub use server::{Error, Server, harden};
pub use session::Sessions;
