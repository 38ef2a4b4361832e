//! A form's choice of newsroom.
//!
//! A network that has been put back may give a number to another newsroom while a source is typing.
//! So a choice also has a print of the name that its form showed.

use std::fmt;

use lanternwire_crypto::Digest;
use serde::Deserialize;

use crate::Newsroom;

#[derive(Clone, Deserialize)]
#[serde(try_from = "String")]
pub struct Choice {
    id: u16,
    print: Option<u64>,
}

impl Choice {
    pub fn of(newsroom: &Newsroom) -> Self {
        let digest = Digest::of("lanternwire/1/chosen-name", &[newsroom.name.as_bytes()]);
        Self { id: newsroom.id, print: digest.0.first_chunk().copied().map(u64::from_le_bytes) }
    }

    /// Its number, unless that is now listed under another name.
    pub fn among(&self, listed: &[Newsroom]) -> Option<u16> {
        let now = listed.iter().find(|one| one.id == self.id).and_then(|one| Self::of(one).print);
        self.print.zip(now).is_none_or(|(shown, now)| shown == now).then_some(self.id)
    }
}

impl fmt::Display for Choice {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.id)?;
        self.print.map_or(Ok(()), |print| write!(f, "-{print}"))
    }
}

impl TryFrom<String> for Choice {
    type Error = std::num::ParseIntError;

    fn try_from(value: String) -> Result<Self, Self::Error> {
        Ok(match value.split_once('-') {
            Some((id, print)) => Self { id: id.parse()?, print: Some(print.parse()?) },
            None => Self { id: value.parse()?, print: None },
        })
    }
}
