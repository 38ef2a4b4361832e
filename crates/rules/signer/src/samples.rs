//! Files that earlier versions wrote, which every later version must open.

use lanternwire_crypto::MixSecret;
use lanternwire_machine::Disk;
use lanternwire_protocol::{BatchId, Epoch, Owed, Params, Reason, Round};
use lanternwire_store::MemoryDisk;

use crate::keys::MixKeys;
use crate::ledger::Ledger;

#[test]
fn the_keys_and_the_ledger_of_version_one_still_open() {
    let disk = &mut MemoryDisk::new();
    disk.write("mix-keys", 0, include_bytes!("../samples/1/mix-keys")).unwrap();
    disk.write("signed-0-0000000000.log", 0, include_bytes!("../samples/1/ledger")).unwrap();

    let listed = MixSecret::from_bytes([7; 32]).public();
    assert!(MixKeys::open(disk).unwrap().secret(listed).is_some());

    let files = disk.list().unwrap();
    let ledger = Ledger::open(&Params::default(), &files, disk).unwrap();
    let page =
        ledger.page(&BatchId { epoch: Epoch(2), round: Round(40), ..BatchId::default() }, disk);
    let receipt = page.receipt.unwrap();
    assert_eq!(receipt.check().unwrap().mix_key, listed);
    assert_eq!(page.returned.unwrap().check().unwrap().receipt, receipt.digest());
    assert_eq!(page.notices[0].check().unwrap().missing, Owed::Return);
    assert_eq!(page.refusals[0].check().unwrap().reason, Reason::Restarted);
}
