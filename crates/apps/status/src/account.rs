//! What a checked exhibit shows, in words for someone who has not read the specification.

use std::fmt;

use lanternwire_evidence::{
    BadClaim, Blame, Conviction, Outcome, Weight, check_kept_acceptance, check_verdict, judge,
};
use lanternwire_protocol::{
    BadDirectory, BatchId, Certified, Exhibit, MailboxId, Network, NodeId, Notice, Owed, Proof,
    Reason, Receipt, Refusal, Roster, Signed, Stall, Step, Verdict, Word,
};
use lanternwire_web::inert;

/// It can only be made from something that has been checked.
#[derive(Clone, Debug, serde::Serialize)]
#[non_exhaustive]
pub struct Account {
    /// `accepted`, `delivered`, `arrived`, `returned`, `stalled`, `doubled` or `lie`.
    pub kind: &'static str,
    pub batch: BatchId,
    pub headline: String,
    /// What was signed, in order.
    pub steps: Vec<String>,
    pub meaning: &'static str,
    /// The relays that it names as at fault or, for a link, as possibly so.
    pub named: Vec<NodeId>,
}

#[derive(Debug, thiserror::Error)]
pub enum BadExhibit {
    #[error("{0}; check that the genesis is that of the network it came from")]
    Directory(#[from] BadDirectory),
    #[error("{0}; check that the genesis is that of the network it came from")]
    Network(BadClaim),
    #[error("{0}; if you know that the exhibit is older than that change of keys, give --old-keys")]
    Retired(BadDirectory),
    #[error(transparent)]
    Claim(BadClaim),
}

fn trusted(network: &Network, directory: Certified) -> Result<Roster, BadExhibit> {
    let roster = directory.verify(network)?;
    match network.check_against_checkpoint(&roster) {
        Err(why @ BadDirectory::Retired(_)) => Err(BadExhibit::Retired(why)),
        checked => Ok(checked.map(|()| roster)?),
    }
}

impl From<BadClaim> for BadExhibit {
    fn from(cause: BadClaim) -> Self {
        if cause == BadClaim::Network { Self::Network(cause) } else { Self::Claim(cause) }
    }
}

impl Account {
    pub fn check(network: &Network, exhibit: Exhibit) -> Result<Self, BadExhibit> {
        match exhibit {
            Exhibit::Proof(proof) => Ok(Self::of_lie(&judge(network.id(), &proof)?)),
            Exhibit::Receipt { directory, packet, acceptance } => {
                check_kept_acceptance(&trusted(network, *directory)?, packet, &acceptance)?;
                let receipt = &acceptance.receipt;
                Ok(Self {
                    kind: "accepted",
                    batch: receipt.body.batch,
                    headline: format!(
                        "Relay {} accepted packet {}.",
                        receipt.signer.short(),
                        packet.short()
                    ),
                    steps: vec![
                        signed_for(receipt),
                        "The packet is among those that it took.".into(),
                    ],
                    meaning: "The packet must reach its mailbox within 10 rounds, or a verdict must name the link at fault.",
                    named: Vec::new(),
                })
            }
            Exhibit::Verdict { directory, verdict } => {
                let roster = trusted(network, *directory)?;
                let outcome = check_verdict(network, &roster, &verdict)?;
                Ok(Self::of_verdict(&roster, &verdict, &outcome))
            }
        }
    }

    pub fn of_lie(conviction: &Conviction) -> Self {
        let opened = "The packet's sender has revealed the secret of this one layer, so anyone can \
                      work out what the relay had to";
        let steps = match conviction.proof() {
            Proof::Omission(omission) => vec![
                signed_for(&omission.opening.receipt),
                format!(
                    "Packet number {} is among those that it took.",
                    omission.opening.path.first + 1
                ),
                format!("{opened} pass on."),
                "That is not among the packets that it signed for passing on.".into(),
            ],
            Proof::Garbling(garbling) => vec![
                signed_for(&garbling.opening.receipt),
                "It also signed for the answers that it took back, and those that it handed on."
                    .into(),
                format!("{opened} hand on."),
                format!(
                    "The answer that it signed for packet number {} is another.",
                    garbling.opening.path.first + 1
                ),
            ],
            Proof::ReceiptFork(both) => vec![
                signed_for(&both[0]),
                format!(
                    "Without restarting, it signed a different receipt, {}.",
                    both[1].digest().short()
                ),
            ],
            Proof::ReturnFork(both) => vec![
                format!(
                    "It signed for one set of answers, in return {}.",
                    both[0].digest().short()
                ),
                format!(
                    "Without restarting, it signed for another, in return {}.",
                    both[1].digest().short()
                ),
            ],
        };
        let (relay, hop) = (conviction.relay(), conviction.hop());
        Self {
            kind: "lie",
            batch: *conviction.batch(),
            headline: format!("Relay {}, at hop {hop}, {}.", relay.short(), conviction.lie()),
            steps,
            meaning: "No crash, delay or wrong clock can cause this. It expels the relay for good.",
            named: vec![relay],
        }
    }

