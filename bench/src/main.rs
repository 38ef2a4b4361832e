//! Times one hop and the building of a packet beside `nym-outfox` and `sphinx-packet`.
//!
//! Everything runs on one thread. Each pass times every step once, so that a noisy spell hits all
//! contestants alike, and checks that the work was really done.

mod ours;
mod peers;
mod stopwatch;

use lanternwire_crypto::Rng;
use rand::SeedableRng;
use stopwatch::Stopwatch;

const PASSES: usize = 15;

fn main() {
    let mut rng = Rng::from_os_rng();
    let mut watch = Stopwatch::default();
    for _ in 0..PASSES {
        ours::pass(&mut watch, &mut rng);
        peers::outfox(&mut watch, &mut rng);
        peers::sphinx(&mut watch, &mut rng);
    }
    watch.print();
    println!();
    for task in ["hop", "build"] {
        for peer in ["nym-outfox", "sphinx-packet"] {
            let (theirs, ours) = (watch.spread(&format!("{peer} {task}")), watch.spread(task));
            let (median, best) = (theirs.median / ours.median, theirs.best / ours.best);
            println!("{task}: {median:.2} times as fast as {peer} (best against best: {best:.2})");
        }
    }
}
