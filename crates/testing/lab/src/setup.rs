//! What a host's processes share, through a folder that belongs to one run.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{Digest, codec};
use lanternwire_trial::{Cast, Node, Phase, Plan, Scenario};

use crate::hosts::Layout;

/// All that a host's command line says about the run. It is the same on every host.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Setup {
    pub scenario: String,
    pub phone_nodes: u32,
    pub layout: Layout,
}

/// What host 0 has found so far. It holds facts, and each host decides what follows from them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Roundup {
    /// When round 0 began. It also names the run.
    pub start_ms: u64,
    /// Every host has reported, and so has every node but those that start late.
    pub assembled: bool,
    pub zero_ms: Option<u64>,
    pub phase: Phase,
}

#[derive(Clone)]
pub struct Folder(pub PathBuf);

impl Setup {
    pub fn digest(&self) -> Digest {
        Digest::of("lanternwire/lab/setup", &[&codec::bare(self)])
    }

    pub fn cast(&self, start_ms: u64) -> Result<Arc<Cast>> {
        let mut plan = Plan::new(Scenario::parse(&self.scenario)?)?;
        plan.phone_nodes = self.phone_nodes;
        Ok(Arc::new(Cast::new(plan, start_ms, |node| self.layout.endpoint(node))?))
    }
}

impl Folder {
    /// A host that is started again during a run finds the same folder, and so its disks.
    pub fn create(data: &Path, setup: &Setup, start_ms: u64, host: usize) -> Result<Self> {
        let digest = setup.digest().to_string();
        let folder = Self(data.join(format!("run-{start_ms}-{digest:.8}-host-{host}")));
        make_folder(&folder.tapes())?;
        Ok(folder)
    }

    pub fn tapes(&self) -> PathBuf {
        self.0.join("tapes")
    }

    pub fn disk(&self, node: Node) -> PathBuf {
        self.0.join(node.to_string())
    }

    pub fn read<T: BorshDeserialize>(&self, name: &str) -> Result<T> {
        let path = self.0.join(name);
        let read = || anyhow::Ok(codec::decode(&fs::read(&path)?)?);
        read().with_context(|| format!("can't read {}", path.display()))
    }

    /// A reader sees the old value or the new one, never a part.
    pub fn write(&self, name: &str, value: &impl BorshSerialize) -> Result<()> {
        let (draft, path) = (self.0.join(format!("{name}.new")), self.0.join(name));
        let written =
            fs::write(&draft, codec::encode(value)).and_then(|()| fs::rename(draft, &path));
        written.with_context(|| format!("can't write {}", path.display()))
    }
}

pub fn make_folder(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("can't make the folder {}", path.display()))
}

/// Removes a folder, if it exists.
pub fn remove_folder(path: &Path) -> Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        other => other.with_context(|| format!("can't remove {}", path.display())),
    }
}
