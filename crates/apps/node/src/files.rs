//! The files that people handle: text, settings, keys and the genesis.
//!
//! Every error names its file. None quotes a key file's contents. A written file's time gives only
//! the day.

use std::fs::{File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use base64::prelude::{BASE64_STANDARD, Engine as _};
use borsh::BorshDeserialize;
use lanternwire_crypto::{Identity, NodeId};
use lanternwire_protocol::codec::DecodeError;
use lanternwire_protocol::{GenesisFile, Network, codec};
use lanternwire_store::Folder;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

/// The longest file read. The largest genesis is under a megabyte.
const MAX_FILE: u64 = 64 << 20;

const FRESH_COPY: &str = "get a fresh copy, sent as an attachment or as base64";

#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct FileError {
    pub path: PathBuf,
    pub problem: String,
}

impl FileError {
    pub fn new(path: &Path, problem: impl ToString) -> Self {
        Self { path: path.to_owned(), problem: problem.to_string() }
    }
}

pub fn read(path: &Path) -> Result<Vec<u8>, FileError> {
    read_all(path, File::open(path))
}

/// Reads what has been opened under that name, to its end.
pub fn read_all(name: &Path, input: io::Result<impl Read>) -> Result<Vec<u8>, FileError> {
    let mut bytes = Vec::new();
    input
        .and_then(|input| input.take(MAX_FILE + 1).read_to_end(&mut bytes))
        .map_err(|cause| FileError::new(name, format!("can't read it: {cause}")))?;
    if bytes.len() as u64 > MAX_FILE {
        return Err(FileError::new(name, "it is over 64 MiB; check that it is the right file"));
    }
    Ok(bytes)
}

/// Reads UTF-8, or UTF-16 with a byte order mark. The mark is dropped.
pub fn read_text(path: &Path) -> Result<String, FileError> {
    decode_text(path, &Zeroizing::new(read(path)?))
}

/// The same, from a file's bytes.
pub fn decode_text(name: &Path, bytes: &[u8]) -> Result<String, FileError> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    // Some signatures are two letters that any text may begin with. But a PDF or an RTF may decode
    // as text, and would be sent with its author's name.
    let is_document = bytes.starts_with(b"%PDF-") || bytes.starts_with(br"{\rtf");
    if !is_malformed && !text.contains('\0') && !is_document {
        return Ok(text.into_owned());
    }
    let kind = infer::get(bytes).filter(|kind| kind.matcher_type() != infer::MatcherType::Text);
    let problem = match kind {
        Some(kind) => format!(
            "it is a .{} file, and only plain text can be used; copy any words that it has into a \
             text file",
            kind.extension()
        ),
        None if text.contains('\0') => {
            "it is not plain text, or is UTF-16 with no byte order mark; save it as UTF-8 text"
                .into()
        }
        None => "it is not UTF-8 text; save it as UTF-8".into(),
    };
    Err(FileError::new(name, problem))
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    toml::from_str(&read_text(path)?).map_err(|cause| FileError::new(path, cause))
}

/// Makes a private folder if there is none, and refuses one that is another user's.
pub fn claim_folder(path: &Path) -> Result<Folder, FileError> {
    Folder::claim(path)
        .map_err(|cause| FileError::new(path, format!("can't use this folder: {cause}")))
}

/// Replaces a file, so that a crash leaves either the old contents or the new.
pub fn write(path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    put(path, bytes, 0o644, |draft| draft.persist(path))
}

/// Writes a new file that only its owner can read. It never overwrites one.
pub fn write_secret(path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    put(path, bytes, 0o600, |draft| match draft.persist_noclobber(path) {
        Err(refused) if refused.error.kind() != io::ErrorKind::AlreadyExists => {
            claim_and_persist(refused.file, path)
        }
        named => named,
    })
}

/// For a share that has neither hard links nor an exclusive rename. A crash may leave an empty file.
fn claim_and_persist(
    draft: tempfile::NamedTempFile,
    path: &Path,
) -> Result<File, tempfile::PersistError> {
    match File::create_new(path) {
        Ok(_) => draft.persist(path).inspect_err(|_| _ = std::fs::remove_file(path)),
        Err(error) => Err(tempfile::PersistError { error, file: draft }),
    }
}

/// Some shares can't sync a folder, and their names are then as safe as they can be made.
fn sync_names(folder: &Path) -> io::Result<()> {
    match File::open(folder)?.sync_all() {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
        synced => synced,
    }
}

