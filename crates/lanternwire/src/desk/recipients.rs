//! The commands for the reporters and teams on a newsroom's card.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_desk::{Desk, Error, Login, RecipientView};
use lanternwire_machine::Io;
use lanternwire_web::inert;
use serde_json::json;

use super::job::say;

#[derive(Clone, clap::Subcommand, BorshSerialize, BorshDeserialize)]
pub enum RecipientCommand {
    /// Show them, with the staff who see their tips
    List,
    /// List one on the newsroom's card, which is public, or change one of the same name
    Add {
        #[arg(value_name = "NAME")]
        recipient: String,
        /// A line for sources, such as "Courts and police"
        #[arg(long, default_value = "", hide_default_value = true)]
        about: String,
        /// A colleague who sees those tips. Give it once for each
        #[arg(long, required = true, value_name = "COLLEAGUE")]
        staff: Vec<String>,
    },
    /// Take one off the card. Conversations that have begun go on
    Remove {
        #[arg(value_name = "NAME")]
        recipient: String,
    },
}

impl RecipientCommand {
    pub fn perform(
        self,
        desk: &mut Desk,
        login: &Login,
        json: bool,
        io: &mut Io,
    ) -> Result<Vec<u8>, Error> {
        match self {
            Self::List => {}
            Self::Add { recipient, about, staff } => {
                desk.add_recipient(login, (&recipient, &about), &staff, io)?
            }
            Self::Remove { recipient } => desk.remove_recipient(login, &recipient, io)?,
        }
        let all = desk.report(login)?.recipients;
        let line = |RecipientView { name, about, staff }: &RecipientView| {
            inert::terminal(&format!("{name:<24} {about:<32} seen by {}\n", staff.join(", ")))
        };
        let text = if all.is_empty() {
            "Nobody is listed.".into()
        } else {
            all.iter().map(line).collect()
        };
        Ok(say(json, &json!({ "recipients": all }), text))
    }
}
