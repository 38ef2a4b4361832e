//! What the host calls.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::Request;
use lanternwire_protocol::{GenesisFile, codec};
use tower_service::Service;
use wasm_bindgen::prelude::*;

use super::{BlockDisk, Running, drive};
use crate::{Source, SourceError, page};

const IDLE_LIMIT: Duration = Duration::from_secs(15 * 60);

/// How long every phone runs on once none of its tabs is in sight.
const RUN_ON_MS: u64 = 25_000;

/// The stored blocks, on their way to a phone.
#[wasm_bindgen]
#[derive(Default)]
pub struct Files(BlockDisk);

#[wasm_bindgen]
impl Files {
    #[wasm_bindgen(constructor)]
    pub fn new() -> Self {
        Self::default()
    }

    pub fn load(&mut self, file: String, index: usize, block: &[u8]) {
        self.0.load(file, index, block);
    }
}

#[wasm_bindgen]
pub struct Phone {
    source: Arc<Source>,
    page: Router,
}

#[wasm_bindgen(getter_with_clone)]
pub struct Reply {
    pub status: u16,
    /// Names and values in turn.
    pub headers: Vec<String>,
    pub body: Vec<u8>,
}

#[wasm_bindgen]
impl Phone {
    /// It starts locked and suspended.
    #[wasm_bindgen(constructor)]
    pub fn new(genesis: &[u8], files: Files) -> Result<Self, JsError> {
        let bad = |cause: &dyn std::fmt::Display| SourceError::Genesis(cause.to_string());
        let signed: GenesisFile = codec::decode(genesis).map_err(|cause| bad(&cause))?;
        let network = signed.verify().map_err(|cause| bad(&cause))?;
        let running = Running::start(network.clone(), files.0)?;
        let source = Arc::new(Source::in_worker(network, running));
        let page = page::routes(source.clone(), IDLE_LIMIT).merge(lanternwire_web::base_assets());
        Ok(Self { source, page })
    }

    /// Gives the host what is to be stored and sent, and returns the milliseconds until the next turn.
    pub fn turn(&self) -> f64 {
        super::turn().as_secs_f64() * 1000.0
    }

    pub fn show(&self) -> Result<(), JsError> {
        Ok(self.source.resume()?)
    }

    /// A vault that can't be written says so on the page.
    pub fn hide(&self) {
        self.source.suspend_after(RUN_ON_MS).ok();
    }

    #[wasm_bindgen(js_name = changeNetwork)]
    pub fn change_network(&self, available: bool) -> Result<(), JsError> {
        Ok(self.source.network_changed(available)?)
    }

    #[wasm_bindgen(js_name = hearHead)]
    pub fn hear_head(&self, serial: u32, status: u16, media_type: &str) {
        drive(|driver| driver.calls.hear_head(serial, status, media_type));
    }

    pub fn hear(&self, serial: u32, bytes: &[u8]) {
        drive(|it| it.calls.hear(serial, bytes, &mut it.hosted, &mut it.lent.io()));
    }

    #[wasm_bindgen(js_name = hearEnd)]
    pub fn hear_end(&self, serial: u32) {
        drive(|driver| driver.calls.end(serial));
    }

    /// Answers a request as `source serve` would.
    pub async fn serve(
        &self,
        method: String,
        target: String,
        headers: Vec<String>,
        body: Vec<u8>,
    ) -> Result<Reply, JsError> {
        let mut request = Request::builder().method(&*method).uri(target);
        for [name, value] in headers.as_chunks().0 {
            request = request.header(name, value);
        }
        let Ok(response) = self.page.clone().call(request.body(Body::from(body))?).await;
        let (head, body) = response.into_parts();
        let fields =
            head.headers.iter().flat_map(|(name, value)| [name.as_ref(), value.as_bytes()]);
        let headers = fields.map(|text| String::from_utf8_lossy(text).into()).collect();
        let body = to_bytes(body, usize::MAX).await?.into();
        Ok(Reply { status: head.status.as_u16(), headers, body })
    }
}
