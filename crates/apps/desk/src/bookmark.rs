//! The secret in the address that colleagues keep. It is needed while the desk is locked, so it is not
//! encrypted. It leads only to the lock screen.

use std::io::{self, Read as _};
use std::os::unix::fs::FileExt as _;

use lanternwire_store::Access;

use crate::Service;

const FILE: &str = "bookmark";

impl Service {
    /// Draws the secret if the folder has none, or a damaged one.
    pub fn keep_bookmark(&self) -> io::Result<String> {
        if let Some(secret) = self.bookmark() {
            return Ok(secret);
        }
        let (secret, file) =
            (hex::encode(rand::random::<[u8; 16]>()), self.home().file(FILE, Access::Create)?);
        file.write_all_at(secret.as_bytes(), 0)?;
        file.set_len(secret.len() as u64)?;
        file.sync_all()?;
        [FILE, lanternwire_store::Folder::ITSELF]
            .into_iter()
            .for_each(|name| self.home().blur(name));
        Ok(secret)
    }

    /// The address to keep, for pages that are served from this origin. One for HTTPS serves everyone.
    pub fn bookmark_at(&self, origin: &str) -> Option<String> {
        let origin = self.https.as_ref().map_or(origin.to_owned(), ToString::to_string);
        Some(format!("{origin}/{}/", self.bookmark()?))
    }

    fn bookmark(&self) -> Option<String> {
        let mut text = String::new();
        self.home().file(FILE, Access::Read).ok()?.take(64).read_to_string(&mut text).ok()?;
        <[u8; 16] as hex::FromHex>::from_hex(text.trim()).ok().map(hex::encode)
    }
}
