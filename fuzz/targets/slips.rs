//! A phone that reads one thread, whose desk may file any slip in a table of any date. No tag leaves
//! twice, no reply is handed out twice, and the conversation can always be stored.
#![no_main]

use std::collections::BTreeSet;

use borsh::BorshDeserialize;
use lanternwire_crypto::{Digest, Rng, Secret};
use lanternwire_message::{Answer, Conversation, Periods, Read, Side, Slip, Table, ThreadKey};
use lanternwire_protocol::{MailboxId, Params, Round, codec};
use rand::SeedableRng;

#[derive(BorshDeserialize)]
enum Step {
    Look(Side),
    Read { want: u8, periods: u8 },
    Hit { read: u8, built: u64, slip: Slip },
    Miss { read: u8, built: u64 },
    NoTable { read: u8 },
    Wait { rounds: u16 },
    Restart,
    AllowLong,
    DropSlips,
    TakeOver,
    ForgetFormerDesk,
}

/// Returns how many replies were handed out.
fn follow(mut bytes: &[u8]) -> usize {
    let (params, rng) = (&Params::default(), &mut Rng::seed_from_u64(0));
    let mut phone = Conversation::new(&Secret::default(), MailboxId(0), 0);
    let parts: [&[u8]; 3] = [&[0; 32], &[0; 2], &[0; 4]];
    let key = ThreadKey(Secret(Digest::of("lanternwire/1/thread-key", &parts).0)).reply_key(0);
    let (mut tags, mut shown) = (BTreeSet::new(), BTreeSet::new());
    let (mut out, mut now) = (Vec::new(), Round(1 << 20));
    while let Ok(step) = Step::deserialize(&mut bytes) {
        let mut answer = |read: u8, built: Option<u64>, slip: Option<Slip>| {
            let read @ Read { tag, filed, .. } = *out.iter().nth_back(read.into())?;
            let filed = [(key.clone(), Vec::from_iter(slip.map(|slip| (filed, slip))))];
            let table =
                built.map(|built| Table::build(params, Round(now.0 ^ built), &filed, 0, rng));
            let answer = table.map_or(Answer::Stored, |table| Answer::Found(table.look_up(tag)));
            Some(phone.take(&read, &answer, (params, now)))
        };
        match step {
            Step::Hit { read, built, mut slip } => {
                slip.bytes.truncate(Slip::ROOM);
                answer(read, Some(built), Some(slip));
            }
            Step::Miss { read, built } => _ = answer(read, Some(built), None),
            Step::NoTable { read } => _ = answer(read, None, None),
            Step::Read { want, periods } => {
                let periods = [Periods::Last, Periods::First, Periods::Never][periods as usize % 3];
                if let Some(want) = phone.reader.wants().get(usize::from(want))
                    && let Some(read) = phone.read(*want, (params, now), periods)
                {
                    assert!(tags.insert(read.tag.on(Side::Present)), "a tag has left twice");
                    out.push(read);
                }
            }
            Step::Look(side) => phone.reader.look(side, now),
            Step::Wait { rounds } => now = now + u64::from(rounds),
            Step::Restart => phone = borsh::from_slice(&codec::bare(&phone)).unwrap(),
            Step::AllowLong => phone.reader.allow_long(),
            Step::DropSlips => phone.reader.drop_slips(),
            Step::TakeOver => phone.reader.change_desk(),
            Step::ForgetFormerDesk => phone.reader.forget_former_desk(),
        }
        for reply in phone
            .letters(None, true, &mut { usize::MAX })
            .into_iter()
            .filter_map(|letter| letter.reply)
        {
            assert!(shown.insert(reply.id), "a reply was handed out twice");
        }
        phone.reader.tidy(params, now);
    }
    shown.len()
}

/// A look, its read, and a hit on a letter of one slip with an empty reply.
fn sample() -> Vec<u8> {
    let slip = ([1u8; 4], None::<u8>, 1u8, [vec![1], vec![0u8; 40]].concat());
    codec::bare(&([0u8, 0], [1u8, 0, 0], (2u8, 0u8, 0u64, slip)))
}

libfuzzer_sys::fuzz_target!(init: assert_eq!(follow(&sample()), 1), |bytes: &[u8]| {
    follow(bytes);
});
