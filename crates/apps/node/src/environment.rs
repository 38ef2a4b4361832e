//! A server's settings, from its file and then from variables such as `LANTERNWIRE_NODE_LISTEN`.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::Path;

use toml::{Table, Value};

use crate::Settings;
use crate::files::{self, FileError};

/// Every variable with this prefix must name a setting, so that a slip is noticed.
const PREFIX: &str = "LANTERNWIRE_NODE_";

/// Checked settings. An empty variable counts as none, since Compose passes those on.
pub fn settings(
    file: &Path,
    variables: impl IntoIterator<Item = (OsString, OsString)>,
) -> Result<Settings, FileError> {
    let mut settings: Settings = files::read_toml(file)?;
    let texts = variables.into_iter().map(|(name, text)| (name.to_string_lossy().into(), text));
    let mut given: BTreeMap<String, _> = texts.collect();
    given.retain(|name, text| name.starts_with(PREFIX) && !text.is_empty());
    for (name, text) in &given {
        let set = text.to_str().ok_or("it is not UTF-8".into());
        let set = set.and_then(|text| with(&settings, &name[PREFIX.len()..].to_lowercase(), text));
        settings = set.map_err(|problem| FileError::new(Path::new(name), problem))?;
    }
    let blame = |problem: String| match Vec::from_iter(given.into_keys()).join(", ") {
        names if names.is_empty() => problem,
        names => format!("{problem} (read together with {names})"),
    };
    settings.check().map_err(|problem| FileError::new(file, blame(problem)))?;
    Ok(settings)
}

/// The text is read as whichever the setting takes: a number or a truth, a text, or a list with commas.
fn with(settings: &Settings, name: &str, text: &str) -> Result<Settings, String> {
    if name == "role" {
        return Err("the role goes with the folder's keys, so only node.toml sets it".into());
    }
    let read = |value: Value| {
        let mut table = Table::try_from(settings).expect("settings are plain values");
        table.insert(name.into(), value);
        table.try_into().map_err(|why: toml::de::Error| why.message().to_owned())
    };
    let plain = text.parse().map(Value::Integer).or(text.parse().map(Value::Boolean));
    let list = Vec::from_iter(text.split(',').map(str::trim));
    read(plain.unwrap_or(text.into()))
        .or_else(|why| read(text.into()).or_else(|_| read(list.into())).map_err(|_| why))
}
