//! The calls that block elsewhere, as a browser's worker makes them. See `platform/browser.rs`.

use std::cell::{Cell, RefCell};
use std::sync::mpsc::{Receiver, RecvTimeoutError, TryRecvError};

use lanternwire_crypto::Secret;
use lanternwire_protocol::Network;
use zeroize::Zeroizing;

use super::evidence::Picture;
use super::{Source, kept, once_sent, traced};
use crate::phrase::spellings;
use crate::vault::{Key, Salt};
use crate::worker::{Running, next_turn, slow};
use crate::{SourceError, Trace};

/// What a response must wait for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Wait {
    Change,
    /// It must be sealed too, since a closed tab loses the keys that seal it.
    Message,
}

thread_local! {
    static WAIT: Cell<Option<Wait>> = const { Cell::new(None) };
    static KEYS: RefCell<Vec<(Zeroizing<String>, Key)>> = const { RefCell::new(Vec::new()) };
}

impl Source {
    pub(crate) fn in_worker(network: Network, node: Running) -> Self {
        Self { network, proxy: None, node }
    }

    pub(crate) fn await_message(&self) -> Result<(), SourceError> {
        WAIT.set(Some(Wait::Message));
        Ok(())
    }

    pub(super) fn await_kept(&self) -> Result<(), SourceError> {
        WAIT.set(WAIT.get().max(Some(Wait::Change)));
        Ok(())
    }
}

/// Makes the wait that the calls since the last `await` have left undone.
pub async fn stored(source: &Source) -> Result<(), SourceError> {
    let Some(wait) = WAIT.take() else { return Ok(()) };
    if wait == Wait::Message {
        sealed(source).await?;
    }
    let result = kept(answer(source.with(|phone, _| Ok(phone.when_kept()))?).await);
    if wait == Wait::Message { result.map_err(once_sent) } else { result }
}

/// Waits for the newsroom's work on what has been sent, which a lock would put off until the next unlock.
pub async fn sealed(source: &Source) -> Result<(), SourceError> {
    while source.with(|phone, io| Ok(phone.has_unsealed() && phone.seal_next(io)))? {
        next_turn().await;
    }
    Ok(())
}

pub async fn trace(source: &Source, thread: u32) -> Result<Trace, SourceError> {
    traced(answer(source.ask_trace(thread)?).await.ok_or(RecvTimeoutError::Disconnected))
}

async fn answer<T>(from: Receiver<T>) -> Option<T> {
    loop {
        match from.try_recv() {
            Err(TryRecvError::Empty) => {}
            decided => return decided.ok(),
        }
        next_turn().await;
    }
}

/// While this lives, [`key`] has a passphrase's keys at hand.
pub struct Keys;

impl Drop for Keys {
    fn drop(&mut self) {
        KEYS.take();
    }
}

/// It fails if a lock or a wipe overtakes it.
pub async fn keys_for(source: &Source, passphrase: &str) -> Result<Keys, SourceError> {
    let (closings, salt) = source.with(|phone, _| Ok((phone.closings(), phone.salt())))?;
    let mut keys = Vec::new();
    for letters in spellings(passphrase) {
        let secret = slow::key(&letters, salt).await?;
        keys.push((letters, Key(Secret(secret), salt)));
    }
    if source.closings()? != closings {
        return Err(SourceError::Locked);
    }
    KEYS.set(keys);
    Ok(Keys)
}

pub fn key(letters: &str, salt: Salt) -> Key {
    KEYS.with_borrow(|keys| {
        let ready = keys.iter().find(|(of, key)| **of == letters && key.1 == salt);
        Key(ready.expect("each handler that takes a passphrase calls `keys_for`").1.0.clone(), salt)
    })
}

pub async fn picture(file: Vec<u8>) -> Result<Picture, SourceError> {
    Ok(Picture(lanternwire_picture::Picture::from_prepared(slow::picture(file).await?)?))
}
