//! `lanternwire verify`: checks an exhibit against the genesis, with no network.

use std::path::PathBuf;

use anyhow::{Context, Result};
use lanternwire_node::files;
use lanternwire_status::Account;
use serde_json::json;

#[derive(clap::Args)]
#[command(after_help = "\
Exhibits come from a witness's status page and from `lanternwire source trace`.

Exit codes: 0 the exhibit holds, 1 it doesn't or can't be read, 2 wrong arguments.")]
pub struct Args {
    /// The receipt, verdict or proof
    file: PathBuf,
    /// The coalition's genesis file
    #[arg(long, env = "LANTERNWIRE_GENESIS", value_name = "FILE")]
    genesis: PathBuf,
    /// Also trust the keys that an exported genesis retires, for an exhibit made before they were
    #[arg(long)]
    old_keys: bool,
    /// Print JSON, also when the exhibit doesn't hold
    #[arg(long)]
    json: bool,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let checked = self.check();
        match (&checked, self.json) {
            (Ok(account), false) => println!("{account}"),
            (Ok(account), true) => {
                let mut value = json!(account);
                value["holds"] = true.into();
                println!("{value}");
            }
            (Err(error), true) => {
                println!("{}", json!({ "holds": false, "error": format!("{error:#}") }))
            }
            (Err(_), false) => {}
        }
        checked.map(drop)
    }

    fn check(&self) -> Result<Account> {
        let (network, name) = (files::read_genesis(&self.genesis)?, self.file.display());
        let network = if self.old_keys { network.without_checkpoint() } else { network };
        let exhibit = files::read_value(&self.file, "a receipt, verdict or proof")?;
        Account::check(&network, exhibit)
            .with_context(|| format!("{name} does NOT hold, and shows nothing against anyone"))
    }
}
