//! A second thread that writes last responses and closes their connections, in a rush.
//!
//! That is nearly half of what a phone's connection costs, and needs nothing of the machine. The
//! thread takes a bounded number, and the port does the rest itself. It starts at the first rush.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};

use lanternwire_transport::channel::Writer;
use mio::net::TcpStream;

use crate::net::write_once;

/// It writes once, so it takes only what the smallest socket buffer holds.
const MOST_BYTES: usize = 8 << 10;

type Batch = Vec<(TcpStream, Writer)>;

pub struct Closer {
    batch: Batch,
    thread: Option<mpsc::Sender<Batch>>,
    /// Connections that it has taken and not yet closed.
    open: Arc<AtomicUsize>,
    most: usize,
}

impl Closer {
    pub fn new(most: usize) -> Self {
        Self { batch: Vec::new(), thread: None, open: Arc::default(), most }
    }

    pub fn open_count(&self) -> usize {
        self.open.load(Ordering::Relaxed)
    }

    pub fn has_room(&mut self, writer: &Writer) -> bool {
        if self.thread.is_none() {
            self.thread = self.start();
        }
        self.thread.is_some() && self.open_count() < self.most && writer.len() <= MOST_BYTES
    }

    pub fn take(&mut self, stream: TcpStream, writer: Writer) {
        self.open.fetch_add(1, Ordering::Relaxed);
        self.batch.push((stream, writer));
    }

    /// Hands over a turn's connections together, so that the thread wakes once.
    pub fn flush(&mut self) {
        if let Some(thread) = self.thread.as_ref().filter(|_| !self.batch.is_empty()) {
            thread.send(std::mem::take(&mut self.batch)).expect("the thread outlives its sender");
        }
    }

    fn start(&self) -> Option<mpsc::Sender<Batch>> {
        let ((sender, batches), open) = (mpsc::channel::<Batch>(), self.open.clone());
        let work = move || {
            for (stream, mut writer) in batches.into_iter().flatten() {
                write_once(&stream, &mut writer, true).ok();
                drop(stream);
                open.fetch_sub(1, Ordering::Relaxed);
            }
        };
        std::thread::Builder::new().name("closer".into()).spawn(work).ok().map(|_| sender)
    }
}