fn put(
    path: &Path,
    bytes: &[u8],
    mode: u32,
    name: impl FnOnce(tempfile::NamedTempFile) -> Result<File, tempfile::PersistError>,
) -> Result<(), FileError> {
    if path == Path::new("-") {
        return Err(FileError::new(path, "this can't go to standard output; name a file"));
    }
    let folder = path.parent().filter(|one| !one.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let write = || {
        let permissions = Permissions::from_mode(mode);
        let mut draft = tempfile::Builder::new().permissions(permissions).tempfile_in(folder)?;
        draft.write_all(bytes)?;
        draft.as_file().sync_all()?;
        name(draft)?;
        Folder::open(folder)?.blur(path.file_name().unwrap_or_default());
        sync_names(folder)
    };
    write().map_err(|cause: io::Error| match cause.kind() {
        io::ErrorKind::AlreadyExists => {
            FileError::new(path, "it already exists; move it away or choose another name")
        }
        kind => FileError::new(path, format!("can't write it: {kind}")),
    })
}

/// Reads an encoded value that may have come by mail or chat: as it was written, with a line ending
/// added, or as base64. `what` names it, as in "a genesis".
pub fn read_value<T: BorshDeserialize>(path: &Path, what: &str) -> Result<T, FileError> {
    let bytes = Zeroizing::new(read(path)?);
    decode_value(&bytes).map_err(|cause| {
        let problem = match cause {
            DecodeError::Version(_) => cause.to_string(),
            _ if bytes.utf8_chunks().any(|chunk| chunk.valid().contains('\u{fffd}')) => {
                format!("it was damaged by being pasted or saved as text; {FRESH_COPY}")
            }
            _ => format!("{cause}; {FRESH_COPY}"),
        };
        FileError::new(path, format!("this is not {what}: {problem}"))
    })
}

/// The same, from a file's bytes.
pub fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    let letters =
        Zeroizing::new(Vec::from_iter(bytes.iter().copied().filter(u8::is_ascii_graphic)));
    let decoded = BASE64_STANDARD.decode(letters).ok().map(Zeroizing::new);
    let is_value = |bytes: &[u8]| bytes.starts_with(&[codec::VERSION]);
    let bytes =
        decoded.as_ref().filter(|one| is_value(one) && !is_value(bytes)).map_or(bytes, |one| one);
    let without = |ending: &&[u8]| codec::decode(bytes.strip_suffix(*ending)?).ok();
    let unended = || [&b"\r\n"[..], b"\n"].iter().find_map(without);
    codec::decode(bytes).or_else(|cause| unended().ok_or(cause))
}

pub fn read_genesis(path: &Path) -> Result<Network, FileError> {
    read_value::<GenesisFile>(path, "a valid genesis")?.verify().map_err(|cause| {
        FileError::new(path, format!("this is not a valid genesis: {cause}; {FRESH_COPY}"))
    })
}

pub fn write_genesis(path: &Path, network: &Network) -> Result<(), FileError> {
    write(path, &codec::encode(&network.file()))
}

/// The public half is there as a check, so that a damaged file never makes a new identity.
#[derive(serde::Deserialize)]
struct KeyFile {
    id: NodeId,
    #[serde(with = "hex")]
    secret: [u8; 32],
}

pub fn read_identity(path: &Path) -> Result<Identity, FileError> {
    let bad = |why: &str| FileError::new(path, format!("{why}; restore it from your backup"));
    let text = Zeroizing::new(read_text(path)?);
    let key: KeyFile = toml::from_str(&text).map_err(|cause| {
        let before = text.bytes().take(cause.span().map_or(0, |span| span.start));
        let line = 1 + before.filter(|byte| *byte == b'\n').count();
        bad(&format!(
            "line {line}: a key file has an `id` line and a `secret` line, each with 64 \
             hexadecimal digits in quotes"
        ))
    })?;
    let identity = Some(Identity::from_seed(key.secret)).filter(|one| one.id() == key.id);
    identity.ok_or_else(|| bad("its secret doesn't match its id, so one of them is damaged"))
}

pub fn write_identity(path: &Path, identity: &Identity) -> Result<(), FileError> {
    let text = Zeroizing::new(format!(
        "# A Lanternwire identity. Whoever reads this file can act as its owner.\n\
         id = \"{}\"\nsecret = \"{}\"\n",
        identity.id(),
        *Zeroizing::new(hex::encode(identity.seed())),
    ));
    write_secret(path, text.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_gets_its_name_without_links_or_a_folders_sync_and_overwrites_none() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("backup");
        let written = ["first", "second"].map(|text| {
            put(&path, text.as_bytes(), 0o600, |draft| claim_and_persist(draft, &path)).is_ok()
        });
        assert_eq!((written, read(&path).unwrap()), ([true, false], b"first".into()));
        // Like a share, it refuses to be synced.
        sync_names(Path::new("/proc")).unwrap();
    }
}
