//! As much of HTTP/2 (RFC 9113) as a crowd needs, with headers packed as `h2` packs them (RFC 7541).
//!
//! A gateway's refusal has no body, so its call ends with no response, whatever the status was.

use std::io;

use lanternwire_machine::{CallId, Site};
use lanternwire_transport::http::{MEDIA_TYPE, Reader, Target, USER_AGENT};

use super::Tag;
use crate::calls::Item;
use crate::calls::channel::{FIRST_STREAMS, HEADER_BYTES, WINDOWS, hear_body};

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;

const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;
const CANCEL: u32 = 8;

const FRAME_HEAD: usize = 9;
const LONGEST_FRAME: usize = 16 << 10;
const FIRST_WINDOW: u32 = 65_535;

/// Places in HPACK's static table.
const AUTHORITY: u8 = 1;
const GET: u8 = 2;
const POST: u8 = 3;
const PATH: u8 = 4;
const HTTPS: u8 = 7;
const CONTENT_LENGTH: u8 = 28;
const CONTENT_TYPE: u8 = 31;
const AGENT: u8 = 58;
const LAST_STATIC: u8 = 61;

pub struct Request {
    pub tag: Tag,
    /// Until its response begins.
    pub target: Option<Target>,
    pub reader: Reader,
    /// A server closes an idle connection without waiting to see whether a request is on its way.
    pub may_repeat: bool,
}

struct Stream {
    /// 0 until it is sent.
    id: u32,
    request: Request,
    /// The bytes that have come since its window was last opened.
    taken: u32,
}

pub struct Streams {
    all: Vec<Stream>,
    failed: Vec<Request>,
    last_id: u32,
    most_open: usize,
    /// What it may still send, and what has come since it last opened the server's window.
    window: usize,
    taken: u32,
    /// The headers that it has added to the server's table, oldest first. Their values never change.
    indexed: Vec<u8>,
    unfinished: Vec<u8>,
    unsent: Vec<u8>,
    pub is_leaving: bool,
}

impl Request {
    pub fn new(tag: Tag, (target, limit): (Target, usize)) -> Self {
        Self { tag, target: Some(target), reader: Reader::new(limit), may_repeat: true }
    }

    pub fn end(self, result: io::Result<()>) -> (CallId, u64, Item) {
        (self.tag.0, self.tag.1, Item::Ended(result))
    }
}

impl Default for Streams {
    fn default() -> Self {
        let (all, failed, last_id, taken, indexed, unfinished, unsent) = Default::default();
        let mut new = Self {
            all,
            failed,
            last_id,
            most_open: FIRST_STREAMS,
            window: FIRST_WINDOW as usize,
            taken,
            indexed,
            unfinished,
            unsent,
            is_leaving: false,
        };
        // No pushes, a stream's window, and the longest head.
        let settings = [(2u16, 0), (4, WINDOWS[0]), (6, HEADER_BYTES)];
        let settings = settings.map(|(id, it)| [&id.to_be_bytes()[..], &it.to_be_bytes()].concat());
        new.frame((SETTINGS, 0, 0), &settings.concat());
        new.frame((WINDOW_UPDATE, 0, 0), &(WINDOWS[1] - FIRST_WINDOW).to_be_bytes());
        new
    }
}

impl Streams {
    pub fn begin(&mut self, request: Request) {
        self.all.reserve_exact(1);
        self.all.push(Stream { id: 0, request, taken: 0 });
    }

    /// Returns whether it had that request.
    pub fn cancel(&mut self, tag: Tag) -> bool {
        let at = self.all.iter().position(|one| one.request.tag == tag);
        at.map(|at| self.reset(at)).is_some()
    }

    fn reset(&mut self, at: usize) -> Request {
        let Stream { id, request, .. } = self.all.remove(at);
        if id > 0 {
            self.frame((RST_STREAM, 0, id), &CANCEL.to_be_bytes());
        }
        request
    }

    pub fn has_left(&self) -> bool {
        self.is_leaving && self.all.is_empty()
    }

    /// The requests that the server has turned down, or all if the connection has broken.
    pub fn take_failed(&mut self, has_broken: bool) -> Vec<Request> {
        self.fail(|_| has_broken);
        std::mem::take(&mut self.failed)
    }

    fn fail(&mut self, has_failed: impl Fn(u32) -> bool) {
        self.failed.extend(self.all.extract_if(.., |one| has_failed(one.id)).map(|it| it.request));
    }

    /// What is to be sent. A request waits until the server has room for all of it.
    pub fn take_frames(&mut self, site: &Site) -> Vec<u8> {
        for at in 0..self.all.len().min(self.most_open) {
            let Stream { id: 0, request: Request { target, .. }, .. } = &mut self.all[at] else {
                continue;
            };
            let len = |target: &Target| target.body.as_ref().map_or(0, |body| body.len());
            let Some(target) = target.take_if(|it| len(it) <= self.window) else { break };
            (self.window, self.last_id) = (self.window - len(&target), (self.last_id + 1) | 1);
            self.send(site, &target);
            (self.all[at].id, self.all[at].request.target) = (self.last_id, Some(target));
        }
        std::mem::take(&mut self.unsent)
    }

