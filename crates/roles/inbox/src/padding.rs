//! The sizes of a desk's tables and notes.
//!
//! A size that followed the contents would show the period in which a reply or a tip had made it
//! grow. So each is chosen once a day, with as much room again as is in use. It grows sooner only if
//! one day fills that.

/// The size for `needed` bytes, which is `kept` if the day has one and that will do.
pub(crate) fn padded_len(needed: usize, kept: Option<usize>, least: usize, most: usize) -> usize {
    let afresh = || (2 * needed).max(least).next_power_of_two().min(most);
    kept.filter(|kept| *kept >= needed.max(least)).unwrap_or_else(afresh)
}
