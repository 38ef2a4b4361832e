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

const PASSES: usize = 9;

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
            let ratio = watch.median(&format!("{peer} {task}")) / watch.median(task);
            println!("{task}: {ratio:.2} times as fast as {peer}");
        }
    }
}
