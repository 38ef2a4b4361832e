//! How a command reaches a desk that `serve` has open: a socket in the desk's private folder.
//! Each job carries a passphrase, so the socket grants nothing that the pages don't.

use std::fs::{self, Permissions};
use std::io::{BufReader, Read, Write};
use std::net::Shutdown;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use lanternwire_desk::Service;
use lanternwire_machine::{Mismatch, RELEASE};
use lanternwire_protocol::codec;

use super::job::{Done, Job};

const SOCKET: &str = "desk.sock";
const MAX_JOB: u64 = 32 << 20;

pub fn connect(home: &Path) -> Option<UnixStream> {
    UnixStream::connect(home.join(SOCKET)).ok()
}

pub fn hand_over(mut server: UnixStream, job: &Job) -> Result<Done> {
    let mut reply = Vec::new();
    server.write_all(&codec::encode(&(RELEASE, job)))?;
    server.shutdown(Shutdown::Write)?;
    server.read_to_end(&mut reply)?;
    let result: Result<Done, String> = codec::decode(&reply)
        .context("the running desk gave no answer; restart it and try again")?;
    result.map_err(|message| anyhow!(message))
}

/// Takes jobs one at a time, on a thread of its own.
pub fn listen(home: &Path, service: Arc<Service>, url: String) -> Result<()> {
    ensure!(
        connect(home).is_none(),
        "{} is already being served; stop that process first",
        home.display()
    );
    lanternwire_node::files::claim_folder(home)?;
    let path = home.join(SOCKET);
    fs::remove_file(&path).ok();
    let listener = match UnixListener::bind(&path) {
        Ok(listener) => listener,
        Err(error) => {
            tracing::warn!(%error, "desk commands won't work while the pages are unlocked; use a shorter --home");
            return Ok(());
        }
    };
    fs::set_permissions(&path, Permissions::from_mode(0o600))?;
    [&path, home].into_iter().for_each(lanternwire_store::folder::blur);
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            answer(client, &service, &url).ok();
            lanternwire_forget::wipe_stack();
        }
    });
    Ok(())
}

#[inline(never)]
fn answer(mut client: UnixStream, service: &Service, url: &str) -> Result<()> {
    client.set_read_timeout(Some(Duration::from_secs(5)))?;
    client.set_write_timeout(Some(Duration::from_secs(30)))?;
    let mut bytes = Vec::new();
    BufReader::new(&client).take(MAX_JOB).read_to_end(&mut bytes)?;
    let result = match bytes.get(1).copied().and_then(Mismatch::with) {
        Some(_) => {
            Err(format!("the running desk is version 0.{RELEASE}; restart it with this program"))
        }
        None => {
            let (_, job): (u8, Job) = codec::decode(&bytes)?;
            job.run(service, Some(url)).map_err(|error| error.to_string())
        }
    };
    Ok(client.write_all(&codec::encode(&result))?)
}
