//! The table of shared deadlines in `docs/spec/timers.md` is what [`Schedule`] says. After a change,
//! `UPDATE_VECTORS=1` writes it anew.

use std::time::Duration;

use lanternwire_protocol::{Params, Round, Schedule, Step};

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/spec/timers.md");
const HEAD: &str = "| Who | Deadline | Rounds | What happens |\n| --- | --- | --- | --- |\n";
const R: Round = Round(0);

#[rustfmt::skip]
fn table() -> String {
    let params = Params::default();
    let schedule = params.schedule();
    let rounds = |time: Duration| (time.div_duration_f64(params.round()) * 1000.0).round() / 1000.0;
    let slots = schedule.slots();
    let rows = [
        ("relay", "Its grant for a round", format!("{} into the round before", rounds(schedule.granting())), "Mates are shown it"),
        ("entry", "A round's placard", format!("{} into the round before, or up to the first slot while a grant is missing", rounds(schedule.posting())), "Mates and witnesses are shown it"),
        ("witness", "A round's placard", format!("{} into `r`, or {} before it if the last round had none", rounds(schedule.listing()), rounds(schedule.relisting())), "Lists the cascade as closed for that round"),
        ("phone", "Its slot", format!("{} to {} into `r`", rounds(slots.start), rounds(slots.end)), "Asks a gateway for the placard"),
        ("gateway", "The next round's credit", format!("from {} into the round before, every {}", rounds(schedule.knocking()), rounds(schedule.knock_gap())), "Asks the entry"),
        ("entry", "Gathering work", rounds(schedule.step()).to_string(), "Does it together"),
        ("gateway", "Gathering packets", rounds(schedule.bundling()).to_string(), "Sends them to the entry together"),
        ("gateway", "A request that it holds", rounds(schedule.holding()).to_string(), "Ends it with `Pending`, and keeps what comes for a `Collect`"),
        ("gateway", "The same, while connections are scarce", rounds(schedule.brief_holding()).to_string(), "The same. An upload ends with its token"),
        ("phone", "Its return, once it has been put off", format!("`r` + {} to {}", f64::from(Schedule::RETURNS.start) / 100.0, f64::from(Schedule::RETURNS.end) / 100.0), "Sends `Collect` to the same seat"),
        ("phone", "A placard, or the entry's token", "a second, or half of what is left of `r` if that is less".into(), "Calls another seat"),
        ("gateway", "News of a step, once `r` is over", format!("{} awake", rounds(schedule.standstill())), "Tells its phones that the batch has stopped"),
        ("phone", "Its receipt, or the answer of a batch that has stopped", format!("`r` + 1.{} to 1.{}", Schedule::RIDES.start, Schedule::RIDES.end), "[Rides](phones.md#rides)"),
        ("phone", "Any token", format!("`r` + {}", Schedule::GIVEN_UP_BY / 100), "Hangs up"),
        ("entry", "A batch that is still out", Schedule::JOURNEY_ROUNDS.to_string(), "Closes its next round"),
        ("phone", "Its answer", format!("`r` + {}", Schedule::COLLECTED_FROM / 100), "Asks another seat, and a further one each half round"),
        ("phone", "Its answer from any gateway", format!("`r` + {}", f64::from(Schedule::OVERDUE_FROM) / 100.0), "A sample ask the witnesses"),
        ("phone", "The same, outside the sample", format!("by `r` + {}", Schedule::ASKED_BY / 100), "Asks the witnesses"),
        ("phone", "A verdict from a gateway or a witness", format!("by `r` + {}", f64::from(Schedule::ENTRY_ASKED.end) / 100.0), "Asks the entry, twice at most"),
        ("both ends of a link", "The step that it owes", format!("{} awake, or {} for step 6", rounds(schedule.link_time(Step::LAST)), rounds(schedule.link_time(Step::DELIVERED))), "Sign a notice, and grant no round while it stands"),
        ("relay, witness", "The limits of steps 1 to 10", format!("`r` + {} to `r` + {}, a round apart", Schedule::limit(R, Step::FIRST), Schedule::limit(R, Step::LAST)), "Nobody signs the step any more, and the batch is lost"),
        ("relay", "Between reminders", rounds(schedule.nudge()).to_string(), "Repeats its newest step, and asks for what it is owed. The exit tries another replica, or a mate"),
        ("exit", "A mailbox", format!("1 unhindered, and {} more for 6 MB of slices. Earlier batches' slices add their transit, if they were still awaited from mailboxes that aren't down. A mailbox is down if it failed last time, or is a witness that has sent no `Pong` for 3 rounds while most have. Those have {} awake, and more only for their own slices. Never past step 6's limit", rounds(schedule.transit(6_000_000)), rounds(schedule.nudge())), "Signs a notice for the slice, and returns the rest"),
        ("anyone", "Delivery", format!("`r` + {}", Schedule::DELIVERY_ROUNDS), "The packet has arrived, or is owed a verdict, which its phone has by `r` + 12"),
        ("entry", "Answers held for phones", format!("the end of `r` + {}, or of the round after they came", Schedule::OVERDUE_FROM / 100), "Only the verdict can be shown"),
        ("phone", "An answer that a witness says is back", (f64::from(Schedule::LAST_CALL) / 100.0).to_string(), "Complains"),
        ("witness", "A step's limit", "1 after it".into(), "Signs `Seen`, having asked all five"),
        ("phone", "A final verdict", format!("by `r` + {}", f64::from(Schedule::ALL_ASKED.end) / 100.0), "Asks every witness"),
        ("phone", "The same", format!("`r` + {}", f64::from(Schedule::SETTLED_BY) / 100.0), "Takes the best that it has been given"),
        ("relay", "A lost batch or a failed slice", format!("the end of `r` + {}", Schedule::last_held(R)), "Lets it go"),
        ("witness", "Asking a relay", format!("{} awake, and until `r` + {}", Schedule::ASKING_ROUNDS, Schedule::SILENCE_ROUNDS), "[Reports silence](isolation.md#silence)"),
        ("mailbox", "A slice", format!("`r` ± {}", Schedule::SLICE_ROUNDS), "Ignores it"),
        ("witness", "Counting on an answer at once", format!("`r` + {}", Schedule::PROMPT_ROUNDS), "Allows for the relay's queue"),
        ("relay", "Answering at once", format!("`r` + {}", Schedule::RECENT_ROUNDS), "Questions wait their turn"),
        ("relay", "A drain takes effect", Schedule::DRAIN_ROUNDS.to_string(), "It grants no more"),
    ];
    rows.map(|(who, what, when, then)| format!("| {who} | {what} | {when} | {then} |\n")).concat()
}

#[test]
fn the_page_of_timers_shows_the_schedule() {
    let page = std::fs::read_to_string(PAGE).unwrap();
    let (before, rest) = page.split_once(HEAD).unwrap();
    let (_, after) = rest.split_once("\n\n").unwrap();
    let made = format!("{before}{HEAD}{}\n{after}", table());
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        return std::fs::write(PAGE, made).unwrap();
    }
    assert!(
        page == made,
        "docs/spec/timers.md is stale: run `UPDATE_VECTORS=1 cargo test -p lanternwire-protocol timers::`"
    );
}
