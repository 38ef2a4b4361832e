//! The one driver that runs any [`Machine`](lanternwire_machine::Machine) on real sockets, clocks
//! and disks. `docs/spec/wire.md` describes what it puts on the wire.
//!
//! A node is one thread. Each turn serves server links first, then a bounded amount of public
//! work, then the machine's timers. Other threads reach the machine through a [`Handle`]. HTTPS
//! has threads of its own, for the public port and for calls, and so have a machine's jobs.

mod ask;
mod calls;
mod clock;
mod counted;
#[cfg(feature = "metrics")]
mod dashboard;
mod environment;
#[cfg(feature = "metrics")]
mod exporter;
pub mod files;
mod frame;
#[cfg(feature = "coalition")]
mod front;
mod handle;
mod hindrance;
mod home;
mod links;
#[cfg(feature = "coalition")]
mod local;
pub mod logs;
mod memory;
mod meter;
#[cfg(feature = "metrics")]
mod metrics;
mod names;
mod net;
mod node;
mod options;
mod ports;
mod proxy;
mod public;
mod reach;
mod segments;
mod strain;
mod thread;
mod workers;

pub use ask::{ask, ask_meeting, ask_unpinned, connect};
#[cfg(feature = "metrics")]
pub use exporter::export_metrics;
#[cfg(feature = "coalition")]
pub use front::plain_front;
pub use handle::{Handle, Listening, Running, Stopped, ignore_hangups, on_stop_signal};
pub use home::{Home, Role, Settings};
pub use lanternwire_transport::Limits;
#[cfg(feature = "coalition")]
pub use local::{LocalCoalition, LocalError};
pub use meter::{MonthlyCap, Traffic};
pub use names::{has_route, resolve};
pub use net::{listen, listen_address, raise_descriptor_limit};
pub use node::Node;
pub use options::{Options, Origins};
pub use ports::free_ports;
pub use proxy::{BadProxy, BadVariable, Proxy};
#[cfg(feature = "server")]
pub use public::check_certificate;
pub use public::{Certificate, Https};
pub use reach::{Failure, OtherReleases, Reach, Regained};
pub use strain::Strain;

use std::net::SocketAddr;

/// Why a node could not start or go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "can't listen on {address}: {cause}; stop the program that has that port, or choose \
         another"
    )]
    Listen { address: SocketAddr, cause: std::io::Error },
    #[cfg(feature = "metrics")]
    #[error("can't serve metrics: {0}")]
    Metrics(#[from] lanternwire_web::Error),
    #[error("the operating system refused the node something that it needs: {0}")]
    System(#[from] std::io::Error),
    /// The machine could not be built.
    #[error(transparent)]
    Open(Box<dyn std::error::Error + Send + Sync>),
}
