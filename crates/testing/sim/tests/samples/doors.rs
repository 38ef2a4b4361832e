//! `vectors/doors.json` is what this code makes. After a deliberate change, `UPDATE_VECTORS=1`
//! writes it anew.

use lanternwire_client::{Cohort, Order};
use lanternwire_protocol::{BatchId, Certified, Digest, Epoch, GROUPS, Offer, Round, codec};
use serde_json::{Value, json};

use crate::{VECTORS, wire};

fn batch((cascade, part): (u16, u8)) -> Value {
    let (network, directory) = (Digest([1; 32]), Digest([2; 32]));
    let batch = BatchId { network, epoch: Epoch(3), directory, cascade, round: Round(4), part };
    json!({"batch": batch, "bytes": hex::encode(codec::bare(&batch))})
}

fn offer((parts, journey): (u8, u16)) -> Value {
    let offer = Offer { parts, share: 3000, journey };
    json!({
        "bytes": hex::encode(codec::bare(&offer)),
        "part_by_group": (0..GROUPS).map(|group| offer.part(group)).collect::<Value>(),
        "answered_by": offer.answered_by(),
    })
}

fn order(count: usize) -> Value {
    let sampled = wire::unhex(&wire::stored()["directories"][0]);
    let mut directory = codec::decode::<Certified>(&sampled).unwrap().directory;
    directory.cascades = vec![directory.cascades[0].clone(); count];
    (directory.seed, directory.params.lanes, directory.params.slot_rounds) =
        (Digest([5; 32]), 7, 12);
    let (cohort, round) = (Cohort { lane: 1000 + 10 * count as u32, phase: 0 }, Round(100));
    let order = Order::new(&directory, round);
    let of =
        |group| (0..count).map(|step| order.cascade(cohort.lane, group, step)).collect::<Value>();
    json!({
        "seed": directory.seed,
        "cascades": count,
        "lanes": directory.params.lanes,
        "slot_rounds": directory.params.slot_rounds,
        "round": round,
        "lane": cohort.lane,
        "group": cohort.group(&directory.params),
        "by_group": (0..GROUPS).map(of).collect::<Value>(),
    })
}

#[test]
fn the_vectors_for_parts_and_groups_hold() {
    let made = json!({
        "batches": ([(0, 0), (59, 1), (8191, 5)].map(batch)),
        "offers": ([(0, 0), (1, 35), (2, 100), (3, 300), (6, 301), (7, u16::MAX)].map(offer)),
        "orders": ([1, 2, 4, 5, 12].map(order)),
    });
    let file = format!("{VECTORS}/doors.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(&file, format!("{made:#}\n")).unwrap();
    }
    let stored: Value = serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
    assert!(stored == made, "the rules for parts or groups have changed");
}
