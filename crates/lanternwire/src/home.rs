//! A server's folder, as commands read it while the server may be running.

use std::path::Path;

use anyhow::Result;
use lanternwire_directory::Archive;
use lanternwire_follower::Follower;
use lanternwire_machine::Disk;
use lanternwire_node::{Home, files};
use lanternwire_store::MemoryDisk;

/// Its network knows the seats that the server last saw, since the genesis's may all have gone.
pub fn open(path: &Path) -> Result<Home> {
    let (mut home, data) = (Home::open_with(path, std::env::vars_os())?, path.join(Home::DATA));
    let entries = data.read_dir().into_iter().flatten().flatten();
    let names = Vec::from_iter(entries.filter_map(|entry| entry.file_name().into_string().ok()));
    let newest = names.iter().filter_map(|name| Archive::epoch_of(name)).max();
    let archived = newest.and_then(|epoch| {
        Archive::load(&mut copy(&data, &Archive::file_name(epoch)).ok()?, epoch).ok()?
    });
    let followed =
        names.iter().filter_map(|name| Follower::stored_directory(name, || copy(&data, name).ok()));
    for certified in followed.chain(archived.map(|document| document.certified)) {
        let (known, directory) = (home.network.known(), &certified.directory);
        let has_newer_keys = directory.has_newer_keys(&known);
        if (has_newer_keys || directory.epoch > known.epoch && directory.seats != known.seats)
            && let Ok(roster) = certified.verify(&home.network)
            && (has_newer_keys || roster.supersedes(&known))
        {
            home.network = home.network.with_checkpoint(roster);
        }
    }
    Ok(home)
}

/// A running server holds its folder's lock, so a file is read through memory.
pub fn copy(folder: &Path, name: &str) -> Result<MemoryDisk> {
    let mut disk = MemoryDisk::new();
    disk.write(name, 0, &files::read(&folder.join(name))?)?;
    Ok(disk)
}
