//! A phone's complaints on its disk, so that they outlive the app.
//!
//! The file is outside the vault: if only a phone with an open vault took up its complaints again,
//! a witness could tell sources from readers. It holds only what witnesses may be shown, so no
//! payload, no secret of the mailbox's layer, and nothing that tells a tip from cover.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Disk;
use lanternwire_protocol::{Certified, Network, Round};
use lanternwire_store::{Error, snapshot};

use super::{Case, Complaints};

const FILE: &str = "complaints";
const VERSION: u16 = 1;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Stored {
    queue: Vec<(Certified, Case<()>)>,
    out: bool,
    resting: Vec<(Round, (Certified, Case<()>))>,
}

impl Complaints {
    pub fn save(&self, disk: &mut dyn Disk) -> Result<(), Error> {
        let store = |case: &Case| (case.roster.certified().clone(), case.clone().under(()));
        let stored = Stored {
            queue: self.queue.iter().map(store).collect(),
            out: self.out,
            resting: self.resting.iter().map(|(by, case)| (*by, store(case))).collect(),
        };
        snapshot::save(disk, FILE, VERSION, &stored)
    }

    pub fn open(network: &Network, disk: &mut dyn Disk) -> Result<Self, Error> {
        let Stored { queue, out, resting } =
            snapshot::load(disk, FILE, VERSION)?.unwrap_or_default();
        let read = |(certified, case): (Certified, Case<()>)| {
            Some(case.under(certified.verify(network).ok()?))
        };
        let mut held = Self {
            queue: queue.into_iter().filter_map(read).collect(),
            out: false,
            resting: resting.into_iter().filter_map(|(by, one)| Some((by, read(one)?))).collect(),
        };
        // A piece that was on its way may have arrived, and no witness gets one twice.
        let unsure = |case: &&mut Case| out && !case.filing.is_filed(&case.roster.params);
        if let Some(case) = held.queue.front_mut().filter(unsure) {
            case.next_witness();
        }
        Ok(held)
    }
}

impl<R> Case<R> {
    fn under<T>(self, roster: T) -> Case<T> {
        let Self { complaint, earlier, filing, witnesses, patience, closings, .. } = self;
        Case { roster, complaint, earlier, filing, witnesses, patience, closings }
    }
}
