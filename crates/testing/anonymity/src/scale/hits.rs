//! A broken mailbox that keeps every table tries to tell the tags that find a slip from the rest.
//!
//! The tables are the shipped ones, nearly full. It looks each tag up in two that hold the same letters.

use std::collections::HashMap;

use lanternwire_crypto::Secret;
use lanternwire_machine::Rng;
use lanternwire_message::{
    Date, Letter, LetterName, Lookup, MessageId, Reply, Table, Tag, ThreadKey, dense_text,
};
use lanternwire_protocol::{Params, Round};
use rand::seq::SliceRandom;
use rand::{Rng as _, SeedableRng};

use crate::game::{Trial, play, trials_for};
use crate::report::Score;
use crate::{Effort, Figure, Job, Kind, Report, job};

pub const QUESTION: &str = "Did this packet find a reply?";

/// Enough that the bound is 51%.
const TRIALS: usize = 40_000;
const TABLE_LEN: usize = 16 << 20;

pub fn jobs(effort: Effort) -> Vec<Job> {
    let defence = move || {
        let case = "its tag, and what two whole tables have under it";
        let row = guess(effort.seed, true).within(Kind::Defence, 0.5, QUESTION, case);
        Report::from(row).headed(Figure::MailboxGuess)
    };
    let control = move || guess(effort.seed, false).control(QUESTION, "two tables share a salt");
    vec![job(defence), job(control)]
}

fn guess(seed: u64, reseals: bool) -> Score {
    let (params, round, rng) = (Params::default(), Round(1), &mut Rng::seed_from_u64(seed));
    let (mut phones, mut tags, mut rows) = (Vec::new(), Vec::new(), 0);
    while rows < Table::capacity(TABLE_LEN) * 99 / 100 {
        let text = dense_text(rng.random_range(1..1000));
        let reply = rng.random_bool(0.2).then(|| Reply::new(MessageId::random(rng), &text));
        let (key, letters) = (
            ThreadKey(Secret(rng.random())).reply_key(0),
            [Letter { reply, read: vec![rng.random()] }],
        );
        let slips = Letter::file(&letters, &LetterName::default().chain(&letters));
        for (filed, slip) in &slips {
            tags.extend(Date::filed(&params, round).map(|date| (key.tag(*filed, date), true)));
            rows += slip.rows();
        }
        phones.push((key, slips));
    }
    tags.extend((0..tags.len()).map(|_| (Tag::random(rng), false)));
    tags.shuffle(rng);
    let build =
        |least, draws| Table::build(&params, round, &phones, least, &mut Rng::seed_from_u64(draws));
    let first = build(TABLE_LEN, !seed);
    // With the same draws and the same size, it would be the same table.
    let second = if reseals { build(TABLE_LEN, rng.random()) } else { build(2 * TABLE_LEN, !seed) };
    let asked = tags[..trials_for(TRIALS)].iter();
    let found = Vec::from_iter(
        asked.map(|(tag, truth)| (*tag, [first.look_up(*tag), second.look_up(*tag)], *truth)),
    );
    let mut counts = HashMap::<&[u8], u32>::new();
    for row in found.iter().map(|(_, [one, _], _)| &one.rows[..32]).chain(first.rows.chunks(32)) {
        *counts.entry(row).or_default() += 1;
    }
    let trial = |(tag, [one, other], truth): &(Tag, [Lookup; 2], bool)| {
        let changed =
            Vec::from_iter(one.rows.iter().zip(*other.rows).map(|(one, other)| one ^ other));
        let parts = one.rows.chunks(32).chain(changed.chunks(32)).chain([&tag.0[..]]);
        let ones = parts.map(|part| part.iter().map(|byte| byte.count_ones()).sum::<u32>());
        let bytes = tag.0.iter().chain(&one.rows[..16]).map(|byte| u32::from(*byte));
        let seen = ones.chain(bytes).chain([counts[&one.rows[..32]]]).map(f64::from).collect();
        Trial { seen, truth: *truth }
    };
    play(&Vec::from_iter(found.iter().map(trial)))
}
