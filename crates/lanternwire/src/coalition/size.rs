//! Choosing parameters from the readership, and saying what they will cost.

use clap::value_parser;
use lanternwire_founding::Readership;
use lanternwire_protocol::{HOPS, MAX_AUTHORITIES, MAX_MAILBOXES, MAX_RELAYS, Params, Share};
use lanternwire_source::outlook;

/// The median slots for which a reply of 1,000 bytes takes to reach an open app.
const REPLY_SLOTS: u64 = 8;

/// A month's, at 40 a week.
const WORKING_HOURS: f64 = 170.0;

#[derive(clap::Args)]
pub struct Size {
    /// How many people use the members' apps on a usual day
    #[arg(long, default_value_t = 2_000_000, value_parser = readers)]
    readers: u64,
    /// For how many minutes a day a reader's app runs, in the background too. 1440 is for phones that never sleep
    #[arg(long, default_value_t = 15, value_parser = value_parser!(u32).range(1..=1440))]
    minutes: u32,
    /// How many relays volunteers will run
    #[arg(long, default_value_t = 300, value_parser = value_parser!(u32).range(HOPS as i64..=MAX_RELAYS as i64))]
    relays: u32,
    /// How many authorities there are
    #[arg(long, default_value_t = 9, value_parser = value_parser!(u32).range(1..=MAX_AUTHORITIES as i64))]
    pub seats: u32,
    /// How many newsrooms will take tips
    #[arg(long, default_value_t = 40, value_parser = value_parser!(u32).range(1..=(MAX_MAILBOXES - MAX_AUTHORITIES) as i64))]
    newsrooms: u32,
}

impl Size {
    /// Prints what it assumed, and what follows from that.
    pub fn choose(&self) -> Params {
        let Self { readers, minutes, relays, seats, newsrooms } = *self;
        let readership = Readership { readers, minutes, relays, seats, newsrooms };
        let params = readership.params();
        let Params { lanes, slot_rounds, least_line, mailbox_cells, .. } = params;
        let (forecast, slot_ms) = (readership.forecast(&params), slot_rounds * params.round_ms);
        let stored_share = f64::from(params.stored_share.0) / f64::from(Share::ALL.0);
        let (tip, reply) =
            (outlook(900, slot_ms).seconds.div_ceil(60), (REPLY_SLOTS * slot_ms).div_ceil(60_000));
        let [relay, desk, replica] =
            [forecast.relay_bytes, forecast.desk_bytes, forecast.replica_bytes].map(volume);
        println!(
            "For {readers} readers at {minutes} minutes a day, {relays} relays, {seats} seats and {newsrooms} newsrooms:"
        );
        println!(
            "  lanes = {lanes}, slot_rounds = {slot_rounds}, stored_share = {stored_share}, least_line = {least_line}, mailbox_cells = {mailbox_cells}\n"
        );
        println!("The width     follows the load, and is {} lanes on average", forecast.lanes);
        println!("The crowd     {:.0} phones share a batch, on average", forecast.crowd);
        println!("A surge       of {:.1} times the average load fills the relays", forecast.surge);
        println!(
            "Off screen    a short tip takes {tip} min of the app's running, and a reply {reply}"
        );
        println!(
            "A volunteer   sends up to {relay} a month, and needs {} Mbit/s",
            least_line / 125_000
        );
        println!(
            "A newsroom    fetches {desk} a month at its desk, and sends {replica} from each replica"
        );
        let upload = volume(
            lanternwire_desk::hourly_upload(&params, Readership::REPLICAS as usize) * WORKING_HOURS,
        );
        println!("Its desk      sends {upload} a month, if it is open for {WORKING_HOURS} hours");
        if readership.is_too_small(&params) {
            println!(
                "\nTHE CROWD IS TOO SMALL. In quiet hours under {} phones will share a batch, and no setting\n\
                 mends that. Find more members, or have the apps run for longer in the background.",
                Params::LEAST_CROWD
            );
        }
        if readership.lacks_relays(&params) {
            println!(
                "\nTHERE ARE TOO FEW RELAYS. In busy hours tips will be slow to leave. Find more volunteers."
            );
        }
        params
    }
}

fn readers(text: &str) -> Result<u64, &'static str> {
    let count = text.replace([',', '_', ' '], "").parse().ok();
    count
        .filter(|count| (1..=1_000_000_000).contains(count))
        .ok_or("write a whole number up to a billion, such as 250000")
}

fn volume(bytes: f64) -> String {
    if bytes < 1e12 {
        format!("{} GB", (bytes / 1e9).ceil())
    } else {
        format!("{:.1} TB", bytes / 1e12)
    }
}