    fn of_verdict(roster: &Roster, verdict: &Verdict, outcome: &Outcome) -> Self {
        let (kind, headline, meaning, named) = match outcome {
            Outcome::Lie(conviction) => return Self::of_lie(conviction),
            Outcome::Delivered { packet, mailbox, .. } => (
                "delivered",
                format!("Packet {} reached {}.", packet.short(), mailbox_name(roster, *mailbox)),
                "Every relay did its job. This file shows where the packet went, so keep it private.",
                Vec::new(),
            ),
            Outcome::Returned { .. } => (
                "returned",
                "The entry says that the batch went to the mailboxes and came back.".into(),
                "This blames nobody, and says nothing about any one packet.",
                Vec::new(),
            ),
            Outcome::Arrived { failed, stopped, .. } => {
                let but = but_for(roster, "but not", failed);
                let mut headline = format!("The batch was delivered to its mailboxes{but}.");
                let mut named = Vec::new();
                if let Some(Blame::Link(near, far)) = *stopped {
                    let (from, to) = (far.short(), near.short());
                    headline += &format!(" Its answers stopped between relays {from} and {to}.");
                    named = vec![near, far];
                }
                let meaning = "Each of those mailboxes signed for its part of the batch. This expels \
                               nobody, and says nothing about any one packet.";
                ("arrived", headline, meaning, named)
            }
            Outcome::Doubled { relay, .. } => (
                "doubled",
                format!("Relay {} signed twice for one round, across a restart.", relay.short()),
                "A restored disk could cause this, so it suspends the relay and doesn't expel it.",
                vec![*relay],
            ),
            Outcome::Stalled { blame, .. } => {
                let (headline, named) = stopped(roster, blame);
                let meaning = match (verdict, Weight::of(verdict)) {
                    (Verdict::Steps(_), Weight::Open(..)) => {
                        "This rests on one relay's word, and is void if the batch went further. A \
                         witness can say whether it did. It expels nobody."
                    }
                    _ => "A crash or an outage looks the same as bad faith, so this expels nobody.",
                };
                ("stalled", headline, meaning, named)
            }
        };
        Self {
            kind,
            batch: *outcome.batch(),
            headline,
            steps: steps(roster, verdict),
            meaning,
            named,
        }
    }
}

fn stopped(roster: &Roster, blame: &Blame) -> (String, Vec<NodeId>) {
    match *blame {
        Blame::Link(from, to) => (
            format!("The batch stopped between relays {} and {}.", from.short(), to.short()),
            vec![from, to],
        ),
        Blame::Relay(relay) => {
            (format!("The batch stopped at relay {}.", relay.short()), vec![relay])
        }
        Blame::Slice { exit, mailbox } => {
            let mailbox = mailbox_name(roster, mailbox);
            (format!("Packets stopped between relay {} and {mailbox}.", exit.short()), vec![exit])
        }
    }
}

fn steps(roster: &Roster, verdict: &Verdict) -> Vec<String> {
    let mut steps = Vec::from_iter(verdict.receipts().iter().map(signed_for));
    let but = but_for(roster, "but none from", verdict.failed());
    match verdict {
        Verdict::Delivered(one) => {
            steps.push(format!("Replica {} signed for storing it.", one.delivery.signer.short()));
        }
        Verdict::Returned(_) => steps.push(format!("It signed for the answers{but}.")),
        Verdict::Doubled(both) => steps.extend(both.iter().map(signed_for)),
        Verdict::Stalled { stall, .. } => steps.push(stall_in_words(roster, stall)),
        Verdict::Steps(account) => {
            let back = &account.trail.back;
            steps.extend(back.returns.iter().map(|one| match one.body.hop.next() {
                Some(_) => format!("Hop {} signed for the answers.", one.body.hop),
                None => {
                    let (hop, count) = (one.body.hop, back.deliveries.len());
                    format!("Hop {hop} signed for the answers of {count} mailboxes{but}.")
                }
            }));
            steps.extend(account.word.iter().map(|word| match word {
                Word::Notice(one) => notice_in_words(&one.body),
                Word::Refusal(one) => refusal_in_words(&one.body),
            }));
            steps.extend(account.seen.first().map(|one| {
                let (count, missing) = (account.seen.len(), step_in_words(one.body.missing));
                format!(
                    "{count} witnesses signed that the time for {missing} had run out, and that no \
                     relay showed it. Nothing that is signed later undoes that."
                )
            }));
        }
        Verdict::Lie(_) => {}
    }
    steps
}

/// A clause that lists some mailboxes, if there are any.
fn but_for(roster: &Roster, words: &str, mailboxes: &[MailboxId]) -> String {
    let names = Vec::from_iter(mailboxes.iter().map(|mailbox| mailbox_name(roster, *mailbox)));
    if names.is_empty() { String::new() } else { format!(", {words} {}", names.join(", ")) }
}

fn notice_in_words(Notice { hop, missing, .. }: &Notice) -> String {
    match missing {
        Owed::Step(step) => {
            format!("Hop {hop} signed a notice that {} was late.", step_in_words(*step))
        }
        _ => format!("Hop {hop} signed a notice that it never got {}.", owed_in_words(*missing)),
    }
}

fn refusal_in_words(Refusal { hop, reason, .. }: &Refusal) -> String {
    let reason = match reason {
        Reason::TooLate => "it came too late",
        Reason::TooLarge => "it was too large",
        Reason::Busy => "it was too busy",
        Reason::DiskFull => "its disk was full",
        Reason::NoMixKey => "it had lost its key",
        Reason::Restarted => "it had restarted",
        Reason::Invalid => "it didn't match its receipts",
    };
    format!("Hop {hop} signed a refusal of the batch, because {reason}.")
}

fn stall_in_words(roster: &Roster, stall: &Stall) -> String {
    match stall {
        Stall::Notice(one) => notice_in_words(&one.body),
        Stall::Refusal(one) => refusal_in_words(&one.body),
        Stall::Silence(reports) => {
            let (count, report) = (reports.len(), &reports[0].body);
            let owed = owed_in_words(report.owed);
            format!(
                "{count} witnesses signed that they asked hop {} for {owed}, and got nothing.",
                report.hop
            )
        }
        Stall::Unaccounted(reports) | Stall::Inherited(reports, _) => format!(
            "{} witnesses signed that the batch's time ran out, and its entry gave them no account \
             of it.",
            reports.len()
        ),
        Stall::Slice(_, mailbox) => {
            format!("The exit signed that {} never answered it.", mailbox_name(roster, *mailbox))
        }
    }
}

fn owed_in_words(owed: Owed) -> String {
    match owed {
        Owed::Batch => "the batch".into(),
        Owed::Receipt => "a receipt for the batch".into(),
        Owed::Return => "the batch's answers".into(),
        Owed::Slice(_) => "a mailbox's part of the batch".into(),
        Owed::Step(step) => step_in_words(step),
    }
}

fn step_in_words(step: Step) -> String {
    let what = if step.is_receipt() { "batch" } else { "answers" };
    format!("hop {}'s signature for the {what}", step.signer())
}

fn signed_for(receipt: &Signed<Receipt>) -> String {
    let Receipt { hop, input, output, .. } = receipt.body;
    let (relay, name) = (receipt.signer.short(), receipt.digest().short());
    format!(
        "Hop {hop}, relay {relay}, signed receipt {name}: {} packets in, {} out.",
        input.count, output.count
    )
}

fn mailbox_name(roster: &Roster, mailbox: MailboxId) -> String {
    match roster.newsroom(mailbox) {
        Some(newsroom) => format!("the mailbox of {}", inert::line(&newsroom.name, 80)),
        None => "a witness's mailbox".into(),
    }
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "It holds. {}\n\nIn {}:", self.headline, self.batch)?;
        for (number, step) in (1..).zip(&self.steps) {
            writeln!(f, "  {number}. {step}")?;
        }
        write!(f, "\n{}", self.meaning)?;
        self.named.iter().try_for_each(|relay| write!(f, "\nNamed: {relay}"))
    }
}