    fn send(&mut self, site: &Site, Target { path, body }: &Target) {
        let mut head = Vec::with_capacity(128);
        head.extend([0x80 | if body.is_some() { POST } else { GET }, 0x80 | HTTPS]);
        self.index(AUTHORITY, || site.authority(), &mut head);
        literal(PATH, &[&site.path, &path[..]].concat(), &mut head);
        self.index(AGENT, || USER_AGENT.into(), &mut head);
        let Some(body) = body else {
            return self.frame((HEADERS, END_HEADERS | END_STREAM, self.last_id), &head);
        };
        self.index(CONTENT_TYPE, || MEDIA_TYPE.into(), &mut head);
        literal(CONTENT_LENGTH, &body.len().to_string(), &mut head);
        self.unsent.reserve(2 * FRAME_HEAD + head.len() + body.len());
        self.frame((HEADERS, END_HEADERS, self.last_id), &head);
        for (nth, part) in (1..).zip(body.chunks(LONGEST_FRAME)) {
            let is_last = nth * LONGEST_FRAME >= body.len();
            self.frame((DATA, if is_last { END_STREAM } else { 0 }, self.last_id), part);
        }
    }

    fn index(&mut self, name: u8, value: impl Fn() -> String, head: &mut Vec<u8>) {
        match self.indexed.iter().position(|known| *known == name) {
            Some(at) => head.push(0x80 | (LAST_STATIC + (self.indexed.len() - at) as u8)),
            None => {
                self.indexed.push(name);
                head.push(0x40 | name);
                string(&value(), head);
            }
        }
    }

    fn frame(&mut self, (kind, flags, id): (u8, u8, u32), payload: &[u8]) {
        self.unsent.extend_from_slice(&(payload.len() as u32).to_be_bytes()[1..]);
        self.unsent.extend([kind, flags]);
        self.unsent.extend(id.to_be_bytes());
        self.unsent.extend_from_slice(payload);
    }

    pub fn hear(&mut self, bytes: &[u8], items: &mut Vec<(CallId, u64, Item)>) {
        let mut joined = std::mem::take(&mut self.unfinished);
        if !joined.is_empty() {
            joined.extend_from_slice(bytes);
        }
        let mut input = if joined.is_empty() { bytes } else { &joined };
        while let Some((head, rest)) = input.split_first_chunk::<FRAME_HEAD>()
            && let Some((payload, rest)) = rest.split_at_checked(number(&head[..3]) as usize)
        {
            self.take((head[3], head[4], number(&head[5..])), payload, items);
            input = rest;
        }
        self.unfinished = input.to_vec();
    }

    fn take(
        &mut self,
        (kind, flags, id): (u8, u8, u32),
        payload: &[u8],
        items: &mut Vec<(CallId, u64, Item)>,
    ) {
        match kind {
            HEADERS => self.take_body((id, flags), &[], items),
            DATA => self.take_body((id, flags), payload, items),
            RST_STREAM => self.fail(|one| one == id),
            SETTINGS if flags & ACK == 0 => {
                let most = payload.chunks_exact(6).find(|one| one.starts_with(&[0, 3]));
                self.most_open = most.map_or(self.most_open, |one| number(&one[2..]) as usize);
                self.frame((SETTINGS, ACK, 0), &[]);
            }
            PING if flags & ACK == 0 => self.frame((PING, ACK, 0), payload),
            GOAWAY => {
                self.is_leaving = true;
                self.fail(|one| one == 0 || one > payload.get(..4).map_or(0, number));
            }
            WINDOW_UPDATE if id == 0 => self.window += number(payload) as usize,
            _ => {}
        }
    }

    fn take_body(
        &mut self,
        (id, flags): (u32, u8),
        bytes: &[u8],
        items: &mut Vec<(CallId, u64, Item)>,
    ) {
        let reopen = |taken: &mut u32, window: u32| {
            *taken += bytes.len() as u32;
            (*taken >= window / 3).then(|| std::mem::take(taken).to_be_bytes())
        };
        if let Some(more) = reopen(&mut self.taken, WINDOWS[1]) {
            self.frame((WINDOW_UPDATE, 0, 0), &more);
        }
        let Some(at) = self.all.iter().position(|one| one.id == id) else { return };
        let Stream { request, taken, .. } = &mut self.all[at];
        (request.target, request.may_repeat) = (None, false);
        let (call, serial) = request.tag;
        let hear = |heard| items.push((call, serial, Item::Heard(heard)));
        match hear_body(&mut request.reader, bytes, hear) {
            Err(error) => items.push(self.reset(at).end(Err(error))),
            Ok(()) if flags & END_STREAM != 0 => {
                items.push(self.all.remove(at).request.end(Ok(())))
            }
            Ok(()) => {
                if let Some(more) = reopen(taken, WINDOWS[0]) {
                    self.frame((WINDOW_UPDATE, 0, id), &more);
                }
            }
        }
    }
}

fn number(bytes: &[u8]) -> u32 {
    bytes.iter().fold(0, |number, byte| number << 8 | u32::from(*byte))
}

/// A header that no table keeps.
fn literal(name: u8, value: &str, head: &mut Vec<u8>) {
    integer((0, 4), name.into(), head);
    string(value, head);
}

fn string(text: &str, head: &mut Vec<u8>) {
    let mut coded = Vec::with_capacity(text.len());
    httlib_huffman::encode(text.as_bytes(), &mut coded).expect("every byte has a code");
    integer((0x80, 7), coded.len(), head);
    head.extend(coded);
}

/// In the last `bits` of a byte that begins with `mark`, and further bytes if it needs them.
fn integer((mark, bits): (u8, u8), value: usize, head: &mut Vec<u8>) {
    let most = (1 << bits) - 1;
    head.push(mark | value.min(most) as u8);
    let mut rest = value.checked_sub(most);
    while let Some(value) = rest {
        rest = Some(value >> 7).filter(|rest| *rest > 0);
        head.push(value as u8 & 0x7f | u8::from(rest.is_some()) << 7);
    }
}
