//! A newsroom that replaces its root key.

use lanternwire_machine::{Origin, RequestId};
use lanternwire_protocol::{
    Address, Change, Identity, NodeId, Replica, Roster, Signed, Succession, Withdrawal, Withdrawn,
};
use lanternwire_rig::add_later_desk;
use lanternwire_store::MemoryDisk;

use super::*;

impl Rig {
    fn hand_in(&mut self, change: Change) {
        let bytes = codec::encode(&Request::Change(Box::new(change)));
        let (request, origin) = (RequestId(u64::MAX), Origin(u64::MAX));
        let input = Input::Request { request, origin, crowded: false, scarce: false, bytes };
        self.world.with(self.witness, |witness, io| witness.handle(input, io));
    }

    /// Has a directory list a new root key, and starts its replica and its desk.
    fn admit(&mut self, mailbox: MailboxId, replaces: Option<NodeId>) -> NodeId {
        self.admit_on(None, (mailbox, &format!("Newsroom number {}", mailbox.0)), replaces).0
    }

    fn admit_on(
        &mut self,
        disk: Option<MemoryDisk>,
        (mailbox, name): (MailboxId, &str),
        replaces: Option<NodeId>,
    ) -> (NodeId, lanternwire_world::Handle<Mailbox>) {
        let [root, replica] = [(); 2].map(|()| Identity::generate(self.world.rng()));
        let (network, seat) = (&self.coalition.network, &self.coalition.authorities[0].authority);
        let address =
            Address { host: format!("replica-{}", self.world.elapsed().as_secs()), port: 1 };
        let newsroom = lanternwire_protocol::Newsroom {
            name: name.to_owned(),
            root: root.id(),
            replicas: vec![Replica { id: replica.id(), address }],
        };
        let admission = Roster::founding(network).admission(newsroom.clone());
        let change = match replaces {
            None => Change::Newsroom(vec![Signed::new(admission, seat)]),
            Some(replaces) => {
                Change::Succession(vec![Signed::new(Succession { admission, replaces }, seat)])
            }
        };
        let network = &network.clone();
        self.hand_in(change);
        let new = add_replica(&mut self.world, network, &replica, Mailbox::open);
        if let Some(disk) = disk {
            self.world.kill(new);
            *self.world.disk(new) = disk;
            self.world.start(new).unwrap();
        }
        self.desk =
            add_later_desk(&mut self.world, network, (mailbox, newsroom), &root, &self.shown);
        self.run(3 * self.params.epoch_rounds);
        (root.id(), new)
    }
}

/// The state of an earlier release's cleared tip, if its source is shown it.
fn after_a_new_root(is_founder: bool, restarts_locked: bool) -> Option<Progress> {
    let mut rig = Rig::new(Params { epoch_rounds: 30, keep_rounds: 60 * ERA, ..params() });
    let mailbox = if is_founder { NEWSROOM } else { MailboxId(NEWSROOM.0 + 1) };
    let founder = rig.coalition.newsrooms[0].root.id();
    let old = if is_founder { founder } else { rig.admit(mailbox, None) };
    rig.inherit(mailbox, "tip", true);
    rig.admit(mailbox, Some(old));
    for _ in 0..=usize::from(restarts_locked) {
        rig.world.kill(rig.phone);
        rig.world.start(rig.phone).unwrap();
        rig.run(70);
    }
    rig.unlock();
    rig.run(20);
    rig.thread(0).messages.first().map(|one| one.state)
}

#[test]
fn an_earlier_releases_cleared_tip_is_in_doubt_after_a_new_root_though_the_phone_runs_locked_first()
{
    for (is_founder, restarts_locked) in [(true, false), (true, true), (false, false)] {
        assert_eq!(after_a_new_root(is_founder, restarts_locked), Some(Progress::InDoubt));
    }
}

#[test]
fn so_is_one_to_a_newsroom_that_joined_later_though_the_locked_phone_has_restarted() {
    assert_eq!(after_a_new_root(false, true), Some(Progress::InDoubt), "its source is not told");
}

