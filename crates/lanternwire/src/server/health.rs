//! `health`: one quick question to the running process, and none to the network.

use std::path::Path;

use anyhow::{Context, Result, bail};
use serde_json::Value;

use super::Process;

pub fn check(home: &Path, must_be_ready: bool) -> Result<()> {
    let hindrance = if crate::coalition::is_awaited(home) {
        Some("the coalition is not founded yet")
    } else {
        let absent =
            || format!("no server is running in {}, or it is still starting", home.display());
        hindrance(&Process::find(home)?.with_context(absent)?.status()?)
    };
    match hindrance {
        Some(why) if must_be_ready => bail!("not ready: {why}"),
        Some(why) => println!("Alive, but not ready: {why}."),
        None => println!("Alive and ready."),
    }
    Ok(())
}

/// What keeps a server of any role from its job. Each role has only some of these fields.
fn hindrance(status: &Value) -> Option<&'static str> {
    let figure = |field: &str| status[field].as_u64().or(status[field].as_bool().map(u64::from));
    let lacks_quorum =
        figure("reaches_quorum") == Some(0) || figure("authorities_in_touch") < figure("quorum");
    let all = [
        (figure("disk_failed").or(figure("disk_failing")) == Some(1), "its disk takes no writes"),
        (figure("draining") == Some(1), "it is draining"),
        (figure("witnesses_heard") == Some(0), "no witness answers it"),
        (lacks_quorum, "too few authorities answer it"),
        (figure("ready") == Some(0), "it has not caught up, or has no key from its desk"),
    ];
    all.into_iter().find_map(|(holds, why)| holds.then_some(why))
}
