//! A TCP stream that counts its bytes, for the threads that speak HTTP.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::Traffic;

/// What those threads have counted since the node last took it.
#[derive(Default)]
pub struct Counts {
    pub sent: AtomicU64,
    pub received: AtomicU64,
    pub malformed: AtomicU64,
}

impl Counts {
    pub fn move_to(&self, traffic: &mut Traffic) {
        traffic.public_bytes_sent += self.sent.swap(0, Relaxed);
        traffic.public_bytes_received += self.received.swap(0, Relaxed);
        traffic.bad_frames += self.malformed.swap(0, Relaxed);
    }
}

pub struct Counted {
    stream: TcpStream,
    counts: Arc<Counts>,
    /// A second count, for this stream's owner.
    pub own: Option<Arc<Counts>>,
    /// Whether a shutdown sends nothing, and waits for the other end's.
    pub closes_last: bool,
}

impl Counted {
    pub fn new(stream: TcpStream, counts: Arc<Counts>) -> Self {
        Self { stream, counts, own: None, closes_last: false }
    }

    /// Whether the other end has closed it, and left nothing to read.
    #[cfg(feature = "server")]
    pub fn has_ended(&self) -> bool {
        match socket2::SockRef::from(&self.stream).peek(&mut [std::mem::MaybeUninit::uninit()]) {
            Ok(len) => len == 0,
            Err(error) => !crate::net::would_block(&error),
        }
    }

    fn all_counts(&self) -> impl Iterator<Item = &Arc<Counts>> {
        self.own.iter().chain([&self.counts])
    }
}

impl AsyncRead for Counted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let len = (buffer.filled().len() - before) as u64;
        self.all_counts().for_each(|counts| _ = counts.received.fetch_add(len, Relaxed));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Counted {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let len = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        self.all_counts().for_each(|counts| _ = counts.sent.fetch_add(len as u64, Relaxed));
        Poll::Ready(Ok(len))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if !self.closes_last {
            return Pin::new(&mut self.stream).poll_shutdown(context);
        }
        loop {
            let mut unread = [0; 1024];
            let mut unread = ReadBuf::new(&mut unread);
            ready!(self.as_mut().poll_read(context, &mut unread))?;
            if unread.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
    }
}