#[test]
fn a_key_from_the_old_roots_desk_is_of_no_use_under_the_new_root() {
    let mut rig = Rig::new(Params { epoch_rounds: 30, keep_rounds: 60 * ERA, ..params() });
    rig.deliver("tip");
    let mut root = rig.coalition.newsrooms[0].root.id();
    for desk in 1..=2 {
        root = rig.admit(NEWSROOM, Some(root));
        rig.until(100, "the unread tip goes again", |rig| rig.tips().len() == desk + 1);
        let (shown, forged) =
            (rig.shown.borrow().clone(), Reply::new(Default::default(), "forged"));
        let (new, stolen) = shown.split_last().unwrap();
        let is_new = stolen.iter().all(|old| old.thread != new.thread);
        assert!(is_new && new.worked, "the stolen key is still the conversation's");
        rig.world.with(rig.desk, |desk, _| {
            desk.0.reply(&stolen[0].thread, forged).unwrap();
            desk.0.mark_read(&new.thread, stolen[0].id);
        });
        rig.answer(desk, "true");
        rig.look();
        assert_eq!((rig.replies(), rig.state()), (vec!["true".into(); desk], Progress::Stored));
    }
    let tip = rig.shown.borrow()[2].clone();
    rig.world.with(rig.desk, |desk, _| desk.0.mark_read(&tip.thread, tip.id));
    rig.run(8);
    rig.look();
    assert_eq!(rig.state(), Progress::Read);

    // Its phrase leads to the same thread.
    rig.with(|phone, io| {
        let seed = phone.record(ThreadId(0)).unwrap().seed.clone();
        phone.delete(ThreadId(0), io).unwrap();
        phone.start(seed.clone(), seed.conversation().restored(io.rng)).unwrap();
    });
    rig.until(100, "the reply comes again", |rig| rig.replies() == ["true"]);
}

#[test]
fn a_new_roots_replica_refuses_the_disk_of_an_old_one_and_takes_tips_once_it_is_erased() {
    let mut rig = Rig::new(Params { epoch_rounds: 30, keep_rounds: 60 * ERA, ..params() });
    rig.world.with(rig.desk, |desk, _| desk.0.rotate());
    rig.run(20);
    let (disk, old) =
        (rig.world.disk(rig.replicas[0]).clone(), rig.coalition.newsrooms[0].root.id());
    let (_, new) = rig.admit_on(Some(disk), (NEWSROOM, "Newsroom number 1"), Some(old));
    let status = rig.world.with(new, |replica, _| replica.status().to_string()).unwrap();
    assert!(status.contains("another root key"), "{status}");
    rig.world.kill(new);
    *rig.world.disk(new) = MemoryDisk::default();
    rig.world.start(new).unwrap();
    rig.run(90);
    assert!(rig.phone().phones.card(NEWSROOM).is_ok(), "the new desk's card is not published");
    rig.deliver("tip");
}

#[test]
fn a_conversation_whose_newsroom_has_left_the_network_waits_for_nothing() {
    let mut rig = Rig::new(Params { epoch_rounds: 30, ..params() });
    rig.deliver("tip");
    rig.stop();
    rig.set_offline(true);
    rig.start();
    rig.send("too late");
    rig.stop();
    let (network, root) = (rig.coalition.network.id(), &rig.coalition.newsrooms[0].root);
    let withdrawal = Withdrawal { network, of: Withdrawn::Newsroom(root.id()) };
    let signed = vec![Signed::new(withdrawal, root)];
    rig.hand_in(Change::Withdrawal { signed, invitations: Vec::new() });
    rig.run(7 * ERA);
    rig.set_offline(false);
    rig.start();
    rig.run(20);
    rig.look();
    let ends = [0, 1].map(|n| rig.thread(n)).map(|it| (it.busy, it.looked, it.messages[0].state));
    assert_eq!(ends, [(false, true, Progress::Expired), (false, true, Progress::Failed)]);
    assert!(rig.thread(1).messages[0].text == "too late");
}

