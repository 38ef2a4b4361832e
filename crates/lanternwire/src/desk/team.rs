//! The commands for a desk's staff: second factors, rights, and the log.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_desk::{Day, Desk, Entry, Error, Login, SET_UP_DAYS};
use lanternwire_machine::Io;
use serde_json::json;

use super::job::say;

#[derive(Clone, clap::Subcommand, BorshSerialize, BorshDeserialize)]
pub enum TeamCommand {
    /// Set up the codes of an authenticator app, which signing in then needs too
    #[command(subcommand)]
    SecondFactor(FactorCommand),
    /// Say whether a colleague may export, and whether they may delete and erase
    #[command(group = clap::ArgGroup::new("rights").required(true).multiple(true))]
    Permit {
        colleague: String,
        #[arg(long, group = "rights", value_name = "yes|no", value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true)]
        export: Option<bool>,
        #[arg(long, group = "rights", value_name = "yes|no", value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true)]
        erase: Option<bool>,
    },
    /// Show who has exported, deleted or erased threads, by day
    Log,
}

#[derive(Clone, clap::Subcommand, BorshSerialize, BorshDeserialize)]
pub enum FactorCommand {
    /// Show a new key for your app. Nothing changes until you confirm it
    Begin,
    /// Turn it on with the code that the app shows, and print your recovery codes
    Confirm {
        #[arg(value_name = "CODE")]
        first_code: String,
    },
    /// Print a ticket, which as LANTERNWIRE_CODE stands for your code in commands until midnight UTC
    Ticket,
    /// Print the code that a colleague needs for their first sign-in over HTTPS
    Invite { colleague: String },
    /// Turn yours off, or as an administrator a colleague's
    Off { colleague: Option<String> },
    /// Let nobody use the desk until they have one
    Require {
        #[arg(long)]
        undo: bool,
    },
}

impl TeamCommand {
    pub fn perform(
        self,
        desk: &mut Desk,
        login: &Login,
        json: bool,
        io: &mut Io,
    ) -> Result<Vec<u8>, Error> {
        match self {
            Self::SecondFactor(FactorCommand::Begin) => {
                let offer = desk.offer_factor(login, io)?;
                let text = format!(
                    "{}\nScan that with an authenticator app, or type in the key {}\nThen run `lanternwire desk second-factor confirm CODE`.",
                    offer.as_blocks(),
                    offer.secret
                );
                return Ok(say(json, &offer, text));
            }
            Self::SecondFactor(FactorCommand::Confirm { first_code }) => {
                let (codes, _) = desk.confirm_factor(login, &first_code, io)?;
                let text = format!(
                    "{}\n\nIt is on. Write these recovery codes down. Each stands for a code once, and they are not shown again.",
                    codes.join("\n")
                );
                return Ok(say(json, &json!({ "recovery_codes": codes }), text));
            }
            Self::SecondFactor(FactorCommand::Ticket) => {
                let ticket = desk.ticket(login, io)?;
                return Ok(say(
                    json,
                    &json!({ "ticket": ticket }),
                    ticket.clone().unwrap_or_default(),
                ));
            }
            Self::SecondFactor(FactorCommand::Invite { colleague }) => {
                let code = desk.set_up_code(login, &colleague, io)?;
                let text = format!(
                    "{code}\n\nGive them that by another way than their passphrase. It works once, for {SET_UP_DAYS} days."
                );
                return Ok(say(json, &json!({ "set_up_code": code }), text));
            }
            Self::Log => {
                let entries = desk.log(login)?;
                return Ok(say(
                    json,
                    &json!({ "entries": entries, "zone": Day::ZONE }),
                    log(&entries),
                ));
            }
            Self::SecondFactor(FactorCommand::Off { colleague }) => {
                desk.remove_factor(login, colleague.as_deref().unwrap_or(login.name()), io)?;
            }
            Self::SecondFactor(FactorCommand::Require { undo }) => {
                desk.require_factor(login, !undo, io)?
            }
            Self::Permit { colleague, export, erase } => {
                desk.permit(login, &colleague, (export, erase), io)?
            }
        }
        Ok(say(json, &json!({ "done": true }), "Done.".into()))
    }
}

fn log(entries: &[Entry]) -> String {
    let line = |entry: &Entry| {
        let named = if entry.threads.is_empty() {
            String::new()
        } else {
            format!(": {}", entry.threads.join(", "))
        };
        format!("{} {}  {} {}{named}\n", entry.day, Day::ZONE, entry.by, entry.in_words())
    };
    if entries.is_empty() { "Nothing yet.".into() } else { entries.iter().map(line).collect() }
}
