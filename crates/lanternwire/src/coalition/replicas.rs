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

/// What the witnesses have just heard from a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Heard {
    Nothing,
    Running,
    CaughtUp,
}

/// Nothing tells a replica that is gone from one that is late, so the operator names those whose mail is given up.
#[derive(clap::Args)]
pub struct GivenUp {
    /// A replica that is gone for good, with any mail that only it held
    #[arg(long, value_name = "HOST:PORT")]
    lost: Vec<Address>,
    /// The same for one that still runs, in other hands
    #[arg(long, value_name = "HOST:PORT")]
    stolen: Vec<Address>,
}

impl GivenUp {
    /// A replica keeps its key when it moves, so a new address alone shuts no thief out.
    pub fn check_keys(&self, listed: &[Replica], leaving: &Replica, new: &[Replica]) -> Result<()> {
        let is_unlisted = |at: &&Address| listed.iter().all(|one| one.address != **at);
        if let Some(at) = self.stolen.iter().find(is_unlisted) {
            let all =
                Vec::from_iter(listed.iter().map(|one| super::quoted(&one.address.to_string())));
            bail!(
                "no replica is listed at {}; give `--stolen` one of {}",
                super::quoted(&at.to_string()),
                all.join(", ")
            );
        }
        let kept = new.iter().position(|one| one.id == leaving.id);
        match kept.filter(|_| self.stolen.contains(&leaving.address)) {
            Some(place) => bail!(
                "it keeps the stolen replica's key, so the thief would go on getting the mail. Remove \
                 mailbox-{} from the newsroom's private folder, and run `lanternwire coalition \
                 newsroom` again for a new key",
                place + 1
            ),
            None => Ok(()),
        }
    }
}

/// The replica that leaves, if any. Another move may have taken effect since the petition was made.
pub fn leaving<'a>(listed: &'a [Replica], new: &[Replica]) -> Result<Option<&'a Replica>> {
    keeps_its_mail(listed, listed.iter().filter(|one| new.contains(one)).count())?;
    Ok(listed.iter().find(|one| !new.contains(one)))
}

/// To replace a replica that is given up strands nothing. Any other leaves only if its mail stays.
pub fn check_move(
    listed: &[Replica],
    leaving: &Replica,
    GivenUp { lost, stolen }: &GivenUp,
    heard: impl Fn(NodeId) -> Heard,
) -> Result<()> {
    let is_given_up = |one: &Replica| {
        stolen.contains(&one.address)
            || lost.contains(&one.address) && heard(one.id) == Heard::Nothing
    };
    let staying = Vec::from_iter(listed.iter().filter(|one| *one != leaving && !is_given_up(one)));
    let doubtful = staying.iter().copied().find(|one| heard(one.id) != Heard::CaughtUp);
    if is_given_up(leaving) || doubtful.is_none() && !staying.is_empty() {
        return Ok(());
    }
    let at = |one: &Replica| super::quoted(&one.address.to_string());
    let old = at(leaving);
    if let Some(one) = [leaving].into_iter().chain(doubtful).find(|it| lost.contains(&it.address)) {
        bail!(
            "the replica that is listed at {} is still running, so it isn't lost, and may hold mail \
             that no other does. Give `--lost` only those that are gone for good, and replace them \
             first. If its new server has been started already, stop that for now. If someone else \
             runs it, name it with `--stolen`",
            at(one)
        );
    }
    match doubtful.map(at) {
        Some(at) => bail!(
            "the replica at {at} doesn't answer the witnesses, or has yet to catch up, so the one \
             that this replaces may hold mail that it lacks. Start every replica, that one too, and \
             wait until `lanternwire status` calls them ready. If any is gone for good, don't wait: \
             replace it first, and give its address with `--lost`"
        ),
        None => bail!(
            "the replica at {old} is the only one that holds the mail, so replace the lost ones \
             first. If it is gone too, give `--lost {old}`"
        ),
    }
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

    /// Whether the second of three replicas may move, while these have caught up and the rest are silent.
    fn may_move(listed: [u8; 3], caught_up: &[u8], lost: &[u8]) -> bool {
        let given_up = GivenUp { lost: lost.iter().copied().map(at).collect(), stolen: Vec::new() };
        let [listed, new] = [listed, [1, 5, 3]].map(|hosts| hosts.map(replica));
        let heard = |id: NodeId| match caught_up.contains(&id.0[0]) {
            true => Heard::CaughtUp,
            false => Heard::Nothing,
        };
        let may_leave = |one| check_move(&listed, one, &given_up, heard).is_ok();
        leaving(&listed, &new).is_ok_and(|one| one.is_none_or(may_leave))
    }

    #[test]
    fn a_running_replica_is_given_up_only_if_it_is_called_stolen() {
        let listed = [1, 2, 3].map(replica);
        let heard = |id| if id == listed[2].id { Heard::CaughtUp } else { Heard::Running };
        for host in [1, 2] {
            let may_move = |lost, stolen| {
                check_move(&listed, &listed[1], &GivenUp { lost, stolen }, heard).is_ok()
            };
            assert!(!may_move(vec![at(host)], Vec::new()));
            assert!(may_move(Vec::new(), vec![at(host)]));
        }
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
        assert!(!may_move([1, 2, 3], &[], &[1, 3]));
        assert!(may_move([1, 2, 3], &[], &[1, 2, 3]));
        assert!(may_move([1, 5, 3], &[], &[]), "a new name moves nothing");
    }

    #[test]
    fn a_replica_that_is_called_lost_is_replaced_at_once_unless_it_answers() {
        assert!(may_move([1, 2, 3], &[3], &[2]));
        assert!(may_move([1, 2, 3], &[], &[2]));
        assert!(!may_move([1, 2, 3], &[2, 3], &[2]));
    }
}