const LATER: MailboxId = MailboxId(NEWSROOM.0 + 1);

/// A stopped phone has sent a tip to a newsroom that joined late. `then` gets that one's root key,
/// and the servers' disks from before it joined.
fn after_writing_to_a_latecomer(then: impl FnOnce(&mut Rig, NodeId, Vec<MemoryDisk>)) -> Rig {
    let mut rig = Rig::new(Params { epoch_rounds: 30, keep_rounds: 60 * ERA, ..params() });
    let copies = rig.servers.clone().into_iter().map(|one| rig.world.disk(one).clone()).collect();
    let (root, replica) = rig.admit_on(None, (LATER, "The Post"), None);
    rig.with(|phone, io| {
        let seed = draw_seed(LATER, io);
        phone.send((seed.clone(), seed.conversation()), "tip".into(), io).unwrap()
    });
    rig.until(60, "it is stored", |rig| rig.tips().len() == 1 && rig.state() == Progress::Stored);
    rig.stop();
    rig.world.kill(rig.desk);
    rig.world.kill(replica);
    then(&mut rig, root, copies);
    rig.start();
    rig.until(200, "it connects", |rig| rig.phone().answered > 9);
    rig.run(60);
    rig
}

impl Rig {
    fn put_servers_back(&mut self, copies: Vec<MemoryDisk>) {
        self.servers.iter().for_each(|one| self.world.kill(*one));
        for (server, copy) in self.servers.iter().zip(copies) {
            *self.world.disk(*server) = copy;
            self.world.start(*server).unwrap();
        }
        self.run(2 * self.params.epoch_rounds);
    }

    /// The stopped phone catches up, and stops again without an unlock.
    fn run_locked(&mut self) {
        self.world.start(self.phone).unwrap();
        self.until(200, "the locked phone connects", |rig| rig.phone().answered > 9);
        self.stop();
    }
}

#[test]
fn no_tip_goes_to_the_newsroom_that_gets_its_own_ones_number_after_a_roll_back() {
    for has_replaced_its_root in [false, true] {
        let mut rig = after_writing_to_a_latecomer(|rig, _, copies| {
            rig.put_servers_back(copies);
            let (root, _) = rig.admit_on(None, (LATER, "The Gazette"), None);
            if has_replaced_its_root {
                rig.admit_on(None, (LATER, "The Gazette"), Some(root));
            }
        });
        assert_eq!(rig.phone().newsrooms()[1].name, "The Gazette");
        assert!(rig.tips().len() == 1, "another newsroom has read it");
        let thread = rig.thread(0);
        assert!(thread.newsroom == "The Post" && thread.closed && !thread.busy);
        assert_eq!(rig.state(), Progress::InDoubt);
        let place = crate::drafts::Place::Thread(1);
        assert!(rig.with(|phone, io| phone.write(ThreadId(0), place, "more".into(), io)).is_err());
    }
}

/// The newsroom of a draft for the Post, once a roll-back has given its number to `name`.
fn drafts_newsroom(version: u8, name: &str) -> Option<u16> {
    let mut rig = after_writing_to_a_latecomer(|rig, _, copies| {
        rig.start();
        let (newsroom, text) = (Some(LATER.0), "for the Post".into());
        let draft = crate::Draft { newsroom, text, ..Default::default() };
        rig.with(|phone, io| phone.keep_draft(draft, None, io)).unwrap();
        rig.run(20);
        rig.stop_with_a_vault_of(version);
        rig.put_servers_back(copies);
        rig.admit_on(None, (LATER, name), None);
        rig.run_locked();
    });
    let draft = rig.with(|phone, _| phone.drafts()).unwrap().remove(0);
    assert!(draft.text == "for the Post");
    draft.newsroom
}

#[test]
fn nor_does_a_saved_draft_pass_to_that_newsroom() {
    for version in [5, 6] {
        assert_eq!(drafts_newsroom(version, "The Gazette"), None, "it is for another newsroom");
        assert_eq!(drafts_newsroom(version, "The Post"), Some(LATER.0));
    }
}

