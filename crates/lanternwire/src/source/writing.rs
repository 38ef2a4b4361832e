//! What a command sends, and what it says of that beforehand.

use std::io::Read as _;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use lanternwire_node::files;
use lanternwire_source::{Body, MAX_FILE, Picture, Source, outlook};
use serde_json::json;

use super::session::Output;
use crate::typed::Text;

pub const PICTURE_RISK: &str = "What a picture shows can identify you: a name, a watermark, a \
    reflection or a room. It also hides among far fewer phones than a short text, if someone both \
    watches the network and has broken into the newsroom's mailbox.";

#[derive(clap::Args)]
pub struct Writing {
    #[command(flatten)]
    text: Text,
    /// Attach a small copy of this picture, as `source picture` shows it. It needs no text, and
    /// standard input is then read only for `-`
    #[arg(long, value_name = "FILE")]
    picture: Option<PathBuf>,
    /// Send a picture or a long text without asking
    #[arg(long)]
    yes: bool,
}

/// The same, with its picture made.
pub struct Prepared {
    text: Text,
    picture: Option<Picture>,
    pub yes: bool,
}

impl Writing {
    /// Call it before the phone is opened, so that a bad file is refused with no connection made.
    pub fn prepare(self) -> Result<Prepared> {
        let picture = self.picture.as_deref().map(picture_in).transpose()?;
        Ok(Prepared { text: self.text, picture, yes: self.yes })
    }
}

impl Prepared {
    pub fn read(self) -> Result<Body> {
        Ok(match self.picture {
            None => self.text.read()?.into(),
            Some(picture) => picture.with_text(self.text.read_if_any()?),
        })
    }
}

fn picture_in(path: &Path) -> Result<Picture> {
    let read = || {
        let mut file = Vec::new();
        std::fs::File::open(path)?.take(MAX_FILE as u64 + 1).read_to_end(&mut file)?;
        anyhow::Ok(Picture::prepare(file)?)
    };
    read().with_context(|| format!("can't use {}", path.display()))
}

/// Writes what would be sent of a picture, and says its wait and its risk.
pub fn preview(source: &Source, file: &Path, out: &Path, output: Output) -> Result<()> {
    let picture = picture_in(file)?;
    let (jpeg, width, height) = (picture.jpeg(), picture.width(), picture.height());
    files::write_secret(out, &jpeg)?;
    let (bytes, seconds) =
        (jpeg.len(), outlook(jpeg.len() as u32, source.status()?.packet_ms).seconds);
    let words = format!(
        "{} is just what the newsroom would see: {width} by {height} pixels, in {} KiB. It takes \
         about {} min to send.\n{PICTURE_RISK}",
        out.display(),
        bytes.div_ceil(1024),
        seconds.div_ceil(60)
    );
    output.print(
        &json!({ "width": width, "height": height, "bytes": bytes, "seconds": seconds }),
        &words,
    )
}
