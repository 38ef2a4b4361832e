//! The first pass over a pool's pages. It is nearly all of a desk's computing, so each page is a job.

use std::collections::VecDeque;

use lanternwire_machine::{Io, Task, Worker};
use lanternwire_message::envelope::{Envelope, Piece};
use lanternwire_post::download::WINDOW;
use lanternwire_post::pool::cells_in;

use crate::Config;

#[derive(Default)]
pub(crate) struct Opening {
    pages: VecDeque<Task<Opened>>,
    /// How many of the first are of a download that was given up. Their jobs still take room.
    unwanted: usize,
}

/// What one page held.
pub(crate) struct Opened {
    /// Those that are no blanks, each with the work that its key's card asked for.
    pub(crate) envelopes: Vec<(Envelope, u8)>,
    pub(crate) pieces: Vec<Piece>,
}

impl Opening {
    pub(crate) fn push(&mut self, page: Vec<u8>, config: &Config, io: &mut Io) {
        let (keys, network, mailbox) = (config.keys.clone(), config.network.id(), config.mailbox);
        self.pages.push_back(io.spawn(Worker::Pool, page.len(), move |_| {
            let newsroom = (&network, mailbox);
            let mut pieces = keys.open_cells(newsroom, cells_in(&page).collect());
            let openers = pieces.extract_if(.., |piece| piece.is_opener);
            let opened = openers.filter_map(|opener| keys.open_envelope(newsroom, &opener));
            Opened { envelopes: opened.filter(|(it, _)| !it.is_blank()).collect(), pieces }
        }));
    }

    pub(crate) fn pop(&mut self) -> Option<Opened> {
        loop {
            let opened = self.pages.front()?.take()?;
            self.pages.pop_front();
            let Some(fewer) = self.unwanted.checked_sub(1) else { return Some(opened) };
            self.unwanted = fewer;
        }
    }

    pub(crate) fn abandon(&mut self) {
        self.unwanted = self.pages.len();
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// Whether more pages may be asked for.
    pub(crate) fn has_room(&self) -> bool {
        self.pages.len() <= WINDOW as usize
    }

    /// Only pages that nobody asked for can make it so.
    pub(crate) fn is_overrun(&self) -> bool {
        self.pages.len() >= 2 * WINDOW as usize
    }
}