#[test]
fn nor_does_a_draft_that_came_while_the_vault_was_locked() {
    let mut rig = after_writing_to_a_latecomer(|rig, _, copies| {
        rig.start();
        rig.lock();
        let (newsroom, text) = (Some(LATER.0), "for the Post".into());
        let draft = crate::Draft { newsroom, text, ..Default::default() };
        rig.with(|phone, io| phone.keep_draft(draft, None, io)).unwrap();
        rig.set_offline(true);
        rig.put_servers_back(copies);
        rig.admit_on(None, (LATER, "The Gazette"), None);
        rig.set_offline(false);
        let knows = |rig: &Rig| rig.phone().roster().newsroom_name(LATER) == Some("The Gazette");
        rig.until(400, "the phone catches up", knows);
        rig.unlock();
        rig.stop();
    });
    assert_eq!(rig.with(|phone, _| phone.drafts()).unwrap()[0].newsroom, None);
}

#[test]
fn a_choice_outlasts_a_new_name_or_a_new_root_but_not_both() {
    let rig = after_writing_to_a_latecomer(|rig, root, _| {
        rig.admit_on(None, (LATER, "The Post"), Some(root));
    });
    let listed = rig.phone().roster().newsroom(LATER).unwrap().root.0.first_chunk().copied();
    let stands = |(name, root)| {
        let posted = crate::choice::Choice::of(LATER.0, name, root).to_string();
        rig.phone().standing(posted.try_into().unwrap()).is_ok()
    };
    let seen = [("The Mail", listed), ("The Post", Some([0; 8])), ("The Mail", Some([0; 8]))];
    assert_eq!(seen.map(stands), [true, true, false]);
}

#[test]
fn no_later_start_or_wipe_makes_a_note_of_newsrooms_whose_birth_would_date_it() {
    let mut rig = after_writing_to_a_latecomer(|rig, root, _| {
        rig.admit_on(None, (LATER, "The Post"), Some(root));
    });
    rig.with(Handset::wipe).unwrap();
    assert_eq!(rig.world.disk(rig.phone).size("first-listings").unwrap(), None);
}

#[test]
fn a_form_may_give_a_bare_number_only_for_a_founder() {
    let rig = after_writing_to_a_latecomer(|rig, root, _| {
        rig.admit_on(None, (LATER, "The Post"), Some(root));
    });
    let stands = |value: String| rig.phone().standing(value.try_into().unwrap()).is_ok();
    assert_eq!([NEWSROOM, LATER].map(|id| stands(id.0.to_string())), [true, false]);
    assert!(stands(rig.phone().choice(LATER.0).to_string()));
}

#[test]
fn it_does_go_again_to_its_own_newsroom_under_a_new_root_with_or_without_a_roll_back() {
    for is_put_back in [false, true] {
        let rig = after_writing_to_a_latecomer(|rig, root, copies| {
            is_put_back.then(|| rig.put_servers_back(copies));
            rig.admit_on(None, (LATER, "The Post"), (!is_put_back).then_some(root));
        });
        assert!(rig.tips() == ["tip", "tip"] && rig.state() == Progress::Stored);
    }
}

#[test]
fn a_vault_of_the_fifth_release_tells_a_new_root_from_a_stranger_too() {
    for (is_put_back, has_new_root) in [(false, true), (true, false), (true, true)] {
        let rig = after_writing_to_a_latecomer(|rig, mut root, copies| {
            rig.start();
            rig.stop_with_a_vault_of(5);
            let name = if is_put_back { "The Gazette" } else { "The Post" };
            if is_put_back {
                rig.put_servers_back(copies);
                (root, _) = rig.admit_on(None, (LATER, name), None);
            }
            if has_new_root {
                rig.admit_on(None, (LATER, name), Some(root));
            }
            rig.run_locked();
        });
        assert_eq!(rig.tips().len(), if is_put_back { 1 } else { 2 });
        assert_eq!(rig.thread(0).closed, is_put_back);
    }
}
