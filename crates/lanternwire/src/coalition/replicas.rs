//! Moving a newsroom's replicas without stranding its mail.
//!
//! A stored tip is on two replicas, and a new one starts empty. So only one may change at a time,
//! and each of the others keeps its key, its address and its place in the list.

use anyhow::{Result, bail, ensure};
use lanternwire_protocol::{Address, NodeId, Replica};

/// What one place in the list becomes.
#[derive(Debug, PartialEq, Eq)]
pub enum Place {
    Stays(Replica),
    /// It takes the key in its folder, or a new one.
    New(Address),
}

/// Deals the `wanted` addresses, in any order, to the `listed` places. `held` has the key in each
/// place's folder. A folder may be missing because it went to its server, so that gives a replica a
/// new key only if nothing else would change.
pub fn deal(listed: &[Replica], wanted: &[Address], held: &[Option<NodeId>]) -> Result<Vec<Place>> {
    let is_new = |address: &&Address| listed.iter().all(|one| one.address != **address);
    let mut new = wanted.iter().filter(is_new).cloned();
    let place = |one: &Replica| match wanted.contains(&one.address) {
        true => Some(Place::Stays(one.clone())),
        false => new.next().map(Place::New),
    };
    let mut places = Vec::from_iter(listed.iter().filter_map(place));
    places.extend(new.map(Place::New));
    let staying = places.iter().filter(|one| matches!(one, Place::Stays(_))).count();
    keeps_its_mail(listed, staying)?;
    let keyless = (0..staying).filter(|at| held[*at] != Some(listed[*at].id));
    if let (true, [at]) = (staying == wanted.len(), &Vec::from_iter(keyless)[..]) {
        places[*at] = Place::New(listed[*at].address.clone());
    }
    Ok(places)
}

/// The replicas, if every place that changes kept the key in its folder.
pub fn as_held(places: &[Place], held: &[Option<NodeId>]) -> Option<Vec<Replica>> {
    let replica = |(place, key): (&Place, &Option<NodeId>)| match place {
        Place::Stays(replica) => Some(replica.clone()),
        Place::New(address) => Some(Replica { id: (*key)?, address: address.clone() }),
    };
    places.iter().zip(held).map(replica).collect()
}

/// Has the first replica take a new key at its address, unless one changes already.
pub fn renew_one(places: &mut [Place]) {
    let all_stay = places.iter().all(|one| matches!(one, Place::Stays(_)));
    if let (true, Some(Place::Stays(first))) = (all_stay, places.first()) {
        places[0] = Place::New(first.address.clone());
    }
}

/// Another move may have taken effect since a petition was made, and its replica may not have caught
/// up. Nothing tells a replica that is gone from one that is late, so the operator names the `lost`.
/// To replace one of those strands nothing, whatever the others hold.
pub fn check_move(
    listed: &[Replica],
    new: &[Replica],
    lost: &[Address],
    is_caught_up: impl Fn(NodeId) -> bool,
) -> Result<()> {
    let staying = Vec::from_iter(listed.iter().filter(|one| new.contains(one)));
    keeps_its_mail(listed, staying.len())?;
    let is_in_doubt = |one: &&&Replica| !is_caught_up(one.id) && !lost.contains(&one.address);
    let may_hold_mail = |one: &&Replica| is_caught_up(one.id) || !lost.contains(&one.address);
    if let Some(leaving) = listed.iter().find(|one| !new.contains(one)).filter(may_hold_mail)
        && let Some(doubtful) = staying.iter().find(is_in_doubt)
    {
        let [at, old] = [*doubtful, leaving].map(|one| super::quoted(&one.address.to_string()));
        bail!(
            "the replica at {at} doesn't answer the witnesses, or has yet to catch up, so the one \
             that this replaces may hold mail that it lacks. Start every replica, that one too, and \
             wait until `lanternwire status` calls them ready. If any is gone for good, don't wait: \
             replace it first, and give its address with `--lost`. For the one that this replaces, \
             that is `--lost {old}`"
        );
    }
    Ok(())
}

