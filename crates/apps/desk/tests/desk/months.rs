//! Five months of one newsroom, whose desk is unlocked once a fortnight.

use std::collections::BTreeMap;

use lanternwire_crypto::Secret;
use lanternwire_message::Conversation;

use super::*;
use crate::office::new_desk;

/// One source, and what was confirmed and shown at each end.
struct Source {
    secret: Secret,
    phone: Conversation,
    tips: Vec<String>,
    tips_shown: Vec<String>,
    replies: Vec<String>,
    replies_shown: Vec<String>,
}

struct Months {
    office: Office,
    sources: BTreeMap<&'static str, Source>,
    day: u32,
    /// The replies that the desk has called expired.
    expired: Vec<String>,
}

impl Months {
    fn write(&mut self, name: &'static str) {
        let secret = Secret([self.sources.len() as u8; 32]);
        let source = self.sources.entry(name).or_insert_with(|| {
            let (tips, tips_shown, replies, replies_shown) = Default::default();
            let phone = Conversation::new(&secret, MAILBOX, 0);
            Source { secret, phone, tips, tips_shown, replies, replies_shown }
        });
        let text = format!("{name}'s tip {} of day {}", source.tips.len(), self.day);
        let tip = self.office.rig.write(&mut source.phone, &text);
        assert!(self.office.rig.store(source.tips.len() % 3, &tip), "{text}");
        source.tips.push(text);
    }

    fn poll(&mut self, name: &str) {
        let source = self.sources.get_mut(name).unwrap();
        source.replies_shown.extend(self.office.rig.replies(2, &mut source.phone));
    }

    /// Once the desk has heard of it, a new phone fetches again the replies that still wait, and they must be the latest.
    fn restore_phone(&mut self, name: &str) {
        self.poll(name);
        let (source, rig) = (self.sources.get_mut(name).unwrap(), &mut self.office.rig);
        source.phone = Conversation::new(&source.secret, MAILBOX, 0).restored(&mut rig.rng);
        rig.announce(&source.phone);
        rig.world.start(self.office.desk).unwrap();
        rig.run(8);
        rig.world.kill(self.office.desk);
        let again = rig.replies(0, &mut source.phone);
        assert!(!again.is_empty() && source.replies_shown.ends_with(&again), "{again:?}");
    }

    fn reply(&mut self, name: &str) {
        let source = self.sources.get_mut(name).unwrap();
        let text = format!("reply {} to {name} of day {}", source.replies.len(), self.day);
        self.office.reply(source.phone.thread(), &text);
        assert_eq!(
            self.office.states(source.phone.thread()).last(),
            Some(&State::Stored),
            "{text}"
        );
        source.replies.push(text);
    }

    /// Opens every thread, and notes what it shows as new or as expired.
    fn read_all(&mut self) {
        for source in self.sources.values_mut() {
            let id = source.phone.thread();
            let Ok(thread) = self.office.with(|desk, ada, io| desk.read(ada, id, io)) else {
                continue;
            };
            for message in thread.messages {
                match message.state {
                    State::Unread | State::Recovered => source.tips_shown.push(message.text),
                    State::Expired => self.expired.push(message.text),
                    _ => {}
                }
            }
        }
        self.office.rig.run(4);
    }

    fn has_thread(&mut self, name: &str) -> bool {
        let id = self.sources[name].phone.thread();
        self.office.with(|desk, ada, _| desk.thread(ada, id)).is_ok_and(|thread| !thread.deleted)
    }

    fn week(&mut self) {
        self.office.leap(6);
        self.office.pass(1);
        self.day += 7;
    }

    fn move_replica(&mut self, place: usize) {
        let rig = &mut self.office.rig;
        let old = rig.replicas[place];
        rig.replace_replica(place);
        rig.world.kill(old);
        let skipped = rig.skipped.as_millis() as i64;
        let new = rig.replicas[place];
        rig.world.kill(new);
        rig.world.skew(new, skipped);
        rig.world.start(new).unwrap();
        rig.run(8);
        let roster = rig.roster.clone();
        self.office.with(|desk, _, io| desk.follow(&roster, io)).unwrap();
        self.office.rig.run(8);
    }

    /// The desk is lost with its backups and the recovery key, and a new one takes the newsroom over.
    fn take_over(&mut self) {
        let (disk, login) = new_desk(&mut self.office.rig);
        self.office.swap(disk);
        self.office.ada = login;
        let roster = self.office.rig.roster.clone();
        self.office.with(|desk, _, io| desk.follow(&roster, io)).unwrap();
        self.office.rig.run(8);
        self.office.succeed(lanternwire_crypto::Secret([self.day as u8; 32]));
    }
}

#[test]
fn in_150_days_each_message_is_shown_once_and_in_order_or_expires_and_nothing_is_erased_early() {
    let mut it = Months { office: office(), sources: BTreeMap::new(), day: 0, expired: Vec::new() };
    ["regular", "sleeper", "once", "held"].into_iter().for_each(|name| it.write(name));
    it.office.rig.run(4);
    it.office.change(it.sources["held"].phone.thread(), Change::Hold(true));
    for fortnight in 0..11 {
        it.read_all();
        (0..2).for_each(|_| it.reply("regular"));
        if fortnight < 5 {
            it.reply("sleeper");
        }
        if fortnight < 9 {
            assert!(it.has_thread("held") && it.has_thread("sleeper"), "on day {}", it.day);
            assert!(it.has_thread("once") || it.day > 90, "erased by day {}", it.day);
            assert!(!it.has_thread("once") || it.day < 112, "kept until day {}", it.day);
        }
        match fortnight {
            1 | 4 | 7 => it.office.with(|desk, ada, io| desk.rotate(ada, io)).unwrap(),
            2 | 6 => it.move_replica(fortnight % 3),
            5 => {
                let replicas = it.office.rig.replicas.clone();
                replicas.iter().for_each(|one| it.office.rig.world.kill(*one));
                replicas.iter().for_each(|one| it.office.rig.wipe(*one));
            }
            9 => it.take_over(),
            _ => {}
        }
        it.office.rig.run(40);
        let backup = it.office.backup();
        it.office.rig.run(6);
        it.office.rig.world.kill(it.office.desk);

        it.write("regular");
        it.week();
        it.poll("regular");
        match fortnight {
            3 | 8 => it.office.rig.wipe(it.office.rig.replicas[1]),
            4 => it.poll("sleeper"),
            7 => it.restore_phone("regular"),
            _ => {}
        }
        it.office.rig.run(6);
        (0..2).for_each(|_| it.write("regular"));
        if fortnight == 4 {
            it.write("sleeper");
        }
        it.week();
        match fortnight {
            1 | 3 | 6 => it.office.restore(&backup),
            _ => it.office.rig.world.start(it.office.desk).unwrap(),
        }
        it.office.rig.run(12);
    }
    it.read_all();
    assert!(it.day >= 150 && !it.expired.is_empty());
    for (name, source) in it.sources {
        assert_eq!(source.tips_shown, source.tips, "{name}");
        let is_owed =
            |text: &String| source.replies_shown.contains(text) || !it.expired.contains(text);
        assert_eq!(
            source.replies_shown,
            Vec::from_iter(source.replies.into_iter().filter(is_owed)),
            "{name}"
        );
    }
}
