//! A link's frames: a big-endian `u32` length, a big-endian `u32` tag, then that many bytes.

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use bytes::Bytes;

pub const HEADER: usize = 8;

/// The tag of a whole message.
pub const ONLY: u32 = 0;

/// Room reserved on a sender's word alone. Pages that are never written cost nothing.
const TRUSTED_ROOM: usize = 128 << 20;

/// The most frames in one write.
const WRITE_FRAMES: usize = 128;

#[derive(Debug, thiserror::Error)]
#[error("a frame of {len} bytes is over the limit of {limit}")]
pub struct Oversize {
    len: usize,
    limit: usize,
}

/// Puts frames together from a stream. A body is copied once, into a buffer of its own size.
#[derive(Default)]
pub struct Reader {
    header: [u8; HEADER],
    header_len: usize,
    body: Vec<u8>,
}

impl Reader {
    /// Takes bytes off the front of `input`, and returns the next frame once it is whole.
    pub fn next(
        &mut self,
        input: &mut &[u8],
        limit: usize,
    ) -> Result<Option<(u32, Bytes)>, Oversize> {
        let part = take(input, HEADER - self.header_len);
        self.header[self.header_len..][..part.len()].copy_from_slice(part);
        self.header_len += part.len();
        if self.header_len < HEADER {
            return Ok(None);
        }
        let header = u64::from_be_bytes(self.header);
        let (len, tag) = ((header >> 32) as usize, header as u32);
        if len > limit {
            return Err(Oversize { len, limit });
        }
        if self.body.is_empty() {
            self.body.reserve_exact(len.min(TRUSTED_ROOM));
        }
        self.body.extend_from_slice(take(input, len - self.body.len()));
        if self.body.len() < len {
            return Ok(None);
        }
        self.header_len = 0;
        Ok(Some((tag, std::mem::take(&mut self.body).into())))
    }

    /// The bytes received of a frame that is not whole yet.
    pub fn held(&self) -> usize {
        self.header_len + self.body.len()
    }
}

fn take<'a>(input: &mut &'a [u8], most: usize) -> &'a [u8] {
    let (part, rest) = input.split_at(most.min(input.len()));
    *input = rest;
    part
}

/// Frames waiting to be written. Bodies are shared, not copied.
#[derive(Default)]
pub struct Outbox {
    frames: VecDeque<([u8; HEADER], Bytes)>,
    /// How much of the first frame has gone.
    offset: usize,
    len: usize,
}

impl Outbox {
    pub fn push(&mut self, tag: u32, body: Bytes) {
        let len = u32::try_from(body.len()).expect("callers keep to the frame limit");
        self.len += HEADER + body.len();
        self.frames.push_back(((u64::from(len) << 32 | u64::from(tag)).to_be_bytes(), body));
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Offers the front of the queue to `write` once, and drops what it took.
    pub fn write(
        &mut self,
        write: impl FnOnce(&[IoSlice]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let mut slices = Vec::with_capacity(2 * self.frames.len().min(WRITE_FRAMES));
        for (header, body) in self.frames.iter().take(WRITE_FRAMES) {
            slices.extend([IoSlice::new(header), IoSlice::new(body)]);
        }
        let mut slices = &mut slices[..];
        IoSlice::advance_slices(&mut slices, self.offset);
        let written = write(slices)?;
        self.len -= written;
        self.offset += written;
        while let Some(len) = self.frames.front().map(|(_, body)| HEADER + body.len())
            && len <= self.offset
        {
            self.offset -= len;
            self.frames.pop_front();
        }
        Ok(written)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn frames_survive_any_splitting_of_the_stream() {
        let frames = [(0, &b"first"[..]), (u32::MAX, b""), (3, &[9; 300])];
        for step in 1..40 {
            let mut outbox = Outbox::default();
            frames.iter().for_each(|(tag, body)| outbox.push(*tag, body.to_vec().into()));
            let (mut reader, mut got) = (Reader::default(), Vec::new());
            while !outbox.is_empty() {
                let mut chunk = vec![0; step];
                let len = outbox.write(|slices| (&mut chunk[..]).write_vectored(slices)).unwrap();
                let mut input = &chunk[..len];
                while let Some(frame) = reader.next(&mut input, 300).unwrap() {
                    got.push(frame);
                }
            }
            assert_eq!(got, frames.map(|(tag, body)| (tag, Bytes::copy_from_slice(body))));
        }
    }

    #[test]
    fn a_frame_one_byte_over_the_limit_is_refused_from_its_header() {
        let header = [0, 0, 1, 45, 0, 0, 0, 0];
        assert!(Reader::default().next(&mut &header[..], 300).is_err());
        assert!(Reader::default().next(&mut &header[..], 301).is_ok());
    }
}
