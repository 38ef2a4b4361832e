//! Hashing and sealing a large batch on several cores. No result depends on how many there are.

use std::thread;

use lanternwire_forget::wiping;
use lanternwire_protocol::Digest;

/// A shorter run takes under a millisecond, and would hardly repay its thread.
const LEAST_RUN: usize = 4096;
/// More would wait for memory.
const MOST_THREADS: usize = 4;

/// How many of `count` items each thread is to take.
pub fn run_len(count: usize) -> usize {
    let threads = match count / LEAST_RUN {
        0 | 1 => 1,
        runs => runs.min(MOST_THREADS).min(thread::available_parallelism().map_or(1, usize::from)),
    };
    count.div_ceil(threads).max(1)
}

/// Does the first run on this thread and each other on one of its own. The results are in their order.
pub fn each<R: Send, T: Send>(
    mut runs: impl Iterator<Item = R>,
    work: impl Fn(R) -> T + Sync,
) -> Vec<T> {
    thread::scope(|scope| {
        let (first, work) = (runs.next(), &work);
        let others = runs.map(|run| scope.spawn(move || wiping(Box::new(move || work(run)))));
        let others = Vec::from_iter(others);
        let joined =
            others.into_iter().map(|one| one.join().expect("hashing and sealing can't fail"));
        first.map(work).into_iter().chain(joined).collect()
    })
}

/// What `hash` gives for `items`, of which it takes `width` for each digest.
pub fn digests<T: Sync>(
    (items, width): (&[T], usize),
    hash: impl Fn(&[T]) -> Vec<Digest> + Sync,
) -> Vec<Digest> {
    each(items.chunks(run_len(items.len() / width) * width), hash).concat()
}

#[cfg(test)]
mod tests {
    use lanternwire_protocol::packet::answer_digests;

    use super::*;

    #[test]
    fn digests_are_in_the_order_of_their_items_however_many_threads_share_them() {
        for count in [0, 1, 2 * LEAST_RUN - 1, 2 * LEAST_RUN, 5 * LEAST_RUN + 3] {
            let answers = Vec::from_iter((0..count as u32).flat_map(u32::to_le_bytes));
            let shared = digests((&answers, 4), |run| answer_digests(run, 4));
            assert!(shared == answer_digests(&answers, 4), "{count}");
        }
    }
}
