//! Whole networks in the simulator, checked against the promises.

mod charges;
mod checker;
mod clocks;
mod closing;
mod crash_points;
mod escapes;
mod failing_disks;
mod figures;
mod limits;
mod lost_disks;
mod mail;
mod obstruction;
mod outages;
mod overload;
mod repairs;
mod restored_seats;
mod rests;
mod returning;
mod room;
mod rough_hosts;
mod samples;
mod seats;
mod seeds;
mod sizing;
mod threads;
mod tip_slots;
