//! A host's connection to the hub. Frames are sent again until the hub has answered for them.

use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use lanternwire_protocol::{Address, codec};
use lanternwire_trial::Phase;

use crate::hub::{Acknowledgement, Upload};
use crate::now_ms;
use crate::setup::{Roundup, Setup};
use crate::tape::{Frame, read_frame, write_frame};

const TIMEOUT: Duration = Duration::from_secs(10);

/// How long the hub may be out of reach before a host gives up, and how long once the run was
/// closing, when the likely cause is that it is over.
const PATIENCE_MS: u64 = 300_000;
const CLOSING_PATIENCE_MS: u64 = 30_000;

pub struct Uplink {
    hub: Address,
    stream: Option<TcpStream>,
    upload: Upload,
    last: Option<Roundup>,
}

impl Uplink {
    pub fn new(setup: &Setup, host: usize) -> Self {
        let upload = Upload { setup: setup.digest(), host, began_ms: now_ms(), frames: Vec::new() };
        Self { hub: setup.layout.hub(), stream: None, upload, last: None }
    }

    pub fn exchange(&mut self, frames: Vec<Frame>) -> Result<Roundup> {
        self.upload.frames = frames;
        let is_closing = self.last.is_some_and(|last| last.phase == Phase::Closing);
        let deadline_ms = now_ms() + if is_closing { CLOSING_PATIENCE_MS } else { PATIENCE_MS };
        let receipt = loop {
            match self.try_once() {
                Ok(receipt) => break receipt,
                Err(_) if now_ms() < deadline_ms => std::thread::sleep(Duration::from_millis(200)),
                Err(error) => {
                    return Err(error.context(format!("can't reach host 0 at {}", self.hub)));
                }
            }
        };
        let advice = "host 0 runs something else; give every host the same scenario and options";
        let roundup = receipt.context(advice)?;
        if self.last.replace(roundup).is_some_and(|last| last.start_ms != roundup.start_ms) {
            bail!("host 0 has begun another run; start this host again");
        }
        Ok(roundup)
    }

    fn try_once(&mut self) -> Result<Acknowledgement> {
        let stream = match self.stream.take() {
            Some(stream) => stream,
            None => lanternwire_node::connect(&self.hub, TIMEOUT)?,
        };
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        stream.set_write_timeout(Some(TIMEOUT))?;
        write_frame(&stream, &self.upload)?;
        let receipt = codec::decode(&read_frame(&stream)?)?;
        self.stream = Some(stream);
        Ok(receipt)
    }
}
