//! Work that takes seconds. Each piece is done by a new worker, which ends with it.

use js_sys::{Promise, Uint8Array};
use tokio::sync::oneshot;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::{JsFuture, spawn_local};

use crate::vault::{Key, Salt};
use crate::{BadPicture, SourceError};

#[wasm_bindgen]
extern "C" {
    /// Has another worker call the export of this name.
    #[wasm_bindgen(js_namespace = host)]
    fn delegate(export: &str, input: &[u8]) -> Promise;
}

/// Its input is a salt and a passphrase's letters.
#[wasm_bindgen(js_name = deriveKey)]
pub fn derive_key(input: &[u8]) -> Option<Vec<u8>> {
    let (salt, letters) = input.split_first_chunk()?;
    Some(Key::derive(str::from_utf8(letters).ok()?, *salt).0.0.to_vec())
}

#[wasm_bindgen(js_name = preparePicture)]
pub fn prepare_picture(file: &[u8]) -> Result<Vec<u8>, String> {
    lanternwire_picture::prepare(file).map(|it| it.jpeg().to_vec()).map_err(|why| why.to_string())
}

pub async fn key(letters: &str, salt: Salt) -> Result<[u8; 32], SourceError> {
    let key = run("deriveKey", [&salt, letters.as_bytes()].concat()).await;
    let why = "this browser has too little memory to check a passphrase; close some tabs";
    key.ok().and_then(|key| key.try_into().ok()).ok_or(SourceError::system(why))
}

/// A file that trips a decoder up ends only that worker.
pub async fn picture(file: Vec<u8>) -> Result<Vec<u8>, SourceError> {
    let failed = |why: Option<String>| why.map_or(BadPicture::Damaged.into(), SourceError::System);
    run("preparePicture", file).await.map_err(failed)
}

/// It fails with the export's own words, or with none if its worker failed.
async fn run(export: &'static str, input: Vec<u8>) -> Result<Vec<u8>, Option<String>> {
    // A handler's future must be `Send`, and a promise's is not.
    let (tell, told) = oneshot::channel();
    spawn_local(async move {
        let done = JsFuture::from(delegate(export, &input)).await.map(|output| {
            let output = Uint8Array::from(output);
            let copy = output.to_vec();
            output.fill(0, 0, output.length());
            copy
        });
        tell.send(done.map_err(|why| why.as_string())).ok();
    });
    told.await.unwrap_or(Err(None))
}
