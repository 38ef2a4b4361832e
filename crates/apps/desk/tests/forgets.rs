//! Looks through this process's memory after the desk is locked.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "desk/site/mod.rs"]
mod site;

use std::time::{Duration, Instant};

use lanternwire_forget::scan::Sought;
use lanternwire_forget::{Allocator, wipe_stack};

use site::{PASSPHRASE, site_with};

#[global_allocator]
static HEAP: Allocator = Allocator::new();

const TIP: &str = "the lifeboats failed inspection";
const DRAFT: &str = "thursday-at-the-harbour-office";

#[inline(never)]
fn work_and_lock() -> (site::Site, [Sought; 3]) {
    let site = site_with(&[TIP]);
    let sought = [TIP, DRAFT, PASSPHRASE].map(Sought::new);
    let (mut ada, _) = site.sign_in("", PASSPHRASE);
    ada.act("notes", DRAFT);
    ada.post("/search", &[("words", DRAFT)]);
    ada.set(&[("verb", "backup")]);
    ada.act("delete", DRAFT);
    assert!(sought[0].copies() > 0 && sought[1].copies() > 0 && site.key.copies() > 0);
    ada.post("/lock", &[]);
    (site, sought)
}

#[test]
fn a_locked_desk_holds_no_tip_draft_search_passphrase_or_key() {
    let (site, sought) = work_and_lock();
    wipe_stack();
    // The page's threads wipe themselves just after they have answered.
    let (began, copies) = (Instant::now(), || {
        sought.iter().chain([&site.key]).map(Sought::copies).collect::<Vec<_>>()
    });
    while copies() != [0; 4] && began.elapsed() < Duration::from_secs(10) {}
    assert_eq!(copies(), [0; 4]);
}
