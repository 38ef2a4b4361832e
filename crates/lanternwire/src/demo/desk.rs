//! The demo's newsroom.

use std::path::Path;

use anyhow::{Context, Result};
use lanternwire_founding::Coalition;
use lanternwire_inbox::{Config, Event, Inbox, Shown};
use lanternwire_machine::{Duration, Input, Io, Machine};
use lanternwire_message::MessageId;
use lanternwire_node::{Node, Options, Running};
use lanternwire_store::FileDisk;

use super::fleet::Fleet;

pub struct Desk(Running<Tray>);

struct Tray {
    inbox: Inbox,
    tips: Vec<Shown>,
}

impl Desk {
    pub fn start(folder: &Path, coalition: &Coalition, _: &mut Fleet) -> Result<Self> {
        let root = coalition.newsrooms[0].root.clone();
        let config =
            Config { work_bits: 8, ..Config::new(coalition.network.clone(), root.clone())? };
        let options = Options { identity: Some(root), ..Options::new(&coalition.network.params) };
        let open = |io: &mut Io| Inbox::open(config, io).map(|inbox| Tray { inbox, tips: vec![] });
        Ok(Self(Node::spawn(options, FileDisk::open(folder.join("desk"))?, open)?))
    }

    pub fn first_tip(&self) -> Result<Option<String>> {
        Ok(self.0.with(|tray, _| tray.tips.first().map(|tip| tip.text.clone()))?)
    }

    pub fn reply(&self, text: &'static str) -> Result<()> {
        self.0.with(|tray, io| {
            let tip = tray.tips.first().context("there is no tip to answer")?;
            Ok(tray.inbox.reply(&tip.thread, MessageId::random(io.rng), text)?)
        })?
    }
}

impl Machine for Tray {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.inbox.handle(input, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let wait = self.inbox.poll(io);
        self.inbox.show(io, |events| {
            for event in events {
                if let Event::Tip(tip) = event {
                    self.tips.push(tip.clone());
                }
            }
            true
        });
        wait
    }

    fn status(&self) -> serde_json::Value {
        self.inbox.status()
    }
}
