//! `/status` (JSON) and `/metrics` (Prometheus text), on loopback and off the node's thread.

use std::fmt::Write;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use lanternwire_machine::Machine;
use lanternwire_web::{Server, harden};
use serde_json::Value;
use tokio::sync::oneshot;

use crate::Handle;

/// Dropping this closes the port.
pub struct Serving {
    _stop: oneshot::Sender<()>,
}

pub fn serve<M: Machine + 'static>(server: Server, node: Handle<M>) -> std::io::Result<Serving> {
    let page = |kind: &'static str, render: fn(&Value) -> String| {
        let node = node.clone();
        // Waiting for the node blocks only this thread, and keeps scrapes to one at a time.
        get(move || async move {
            let status = node.status().map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
            Ok::<_, StatusCode>(([(header::CONTENT_TYPE, kind)], render(&status)))
        })
    };
    let routes = Router::new()
        .route("/status", page("application/json", Value::to_string))
        .route("/metrics", page("text/plain; version=0.0.4", prometheus));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (stop, stopped) = oneshot::channel();
    std::thread::Builder::new().name("metrics".into()).spawn(move || {
        runtime.spawn(server.serve(harden(routes)));
        runtime.block_on(stopped).ok();
    })?;
    Ok(Serving { _stop: stop })
}

/// The status's top-level numbers and flags, then the driver's.
fn prometheus(status: &Value) -> String {
    let mut text = String::new();
    for (prefix, fields) in [("", status), ("driver_", &status["driver"])] {
        for (name, value) in fields.as_object().into_iter().flatten() {
            if let Some(number) = value.as_f64().or(value.as_bool().map(f64::from)) {
                let name = name.replace(|c: char| !c.is_ascii_alphanumeric(), "_");
                writeln!(text, "lanternwire_{prefix}{name} {number}").expect("strings grow");
            }
        }
    }
    text
}
