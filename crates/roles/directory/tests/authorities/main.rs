//! Nine authorities and their witnesses' liaisons in a seeded world. The relays are stand-ins that
//! only offer to serve, and sign what a test asks of them.

mod agreement;
mod audit;
mod budgets;
mod changes;
mod charges;
mod charters;
mod disks;
mod exported;
mod gateways;
mod left_behind;
mod obstruction;
mod placement;
mod proposals;
mod providers;
mod recovery;
mod released;
mod repairs;
mod restarts;
mod rests;
mod rig;
mod sanctions;
mod seats;
mod sequences;
mod tip_line;
mod unplaced;
mod vetting;
mod waiting;
mod width;
mod withdrawals;
