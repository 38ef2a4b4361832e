//! What rides in a packet and in its answer, and the end-to-end layer between a source and a desk.
//! `docs/spec/messages.md` describes the same formats for other implementations.
//!
//! | Between | One end | The other |
//! | --- | --- | --- |
//! | Phone and mailbox | [`Payload`] | [`Answer`] |
//! | Phone and desk | [`Conversation`], [`SealedTip`], [`Cell`] | [`envelope::Envelope`], [`Tip`], [`ThreadKey`], [`Parcel`] |
//! | Phone and witness | [`Filing`] | [`Docket`] |

mod cell;
mod complaint;
mod conversation;
pub mod envelope;
mod era;
mod order;
mod parcel;
mod payload;
mod pieces;
mod rank;
mod tag;
mod thread;
mod tip;

pub use cell::Cell;
pub use complaint::{Docket, Filing, Progress};
pub use conversation::{Conversation, Polled};
pub use era::Era;
pub use order::{Answered, Earlier, Order};
pub use parcel::{Letter, Niche, Parcel, Reply};
pub use payload::{Answer, Fragment, MessageId, Payload, Poll, unpad};
pub use pieces::{Assembly, MAX_WHOLE, Piece};
pub use tag::{PERIOD, Tag, TagRatchet, period, tag_round};
pub use thread::{DEFAULT_WORK_BITS, MAX_WORK_BITS, ThreadId, ThreadKey};
pub use tip::{
    BadText, Heading, MAX_TEXT, SealedTip, Seen, TAKE_OVER, Tip, check_text, take_overs,
};
