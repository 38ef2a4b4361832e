//! A page of the diary, under its true seal, and the packet that a trace would then ask about.
#![no_main]

use lanternwire_client::Label;
use lanternwire_crypto::Digest;
use lanternwire_fuzz::sealed_page;
use lanternwire_machine::Disk;
use lanternwire_protocol::HOPS;
use lanternwire_source::fuzzing::{DIARY_FILE, Diary};
use lanternwire_store::MemoryDisk;

fn is_read(plain: &[u8]) -> bool {
    let (label, disk) = (Label([0; 16]), &mut MemoryDisk::new());
    let key = Digest::of("lanternwire/1/diary-key", &[&label.0]).0;
    disk.write(DIARY_FILE, 0, &sealed_page(&key, plain, 4096)).unwrap();
    disk.truncate(DIARY_FILE, 128 * 4096).unwrap();
    let tries = Diary::tries([label].into_iter(), disk);
    for sent in tries.iter().filter_map(|one| one.sent.as_ref()) {
        (0..=HOPS).for_each(|link| _ = sent.digest(link));
    }
    !tries.is_empty()
}

libfuzzer_sys::fuzz_target!(init: assert!(is_read(&[])), |bytes: &[u8]| {
    is_read(bytes);
});