fn keeps_its_mail(listed: &[Replica], staying: usize) -> Result<()> {
    let at = Vec::from_iter(listed.iter().map(|one| super::quoted(&one.address.to_string())));
    ensure!(
        staying + 1 >= listed.len(),
        "that would replace {} of the newsroom's replicas at once, and strand the tips that they \
         hold. They are now at {}. Move one at a time: make a petition with one new address, \
         submit it, start that replica, and wait until `lanternwire status` calls it ready. If the \
         next is gone for good, don't wait, and give its address with `--lost`",
        listed.len() - staying,
        at.join(", ")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(host: u8) -> Address {
        format!("host-{host}:7430").parse().unwrap()
    }

    fn replica(host: u8) -> Replica {
        Replica { id: NodeId([host; 32]), address: at(host) }
    }

    fn dealt(wanted: [u8; 3], folders: [bool; 3]) -> Result<Vec<Place>> {
        let listed = [1, 2, 3].map(replica);
        let held = [0, 1, 2].map(|place| folders[place].then_some(listed[place].id));
        deal(&listed, &wanted.map(at), &held)
    }

    #[test]
    fn an_address_that_stays_keeps_its_key_in_any_order_and_wherever_its_folder_is() {
        for (wanted, here) in [([2, 3, 4], true), ([3, 4, 2], true), ([4, 2, 3], false)] {
            let right = [Place::New(at(4)), Place::Stays(replica(2)), Place::Stays(replica(3))];
            assert_eq!(dealt(wanted, [here; 3]).unwrap(), right);
        }
    }

    #[test]
    fn one_lost_folder_gets_a_new_key_and_three_that_went_to_their_servers_get_none() {
        let [one, two, three] = [1, 2, 3].map(|host| move || Place::Stays(replica(host)));
        let renewed = [one(), Place::New(at(2)), three()];
        assert_eq!(dealt([1, 2, 3], [true, false, true]).unwrap(), renewed);
        assert_eq!(dealt([1, 2, 3], [false; 3]).unwrap(), [one(), two(), three()]);
    }

    /// Whether the second of three replicas may move, while only these are known to have caught up.
    fn may_move(listed: [u8; 3], caught_up: &[u8], lost: &[u8]) -> bool {
        let lost = Vec::from_iter(lost.iter().copied().map(at));
        let [listed, new] = [listed, [1, 5, 3]].map(|hosts| hosts.map(replica));
        check_move(&listed, &new, &lost, |id| caught_up.contains(&id.0[0])).is_ok()
    }

    #[test]
    fn a_petition_that_another_move_has_overtaken_is_refused() {
        assert!(may_move([1, 2, 3], &[1, 2, 3], &[]));
        assert!(!may_move([4, 2, 3], &[1, 2, 3, 4], &[]));
    }

    #[test]
    fn a_dead_replica_is_replaced_and_none_is_while_another_is_in_doubt() {
        assert!(may_move([1, 2, 3], &[1, 3], &[]));
        assert!(!may_move([1, 2, 3], &[2, 3], &[]));
        assert!(!may_move([1, 2, 3], &[3], &[]));
    }

    #[test]
    fn a_move_that_nothing_can_check_is_refused_until_each_silent_replica_is_called_lost() {
        assert!(!may_move([1, 2, 3], &[], &[]));
        assert!(!may_move([1, 2, 3], &[], &[1]));
        assert!(may_move([1, 2, 3], &[], &[1, 3]));
        assert!(may_move([1, 5, 3], &[], &[]), "a new name moves nothing");
    }

    #[test]
    fn a_replica_that_is_called_lost_is_replaced_at_once_unless_it_answers() {
        assert!(may_move([1, 2, 3], &[3], &[2]));
        assert!(may_move([1, 2, 3], &[], &[2]));
        assert!(!may_move([1, 2, 3], &[2, 3], &[2]));
    }
}
