//! `/status` (JSON), `/metrics` (Prometheus text) and the dashboard, on loopback and off the node's thread.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use lanternwire_machine::Machine;
use lanternwire_web::{Server, harden};
use serde::Deserialize;
use serde_json::Value;
use tokio::sync::oneshot;

use crate::{Handle, dashboard};

pub const MEDIA_TYPE: &str = "text/plain; version=0.0.4";

/// Dropping this closes the port.
pub struct Serving {
    _stop: oneshot::Sender<()>,
}

pub fn serve<M: Machine + 'static>(
    server: Server,
    node: Handle<M>,
    round: Duration,
) -> std::io::Result<Serving> {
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
        .route("/metrics", page(MEDIA_TYPE, prometheus));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let routes = routes.merge(dashboard::routes(node, round, &runtime));
    let (stop, stopped) = oneshot::channel();
    std::thread::Builder::new().name("metrics".into()).spawn(move || {
        runtime.spawn(server.serve(harden(routes)));
        runtime.block_on(stopped).ok();
    })?;
    Ok(Serving { _stop: stop })
}

/// One part of `metrics.toml`. Its maps go by field.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Section {
    counters: BTreeMap<String, String>,
    gauges: BTreeMap<String, String>,
    states: BTreeMap<String, States>,
}

/// A field that holds one of a few words.
#[derive(Deserialize)]
struct States {
    help: String,
    values: Vec<String>,
}

static SECTIONS: LazyLock<BTreeMap<String, Section>> =
    LazyLock::new(|| toml::from_str(include_str!("metrics.toml")).expect("metrics.toml is sound"));

pub fn prometheus(status: &Value) -> String {
    let role = status["role"].as_str().unwrap_or_default();
    let parts = [
        ("every_role", "", status),
        (role, "", status),
        ("driver", "driver_", &status["driver"]),
        ("cap", "cap_", &status["cap"]),
    ];
    let texts = parts.map(|(name, prefix, fields)| Some(SECTIONS.get(name)?.text(prefix, fields)));
    let info = format!(
        "# HELP lanternwire_info The server's role and release.\n# TYPE lanternwire_info gauge\n\
         lanternwire_info{{role=\"{role}\",version=\"{}\"}} 1\n",
        env!("CARGO_PKG_VERSION")
    );
    texts.into_iter().flatten().chain([info]).collect()
}

impl Section {
    fn text(&self, prefix: &str, fields: &Value) -> String {
        let head = |name: &str, help, kind| format!("# HELP {name} {help}\n# TYPE {name} {kind}\n");
        let mut text = String::new();
        for (kind, suffix, all) in
            [("counter", "_total", &self.counters), ("gauge", "", &self.gauges)]
        {
            for (field, help) in all {
                let value = &fields[field];
                let Some(number) = value.as_f64().or(value.as_bool().map(f64::from)) else {
                    continue;
                };
                let (name, number) = match field.strip_suffix("_ms") {
                    Some(stem) => {
                        (format!("lanternwire_{prefix}{stem}_seconds{suffix}"), number / 1e3)
                    }
                    None => (format!("lanternwire_{prefix}{field}{suffix}"), number),
                };
                text += &format!("{}{name} {number}\n", head(&name, help, kind));
            }
        }
        for (field, States { help, values }) in &self.states {
            let name = format!("lanternwire_{prefix}{field}");
            text += &head(&name, help, "gauge");
            for value in values {
                text += &format!(
                    "{name}{{{field}=\"{value}\"}} {}\n",
                    u8::from(fields[field] == *value)
                );
            }
        }
        text
    }
}
