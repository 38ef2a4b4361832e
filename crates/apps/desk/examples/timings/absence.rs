//! A desk with three reading keys comes back after days away, on a network whose phones mostly sleep.
//!
//! One day's pool is written into the replicas' folders, and linked there under each day's name. So
//! the desk fetches and opens every day in full, and the disk need hold only one.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use lanternwire_crypto::{Digest, Rng, Secret};
use lanternwire_desk::Service;
use lanternwire_founding::Coalition;
use lanternwire_mailbox::Mailbox;
use lanternwire_message::envelope::{Piece, padded_len};
use lanternwire_message::{Cell, Conversation, dense_text};
use lanternwire_node::Running;
use lanternwire_post::pool::{PAGE_CELLS, Pool, Span, page_digest};
use lanternwire_protocol::{NewsroomCard, Params, Round};
use rand::Rng as _;

use crate::{PASSPHRASE, PATIENCE, Result, caught_up, fill, replica, time};

/// A day's cells for one newsroom of 40: those of 20,000 waking phones, and one lane's noise.
const PIECES: usize = 20_000 * 1800 / 49;
const NOISE: usize = 25 * 21_600;
const TIPS: usize = 100;

pub fn measure(
    (coalition, replicas): (&Coalition, Vec<Running<Mailbox>>),
    service: &Service,
    folder: &Path,
    days: u64,
    rng: &mut Rng,
) -> Result<()> {
    let params = coalition.network.genesis().params;
    for _ in 0..2 {
        let login = service.sign_in("", PASSPHRASE)?;
        service.with(move |desk, io| desk.rotate(&login, io))?;
        service.settle(PATIENCE, |_| {})?;
    }
    service.lock();
    let (_, card) = fill(coalition, 0, rng)?;
    drop(replicas);
    let (file, homes) = (folder.join("day"), [0, 1, 2].map(|n| folder.join(n.to_string())));
    let (cells, pages) = write_pool(&file, a_day(&params, &card, rng)?)?;
    for day in 0..days {
        let span = Span::day(&params, Round(day * params.key_rounds));
        let (from, to, name) = (span.from.0, span.to.0, Pool::of(span, cells, &pages).name);
        let name = format!("pool-{from}-{to}-{cells}-{name}");
        homes.iter().try_for_each(|home| fs::hard_link(&file, home.join(&name)))?;
    }
    let replicas = Vec::from_iter((0..).zip(&homes).map(|(n, home)| replica(coalition, n, home)));
    let _replicas = Result::<Vec<_>>::from_iter(replicas.into_iter().map(|it| caught_up(it?)))?;

    let login = service.sign_in("", PASSPHRASE)?;
    let (mut most, mut last, mut longest) = (0, Instant::now(), Duration::ZERO);
    let progress = |bytes: u64| {
        most = most.max(bytes);
        longest = longest.max(std::mem::replace(&mut last, Instant::now()).elapsed());
    };
    assert!(time(&format!("desk: catch up on {days} days"), || service.settle(PATIENCE, progress))?);
    println!("{:.1} GB waited, and that stood still for {longest:.1?} at most", most as f64 / 1e9);
    assert!(most > (days * u64::from(cells) - 8 * PAGE_CELLS as u64) * Cell::LEN as u64);
    assert_eq!(service.with(move |desk, _| desk.report(&login))?.threads, TIPS);
    Ok(())
}

fn a_day(params: &Params, card: &NewsroomCard, rng: &mut Rng) -> Result<Vec<Cell>> {
    let (mut cells, mut pieces) = (Vec::new(), Vec::new());
    for _ in 0..TIPS {
        let mut source = Conversation::new(&Secret(rng.random()), card.mailbox, 0);
        pieces.extend(source.write(params, card, Round(0), &dense_text(2000), rng)?.pieces());
    }
    while cells.len() < PIECES {
        while pieces.len() < PAGE_CELLS {
            pieces.push(Piece::blank(card, rng));
            pieces.extend((1..padded_len(1, rng)).map(|_| Piece::padding(rng)));
        }
        cells.extend(Cell::seal_all(&Vec::from_iter(pieces.iter().map(|it| (it, card))), rng));
        pieces.clear();
    }
    (0..NOISE / PAGE_CELLS).for_each(|_| cells.extend(Cell::noise(PAGE_CELLS, rng)));
    cells.sort_unstable();
    Ok(cells)
}

/// As `docs/spec/storage.md` lays a pool out. Returns its cells' number and its pages' digests.
fn write_pool(path: &Path, cells: Vec<Cell>) -> Result<(u32, Vec<Digest>)> {
    let (mut file, mut digests) = (File::create(path)?, Vec::new());
    for cells in cells.chunks(PAGE_CELLS) {
        let page = Vec::from_iter(cells.iter().map(|cell| &cell.0[..])).concat();
        let digest = page_digest(&page);
        file.write_all(&[&page, &digest.0[..]].concat())?;
        digests.push(digest);
    }
    Ok((cells.len() as u32, digests))
}
