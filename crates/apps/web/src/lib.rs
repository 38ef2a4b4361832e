//! What the desk, the source's page and the status page share.
//!
//! A page loads nothing from outside, runs no inline script, and treats what people wrote as
//! text. A private page listens on loopback only, and refuses requests that another site's page
//! could have caused.

pub mod inert;
mod page;
mod server;
mod session;

pub use page::{asset, page, text};
pub use server::{Error, Server, harden};
pub use session::Sessions;
