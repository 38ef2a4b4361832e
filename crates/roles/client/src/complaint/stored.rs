//! A phone's complaints on its disk, so that they outlive the app.
//!
//! The file is outside the vault: if only a phone with an open vault took up its complaints again,
//! a witness could tell sources from readers. It holds only what witnesses may be shown, so no
//! payload, no secret of the mailbox's layer, and nothing that tells a tip from cover.
//! Its length never changes, so that neither its size nor the time to write it shows damage.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Disk;
use lanternwire_protocol::packet::{answer_len, packet_len};
use lanternwire_protocol::{HOPS, MAX_MAILBOXES, Params, Round, Vouchers, codec};
use lanternwire_store::{Error, snapshot};

use super::{Case, Complaints, MAX_FINDING, MAX_HELD, Tally};

const FILE: &str = "complaints";
const VERSION: u16 = 1;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Stored {
    queue: VecDeque<Case>,
    out: bool,
    resting: Vec<(Round, Case)>,
    /// A [`Tail`], and then zeros.
    padding: Vec<u8>,
}

/// Files from earlier versions have zeros for whatever they lack.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Tail {
    borrowed: u8,
    /// One for each case, the resting ones last.
    tallies: Vec<Tally>,
    vouchers: Vec<Option<Vouchers>>,
}

/// Room for the most cases, each with a complaint about every hop and its vouchers, a copy of one
/// to send, and most of a finding.
fn room(params: &Params) -> usize {
    let complaint = packet_len(params, 0) + answer_len(params, 0) + 256;
    let vouchers = 1024 + 2 * MAX_MAILBOXES;
    MAX_HELD * ((HOPS + 1) * complaint + 2 * vouchers + MAX_FINDING + 1024)
}

impl Complaints {
    pub fn save(&self, params: &Params, disk: &mut dyn Disk) -> Result<(), Error> {
        let (queue, resting) = (self.queue.clone(), self.resting.clone());
        let cases = queue.iter().chain(resting.iter().map(|(_, case)| case));
        let (tallies, vouchers) =
            cases.map(|case| (case.tally.clone(), case.vouchers.clone())).unzip();
        let padding = codec::bare(&Tail { borrowed: self.borrowed, tallies, vouchers });
        let mut stored = Stored { queue, out: !self.out.is_empty(), resting, padding };
        let zeros = room(params).saturating_sub(codec::bare(&stored).len());
        stored.padding.resize(stored.padding.len() + zeros, 0);
        snapshot::save(disk, FILE, VERSION, &stored)
    }

    pub fn open(disk: &mut dyn Disk) -> Result<Self, Error> {
        let Stored { mut queue, out, mut resting, padding } =
            snapshot::salvage(disk, FILE, VERSION)?.unwrap_or_default();
        let Tail { borrowed, tallies, vouchers } =
            Tail::deserialize(&mut &padding[..]).unwrap_or_default();
        let cases = queue.iter_mut().chain(resting.iter_mut().map(|(_, case)| case));
        for (case, kept) in cases.zip(tallies.into_iter().zip(vouchers)) {
            (case.tally, case.vouchers) = kept;
        }
        // A piece that was on its way counts as lost. The same one again at once would show a restart.
        let unsure = |case: &&mut Case| out && !case.filing.is_filed(&case.setting.params);
        if let Some(case) = queue.front_mut().filter(unsure) {
            case.put_off_witness();
        }
        Ok(Self { queue, out: Vec::new(), resting, borrowed })
    }
}
