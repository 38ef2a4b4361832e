//! The public's view: a witness's status page, and exhibits in plain words.

mod account;
mod day;
mod page;
mod roll;
mod server;
mod suspicion;
mod view;

pub use account::{Account, BadExhibit};
pub use server::serve;
