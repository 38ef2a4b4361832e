//! Files of records that outlive the process that wrote them. Each start of each process has its
//! own, so a frame torn by a crash can only be a file's last.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Result, Write};
use std::os::unix::fs::FileExt as _;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::codec;
use lanternwire_trial::Recorder;

/// The longest frame, on a tape or on the way to the hub.
const MAX_FRAME: usize = 256 << 20;

/// A reader stops at about this many bytes, so that a backlog travels in parts.
const READ_AT_ONCE: usize = 8 << 20;

/// One record, named by its place so that it can be sent twice and counted once.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Frame {
    pub tape: String,
    pub offset: u64,
    pub bytes: Vec<u8>,
}

/// A recorder that flushes to a new tape. A process that can't write its tape ends, since it would
/// otherwise leave a hole in the record.
pub fn recorder(folder: &Path, writer: &str, synced: bool) -> Result<Recorder> {
    let started = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
    let path = folder.join(format!("{writer}.{started}"));
    let file = File::options().append(true).create_new(true).open(&path)?;
    if synced {
        File::open(folder)?.sync_all()?;
    }
    Ok(Recorder::draining_to(move |record| {
        let written = write_frame(&file, &record);
        if let Err(error) = written.and_then(|()| if synced { file.sync_data() } else { Ok(()) }) {
            eprintln!("error: can't write {}: {error}", path.display());
            std::process::exit(2);
        }
    }))
}

/// Follows every tape in a folder.
pub struct Reader {
    folder: PathBuf,
    offsets: BTreeMap<String, u64>,
}

impl Reader {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, offsets: BTreeMap::new() }
    }

    /// The whole frames that have been added since the last call.
    pub fn read(&mut self) -> Result<Vec<Frame>> {
        let (mut frames, mut total) = (Vec::new(), 0);
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            let tape = entry.file_name().to_string_lossy().into_owned();
            let offset = self.offsets.entry(tape.clone()).or_default();
            let len = entry.metadata()?.len().saturating_sub(*offset) as usize;
            if len == 0 || total > READ_AT_ONCE {
                continue;
            }
            let mut added = vec![0; len];
            File::open(entry.path())?.read_exact_at(&mut added, *offset)?;
            let mut rest = added.as_slice();
            // After a power loss, a file may end in zeros.
            while let Some(bytes) = read_frame(&mut rest).ok().filter(|bytes| !bytes.is_empty()) {
                let len = 4 + bytes.len();
                frames.push(Frame { tape: tape.clone(), offset: *offset, bytes });
                *offset += len as u64;
                total += len;
            }
        }
        Ok(frames)
    }
}

pub fn write_frame(mut to: impl Write, value: &impl BorshSerialize) -> Result<()> {
    let bytes = codec::encode(value);
    to.write_all(&[&(bytes.len() as u32).to_le_bytes(), &bytes[..]].concat())
}

pub fn read_frame(mut from: impl Read) -> Result<Vec<u8>> {
    let mut len = [0; 4];
    from.read_exact(&mut len)?;
    let (len, mut bytes) = (u32::from_le_bytes(len) as usize, Vec::new());
    if len > MAX_FRAME || from.take(len as u64).read_to_end(&mut bytes)? < len {
        return Err(std::io::ErrorKind::UnexpectedEof.into());
    }
    Ok(bytes)
}
