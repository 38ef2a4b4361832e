//! What rides in a packet and in its answer, and the end-to-end layer between a source and a desk.
//! `docs/spec/messages.md` describes the same formats for other implementations.
//!
//! | Between | One end | The other |
//! | --- | --- | --- |
//! | Phone and mailbox | [`Payload`] | [`Answer`] |
//! | Phone and desk | [`Conversation`], [`SealedTip`], [`Cell`] | [`envelope::Envelope`], [`Tip`], [`ThreadKey`], [`Letter`], [`Table`] |
//! | Phone and witness | [`Filing`] | [`Docket`] |

mod annex;
mod body;
mod cell;
mod complaint;
mod conversation;
mod dates;
pub mod envelope;
mod era;
mod letter;
mod order;
mod packing;
mod payload;
mod pieces;
mod rank;
mod reader;
mod table;
mod tag;
mod thread;
mod tip;

pub use annex::Annex;
pub use body::Body;
pub use cell::Cell;
pub use complaint::{Docket, Filing, Progress};
pub use conversation::Conversation;
pub use dates::Periods;
pub use era::Era;
pub use letter::{Filed, Letter, LetterName, Reply, Slip};
pub use order::{Answered, Earlier, Order};
pub use packing::dense_text;
pub use payload::{Answer, Fragment, MessageId, Payload, unpad};
pub use pieces::{Assembly, MAX_WHOLE, Piece};
pub use reader::{Learnt, Read, Reader, Want};
pub use table::{Lookup, Salt, Table};
pub use tag::{Date, ReplyKey, Side, Tag, period_rounds};
pub use thread::{DEFAULT_WORK_BITS, MAX_WORK_BITS, ThreadId, ThreadKey};
pub use tip::{
    BadText, Heading, MAX_TEXT, SealedTip, Seen, TAKE_OVER, Tip, check_text, take_overs,
};
