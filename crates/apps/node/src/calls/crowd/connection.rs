//! One socket of a crowd, and its TLS.

use std::io::{self, BufRead as _, ErrorKind, Write as _};
use std::net::SocketAddr;
use std::os::fd::AsRawFd as _;
use std::sync::atomic::Ordering::Relaxed;

use lanternwire_machine::CallId;
use mio::event::Event;
use mio::net::TcpStream;
use rustls::ClientConnection;

use super::http2::{PREFACE, Streams};
use crate::calls::{Channel, Item, trust};
use crate::net::{Net, Source, would_block};

pub struct Connection {
    socket: TcpStream,
    tls: ClientConnection,
    /// The server has shown its key, and the preface has been sent.
    is_open: bool,
    pub streams: Streams,
}

impl Connection {
    pub fn open(channel: &Channel, to: SocketAddr, net: &Net) -> io::Result<Self> {
        let socket = channel.dialler.bind_for(to)?;
        socket.set_tcp_nodelay(true)?;
        match socket.connect(&to.into()) {
            Err(error) if error.raw_os_error() != Some(nix::libc::EINPROGRESS) => {
                return Err(error);
            }
            _ => {}
        }
        let (config, name) = (channel.dialler.config(true)?, trust::name_of(&channel.site)?);
        let mut tls = ClientConnection::new(config, name).map_err(io::Error::other)?;
        tls.set_buffer_limit(None);
        let socket = TcpStream::from_std(socket.into());
        let mut new = Self { socket, tls, is_open: false, streams: Streams::default() };
        let source = Source::Call(new.descriptor());
        net.watch(&mut new.socket, source)?;
        Ok(new)
    }

    pub fn descriptor(&self) -> usize {
        self.socket.as_raw_fd() as usize
    }

    pub fn read(
        &mut self,
        channel: &Channel,
        event: &Event,
        items: &mut Vec<(CallId, u64, Item)>,
        net: &mut Net,
    ) -> io::Result<()> {
        let has_ended = event.is_read_closed() || event.is_error();
        let mut is_readable = event.is_readable() || has_ended;
        while is_readable {
            let len = net.read(&self.socket)?;
            is_readable = len == net.scratch.len() || len > 0 && has_ended;
            channel.counts.received.fetch_add(len as u64, Relaxed);
            net.traffic.public_bytes_received += len as u64;
            let mut input = &net.scratch[..len];
            while !input.is_empty() {
                if self.tls.read_tls(&mut input)? == 0 {
                    return Err(ErrorKind::UnexpectedEof.into());
                }
                self.tls.process_new_packets().map_err(io::Error::other)?;
                let mut plaintext = self.tls.reader();
                while let Ok(bytes @ [_, ..]) = plaintext.fill_buf() {
                    let len = bytes.len();
                    self.streams.hear(bytes, items);
                    plaintext.consume(len);
                }
            }
        }
        Ok(())
    }

    /// The handshake's end, the preface and the first frames leave apart, as a phone's do.
    pub fn write(&mut self, channel: &Channel, net: &mut Net) -> io::Result<()> {
        if !self.is_open {
            self.write_tls(channel, net)?;
            if self.tls.is_handshaking() {
                return Ok(());
            }
            trust::check_key(&self.tls, &channel.site, channel.is_pinned)?;
            self.tls.writer().write_all(PREFACE)?;
            self.write_tls(channel, net)?;
            self.is_open = true;
        }
        if let frames @ [_, ..] = &self.streams.take_frames(&channel.site)[..] {
            self.tls.writer().write_all(frames)?;
        }
        self.write_tls(channel, net)
    }

    fn write_tls(&mut self, channel: &Channel, net: &mut Net) -> io::Result<()> {
        while self.tls.wants_write() {
            let len = match self.tls.write_tls(&mut self.socket) {
                Err(error) if would_block(&error) => break,
                written => written? as u64,
            };
            channel.counts.sent.fetch_add(len, Relaxed);
            net.traffic.public_bytes_sent += len;
        }
        Ok(())
    }
}
