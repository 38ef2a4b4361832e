//! The log has what was done, and nothing else.

use super::*;

impl Office {
    fn log(&mut self) -> Vec<Entry> {
        self.with(|desk, ada, _| desk.log(ada)).unwrap()
    }

    fn acts(&mut self) -> Vec<String> {
        self.log().iter().map(Entry::in_words).collect()
    }

    fn pack(&mut self) -> lanternwire_desk::Recovery {
        self.with(|desk, ada, io| desk.pack(ada, io)).unwrap().1
    }

    fn export(&mut self, threads: &[ThreadId]) {
        self.with(|desk, ada, io| desk.export(ada, threads, io)).unwrap();
    }
}

#[test]
fn a_backup_of_no_threads_is_logged_and_one_that_was_never_written_is_not() {
    let mut office = office();
    office.backup();
    office.restart();
    office.rig.run(4);
    office.tip("tip");
    let unwritten = office.pack();
    office.with(|desk, ada, io| desk.abandon_backup(ada, &unwritten, io)).unwrap();
    assert_eq!(office.acts(), ["backed up 0 threads"]);
}

#[test]
fn a_full_disk_leaves_a_refused_export_out_of_the_log_and_an_administrators_in_it() {
    let mut office = office();
    let (_, thread) = office.tip("tip");
    let bo = office.hire_bo();
    office.set_full(true);
    assert!(office.with(|desk, _, io| desk.export(&bo, &[thread], io)).is_err());
    office.export(&[thread]);
    office.set_full(false);
    office.rig.run(1);
    office.restart();
    assert_eq!(Vec::from_iter(office.log().into_iter().map(|one| one.by)), ["Ada"]);
}

#[test]
fn the_log_names_every_thread_that_was_exported_however_many_came_before_it() {
    let mut office = office();
    let threads = Vec::from_iter((0..102).map(|_| office.rig.tip(0, "tip").thread()));
    office.rig.run(4);
    office.export(&threads[..101]);
    office.export(&threads);
    assert_eq!(office.log()[0].threads.len(), 102);
}

#[test]
fn an_act_keeps_its_day_in_the_log_unless_the_mailbox_shows_that_the_clock_was_wrong() {
    for days_off in [-9, 0, 730] {
        let mut office = office();
        office.pass(10);
        let (_, thread) = office.tip("tip");
        let (then, replicas) = (office.report().today, office.rig.replicas.clone());
        replicas.iter().for_each(|one| office.rig.world.kill(*one));
        office.rig.world.skew(office.desk, days_off * DAY.as_millis() as i64);
        office.restart();
        office.export(&[thread]);
        office.rig.world.kill(office.desk);
        office.rig.world.skew(office.desk, -days_off * DAY.as_millis() as i64);
        replicas.iter().for_each(|one| office.rig.world.start(*one).unwrap());
        office.stay_away(1);
        let day = if days_off == 0 { then } else { Day(then.0 + 1) };
        assert_eq!(Vec::from_iter(office.log().iter().map(|one| one.day)), [day]);
    }
}

#[test]
fn a_backup_whose_command_is_killed_before_it_is_recorded_stays_in_the_log() {
    let mut office = office();
    office.pack();
    office.restart();
    assert_eq!(office.acts(), ["began to back up 0 threads"]);
    let day = office.report().today;
    office.pass(2);
    let next = office.pack();
    office.with(|desk, ada, io| desk.record_backup(ada, next, io)).unwrap();
    assert_eq!(office.acts(), ["backed up 0 threads", "began to back up 0 threads"]);
    assert_eq!(office.log()[1].day, day);
}

#[test]
fn a_backup_that_is_abandoned_takes_no_other_out_of_the_log() {
    for abandoned in 0..2 {
        let mut office = office();
        let both = [(); 2].map(|()| office.pack());
        office.with(|desk, ada, io| desk.abandon_backup(ada, &both[abandoned], io)).unwrap();
        assert_eq!(office.acts(), ["began to back up 0 threads"]);
    }
}

#[test]
fn backups_that_overlap_or_run_through_midnight_are_logged_only_as_made() {
    for (count, days) in [(2, 0), (1, 1)] {
        let mut office = office();
        let begun = Vec::from_iter((0..count).map(|_| office.pack()));
        (0..days).for_each(|_| office.pass(1));
        for backup in begun {
            office.with(|desk, ada, io| desk.record_backup(ada, backup, io)).unwrap();
        }
        assert_eq!(office.acts(), ["backed up 0 threads"]);
    }
}
