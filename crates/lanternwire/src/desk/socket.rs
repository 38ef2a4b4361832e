//! How a command reaches a desk that `serve` has open: a socket in the desk's private folder.
//! Each job carries a passphrase, so the socket grants nothing that the pages don't.
//!
//! The server shows that it is alive while a job waits or runs, and asks before it acts. So a
//! command can give up on a server that is stopped, and know that nothing will come of it.

use std::fs::{self, Permissions};
use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use borsh::BorshDeserialize;
use lanternwire_desk::Service;
use lanternwire_machine::RELEASE;
use lanternwire_protocol::codec;
use lanternwire_store::Folder;

use super::job::{Done, Job};

const SOCKET: &str = "desk.sock";
const MAX_JOB: u64 = 32 << 20;

/// Any more commands than this at once are turned away.
const MAX_CALLERS: usize = 64;

/// What the server sends ahead of its answer, and the command's word that it still waits.
const ALIVE: u8 = b'.';
const ASK: u8 = b'?';
const GO: u8 = b'!';

const BEAT: Duration = Duration::from_millis(250);

/// The least that either end waits for the other.
pub const PATIENCE: Duration = Duration::from_secs(10);

const NO_ANSWER: &str = "the running desk gave no answer; restart it and try again";

pub fn connect(home: &Folder) -> Option<UnixStream> {
    UnixStream::connect(path_in(home)).ok()
}

/// A socket is reached only by a path, of up to 107 bytes, so that goes through the descriptor.
fn path_in(home: &Folder) -> PathBuf {
    format!("/proc/self/fd/{}/{SOCKET}", home.as_fd().as_raw_fd()).into()
}

pub fn hand_over(mut server: UnixStream, job: &Job) -> Result<Done> {
    let (patience, mut begun) = (Duration::from_secs(job.timeout).max(PATIENCE), false);
    let mut talk = || {
        server.set_read_timeout(Some(patience))?;
        server.set_write_timeout(Some(patience))?;
        server.write_all(&codec::encode(&(RELEASE, job)))?;
        loop {
            match u8::deserialize_reader(&mut server)? {
                ALIVE => {}
                ASK => {
                    begun = true;
                    server.write_all(&[GO])?;
                }
                first => {
                    let mut reply = vec![first];
                    return server.read_to_end(&mut reply).map(|_| reply);
                }
            }
        }
    };
    let reply = talk().map_err(|error: io::Error| {
        let fate = if begun { "It may have carried out the command" } else { "Nothing was done" };
        match error.kind() {
            ErrorKind::WouldBlock => anyhow!(
                "the running desk was silent for {} s; resume or restart `desk serve`. {fate}",
                patience.as_secs()
            ),
            _ => anyhow!("{NO_ANSWER}. {fate}"),
        }
    })?;
    decode(reply)
}

/// Nothing follows a refusal, so that any release can read it.
fn send(result: &Result<Done, String>, mut to: impl Write) -> io::Result<()> {
    to.write_all(&codec::encode(result))?;
    let Ok(Done { output, .. }) = result else { return Ok(()) };
    to.write_all(&codec::bare(&(output.len() as u64)))?;
    to.write_all(output)
}

fn decode(mut reply: Vec<u8>) -> Result<Done> {
    let output = &mut reply.strip_prefix(&[codec::VERSION]).context(NO_ANSWER)?;
    let result = Result::<Done, String>::deserialize(output).context(NO_ANSWER)?;
    let done = result.map_err(|message| anyhow!(message))?;
    ensure!(u64::deserialize(output).is_ok_and(|len| len == output.len() as u64), NO_ANSWER);
    let head = reply.len() - output.len();
    reply.drain(..head);
    Ok(Done { output: reply, ..done })
}

/// Takes jobs one at a time, on threads of their own.
pub fn listen(service: Arc<Service>, url: String) -> Result<()> {
    let (home, place) = (service.home(), service.home().path().display());
    ensure!(connect(home).is_none(), "{place} is already being served; stop that process first");
    home.clone().owned().with_context(|| format!("can't use the folder {place}"))?;
    home.remove(SOCKET).ok();
    let listener = UnixListener::bind(path_in(home))
        .with_context(|| format!("can't listen on {place}/{SOCKET}"))?;
    fs::set_permissions(path_in(home), Permissions::from_mode(0o600))?;
    [SOCKET, Folder::ITSELF].into_iter().for_each(|name| home.blur(name));
    std::thread::spawn(move || {
        let turn = Arc::new(Mutex::new((service, url)));
        for client in listener.incoming().flatten() {
            let turn = turn.clone();
            if Arc::strong_count(&turn) <= MAX_CALLERS + 1 {
                std::thread::spawn(move || {
                    answer(&client, &turn).ok();
                    lanternwire_forget::wipe_stack();
                });
            }
        }
    });
    Ok(())
}

#[inline(never)]
fn answer(client: &UnixStream, turn: &Mutex<(Arc<Service>, String)>) -> Result<()> {
    client.set_read_timeout(Some(PATIENCE))?;
    client.set_write_timeout(Some(Duration::from_secs(30)))?;
    let mut from = BufReader::new(client).take(MAX_JOB);
    let [_, release] = <[u8; 2]>::deserialize_reader(&mut from)?;
    let result = match release == RELEASE {
        false => {
            Err(format!("the running desk is version 0.{RELEASE}; restart it with this program"))
        }
        true => {
            let job = Job::deserialize_reader(&mut from)?;
            let is_wanted = || {
                let gone =
                    |_| io::Error::other("this command was stopped too long, so nothing was done");
                { client }.write_all(&[ASK]).and_then(|()| from.read_exact(&mut [0])).map_err(gone)
            };
            beating(client, || {
                let (service, url) = &*turn.lock().unwrap_or_else(PoisonError::into_inner);
                job.run(service, Some(url), is_wanted).map_err(|error| error.to_string())
            })
        }
    };
    Ok(send(&result, client)?)
}

fn beating<T>(mut client: &UnixStream, work: impl FnOnce() -> T) -> T {
    let (working, done) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            while done.recv_timeout(BEAT) == Err(RecvTimeoutError::Timeout)
                && client.write_all(&[ALIVE]).is_ok()
            {}
        });
        let _working = working;
        work()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_pointer_width = "64")]
    fn a_backup_of_over_4_gib_can_be_sent() {
        // Nothing touches its pages, so it takes no memory.
        send(&Ok(Done { output: vec![0; (4 << 30) + 1], ..Done::default() }), io::sink()).unwrap();
    }

    #[test]
    fn a_refusal_can_be_read_by_a_release_that_has_other_answers() {
        let mut sent = Vec::new();
        send(&Err("restart it".into()), &mut sent).unwrap();
        assert_eq!(codec::decode::<Result<(), String>>(&sent).unwrap(), Err("restart it".into()));
    }

    #[test]
    fn an_output_that_is_cut_short_is_no_answer() {
        let mut sent = Vec::new();
        send(&Ok(Done { output: b"whole".into(), ..Done::default() }), &mut sent).unwrap();
        assert!((0..sent.len()).all(|len| decode(sent[..len].to_vec()).is_err()));
        assert_eq!(decode(sent).unwrap().output, b"whole");
    }
}
