//! Files on real and modelled disks.

mod folder;
mod model;
mod releases;
mod salvage;
