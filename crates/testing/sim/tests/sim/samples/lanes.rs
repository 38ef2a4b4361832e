//! `vectors/lanes.json` is what this code makes. After a deliberate change, `UPDATE_VECTORS=1`
//! writes it anew.

use lanternwire_protocol::{
    BatchId, Certified, Digest, Epoch, GROUPS, Group, Health, Offer, Order, Ride, Round, codec,
};
use serde_json::{Value, json};

use super::{VECTORS, wire};

fn batch((cascade, part): (u16, u8)) -> Value {
    let (network, directory) = (Digest([1; 32]), Digest([2; 32]));
    let batch = BatchId { network, epoch: Epoch(3), directory, cascade, round: Round(4), part };
    json!({"batch": batch, "bytes": hex::encode(codec::bare(&batch))})
}

fn offer(parts: u8) -> Value {
    let offer = Offer { parts, room: 3000 };
    json!({
        "bytes": hex::encode(codec::bare(&offer)),
        "part_by_group": (0..GROUPS).map(|index| Group { lane: 0, index }.part(offer.parts)).collect::<Value>(),
    })
}

fn order((count, lanes): (usize, u16)) -> Value {
    let sampled = wire::unhex(&wire::stored()["directories"][0]);
    let mut directory = codec::decode::<Certified>(&sampled).unwrap().directory;
    directory.cascades = vec![directory.cascades[0].clone(); count];
    (directory.seed, directory.params.lanes, directory.params.slot_rounds) =
        (Digest([5; 32]), lanes, 12);
    let (number, round) = (1_000_003 * count as u32 + u32::from(lanes), Round(100));
    let order = Order::new(&directory, round).unwrap();
    let own = Group::of(number);
    let both = |group| json!([order.own(group), order.understudy(group)]);
    let slot = Group::of_slot(&directory, number).into_iter();
    let (closed, troubled) = ([3], [0, 2, 4, 5, 6, 8, 9, 11]);
    let health = |cascade| match troubled.contains(&cascade) {
        _ if closed.contains(&cascade) => Health::Closed,
        true => Health::Troubled,
        false => Health::Sound,
    };
    let by_draw = |rounds| {
        let ride = |draw| order.ride(&directory, (own, Ride { rounds, draw }), health);
        (0..8).map(ride).collect::<Value>()
    };
    json!({
        "seed": directory.seed,
        "cascades": count,
        "lanes": directory.params.lanes,
        "slot_rounds": directory.params.slot_rounds,
        "round": round,
        "number": number,
        "slot": slot.map(|group| json!([group.lane, group.index])).collect::<Value>(),
        "group": own.index,
        "by_group": Group::all_of(own.lane).map(both).collect::<Value>(),
        "closed": closed,
        "troubled": troubled,
        "rides": ([1, 2].map(by_draw)),
    })
}

#[test]
fn the_vectors_for_parts_and_groups_hold() {
    let made = json!({
        "batches": ([(0, 0), (59, 1), (8191, 5)].map(batch)),
        "offers": ([0, 1, 2, 3, 6, 7].map(offer)),
        "orders": ([(1, 3), (2, 3), (4, 1), (4, 2), (5, 7), (12, 3), (12, 12), (14, 48)].map(order)),
    });
    let file = format!("{VECTORS}/lanes.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(&file, format!("{made:#}\n")).unwrap();
    }
    let stored: Value = serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
    assert!(stored == made, "the rules for parts or groups have changed");
}
