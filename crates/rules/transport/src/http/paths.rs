//! Each request's path below its network's root.

use lanternwire_protocol::wire::{Question, Request};
use lanternwire_protocol::{BatchId, Digest, Epoch, Hop, MailboxId, Object, ObjectName, Round};

pub const MEETING: &str = "meeting";
const POSTS: [&str; 9] =
    ["submit", "time", "timestamp", "keys", "inquire", "show", "proof", "change", "announce"];

const QUESTIONS: [(Question, &str); 3] = [
    (Question::Verdict, "verdict"),
    (Question::Trail, "trail"),
    (Question::Statements, "statements"),
];

pub fn post_of(request: &Request) -> Option<&'static str> {
    Some(match request {
        Request::Submit(_) => "submit",
        Request::Time(_) => "time",
        Request::Timestamp(_) => "timestamp",
        Request::KeysWith(_) => "keys",
        Request::Inquire(_) => "inquire",
        Request::Show(_) => "show",
        Request::Proof(_) => "proof",
        Request::Change(_) => "change",
        Request::Announce(_) => "announce",
        _ => return None,
    })
}

pub fn read_post(path: &str) -> Option<&'static str> {
    POSTS.into_iter().find(|name| *name == path)
}

pub fn get_of(network: Digest, request: &Request) -> Option<String> {
    let batch = |batch: &BatchId| {
        let BatchId { epoch, directory, cascade, round, part, .. } = batch;
        let path = format!("batch/{epoch}/{directory}/{cascade}/{round}/{part}");
        let can_exist = usize::from(*cascade) < BatchId::MAX_CASCADES && *part < BatchId::MAX_PARTS;
        (batch.network == network && can_exist).then_some(path)
    };
    Some(match request {
        Request::Present => "present".into(),
        Request::Offer { round, cascade, wants_bulletins: true } => {
            format!("present/{round}/{cascade}")
        }
        Request::Offer { round, cascade, .. } => format!("placard/{round}/{cascade}"),
        Request::Directory(None) => "directory".into(),
        Request::Directory(Some(epoch)) => format!("directory/{epoch}"),
        Request::DirectoryAfter(epoch) => format!("directory/after/{epoch}"),
        Request::Keys => "keys".into(),
        Request::Object(Object::Directory { name, base }) => {
            format!("directory/{}/from/{}", hex(name), hex(base))
        }
        Request::Object(Object::Keys(name)) => format!("keys/{}", hex(name)),
        Request::Document(epoch) => format!("document/{epoch}"),
        Request::Verdict(id) => batch(id)? + "/verdict",
        Request::Trail(id) => batch(id)? + "/trail",
        Request::Collect { batch: id, packet } => format!("{}/packet/{packet}", batch(id)?),
        Request::Ask { batch: id, hop, question } => {
            let (_, question) = QUESTIONS.iter().find(|(one, _)| one == question)?;
            format!("{}/hop/{}/{question}", batch(id)?, hop.index())
        }
        Request::CaughtUp(mailbox) => format!("caught-up/{mailbox}"),
        Request::Versions => "versions".into(),
        Request::Submit(_)
        | Request::Time(_)
        | Request::Timestamp(_)
        | Request::KeysWith(_)
        | Request::Inquire(_)
        | Request::Show(_)
        | Request::Proof(_)
        | Request::Change(_)
        | Request::Announce(_) => return None,
    })
}

fn hex(name: &ObjectName) -> String {
    format!("{:016x}", u64::from_be_bytes(*name))
}

/// Takes only the one spelling that [`get_of`] gives.
pub fn read_get(network: Digest, path: &str) -> Option<Request> {
    /// One more than the longest path has.
    const SEGMENTS: usize = 10;
    let epoch = |text: &str| text.parse().ok().map(Epoch);
    let name = |text: &str| u64::from_str_radix(text, 16).ok().map(u64::to_be_bytes);
    let request = match Vec::from_iter(path.splitn(SEGMENTS, '/'))[..] {
        ["present"] => Request::Present,
        [name @ ("present" | "placard"), round, cascade] => Request::Offer {
            round: Round(round.parse().ok()?),
            cascade: cascade.parse().ok()?,
            wants_bulletins: name == "present",
        },
        ["directory"] => Request::Directory(None),
        ["directory", which] => Request::Directory(Some(epoch(which)?)),
        ["directory", "after", which] => Request::DirectoryAfter(epoch(which)?),
        ["keys"] => Request::Keys,
        ["directory", which, "from", base] => {
            Request::Object(Object::Directory { name: name(which)?, base: name(base)? })
        }
        ["keys", which] => Request::Object(Object::Keys(name(which)?)),
        ["document", which] => Request::Document(epoch(which)?),
        ["caught-up", mailbox] => Request::CaughtUp(MailboxId(mailbox.parse().ok()?)),
        ["versions"] => Request::Versions,
        ["batch", which, directory, cascade, round, part, ref about @ ..] => {
            let batch = BatchId {
                network,
                epoch: epoch(which)?,
                directory: directory.parse().ok()?,
                cascade: cascade.parse().ok()?,
                round: Round(round.parse().ok()?),
                part: part.parse().ok()?,
            };
            read_about(batch, about)?
        }
        _ => return None,
    };
    (get_of(network, &request)? == path).then_some(request)
}

fn read_about(batch: BatchId, about: &[&str]) -> Option<Request> {
    Some(match about {
        ["verdict"] => Request::Verdict(batch),
        ["trail"] => Request::Trail(batch),
        ["packet", digest] => Request::Collect { batch, packet: digest.parse().ok()? },
        ["hop", hop, question] => Request::Ask {
            batch,
            hop: Hop::new(hop.parse().ok()?)?,
            question: QUESTIONS.iter().find(|(_, name)| name == question)?.0,
        },
        _ => return None,
    })
}
