//! What the random histories do not reach: a volume that goes away, clocks that go back, and an accepted loss.

use std::time::Duration;

use super::*;

/// Each with the scene that notices when it is broken.
pub(super) const RULES: [(&str, fn()); 3] = [
    ("H32", an_archiver_goes_on_only_from_its_own_commit),
    ("H32.read", a_spliced_chain_is_refused),
    ("H33", the_seconds_of_a_clock_that_was_ahead_are_given_up),
];

/// An archiver of one partition, which is asked once a second.
struct Scribe {
    archive: Archive,
    archiver: Archiver,
    uptime: Duration,
}

impl Scribe {
    fn resume(folder: &Path) -> Scribe {
        let source = Source { partitions: 1, ..source() };
        let archive = Archive::open_to_append(folder.to_str().unwrap(), &source).unwrap();
        Scribe { archiver: Archiver::start(&archive), archive, uptime: Duration::ZERO }
    }

    /// It covers the seconds from 1001 to 1010, in which `keys` have the value "old".
    fn begin(folder: &Path, keys: &[&[u8]]) -> Scribe {
        let (mut scribe, old) = (Scribe::resume(folder), b"old".to_vec());
        scribe.tell([1000]);
        let (pin, ledger) = (scribe.archiver.ledger.begin_base(0).unwrap(), &mut scribe.archiver.ledger);
        ledger.take_portion(pin, &Vec::from_iter(keys.iter().map(|key| change(key, Some(&old)))), true);
        scribe.tell(1000..=1010);
        scribe
    }

    fn hear(&mut self, told: Option<u32>, batches: &[Batch<'_>]) {
        let ledger = &mut self.archiver.ledger;
        self.uptime += Duration::from_secs(1);
        ledger.set_uptime(self.uptime);
        ledger.take_answer(&ledger.question(0), &rand::random::<[u8; 8]>(), told.map(Second), batches);
    }

    fn write(&mut self, second: Option<u32>, key: &[u8], value: &[u8]) {
        let value = value.to_vec();
        self.hear(None, &[Batch { second: second.map(Second), changes: vec![change(key, Some(&value))] }]);
    }

    fn store(&mut self, sealed: &Sealed) -> Result<bool> {
        let stored = self.archive.append(self.archiver.last.as_ref(), sealed)?;
        Ok(stored.map(|stored| self.archiver.last = Some(stored)).is_some())
    }

    fn seal(&mut self, told: u32) -> Sealed {
        self.hear(Some(told), &[]);
        self.archiver.ledger.seal().unwrap()
    }

    fn tell(&mut self, seconds: impl IntoIterator<Item = u32>) {
        for told in seconds {
            let sealed = self.seal(told);
            assert!(self.store(&sealed).unwrap());
        }
    }

    fn covered(&self) -> Vec<(u32, u32)> {
        let spans = self.archive.newest().unwrap().unwrap().coverage.spans();
        spans.iter().map(|span| (span.start().0, span.end().0)).collect()
    }

    fn rewind(&self, second: u32) -> Result<State> {
        rewind(&self.archive, Second(second), State::new(), |_, _, _| ())
    }
}

fn copy_of(original: &Path) -> TempDir {
    let copy = folder();
    for path in files_in(original) {
        let to = copy.path().join(path.strip_prefix(original).unwrap());
        fs::create_dir_all(to.parent().unwrap()).and_then(|()| fs::copy(path, to)).unwrap();
    }
    copy
}

#[test]
fn an_archiver_goes_on_only_from_its_own_commit() {
    let machine = folder();
    let (point, volume) = (machine.path().join("point"), machine.path().join("volume"));
    let mut first = Scribe::begin(&point, &[]);
    let sealed = first.seal(1011);
    fs::rename(&point, &volume).unwrap();
    assert!(first.store(&sealed).is_err() && !point.exists());
    fs::rename(&volume, &point).unwrap();
    assert!(first.store(&sealed).unwrap());

    // Its last commit is lost, and another archiver has used that number.
    fs::remove_file(point.join(format!("commits/000/000/{:03}", sealed.commit().number))).unwrap();
    Scribe::resume(&point).tell([1012]);
    let sealed = first.seal(1013);
    assert!(!first.store(&sealed).unwrap());
}

#[test]
fn a_spliced_chain_is_refused() {
    let real = folder();
    let mut scribe = Scribe::begin(real.path(), &[b"\0k"]);
    let (fork, before) = (copy_of(real.path()), scribe.archiver.last.clone().unwrap());
    scribe.write(Some(1010), b"\0k", b"good");
    scribe.tell(1011..=1013);
    Scribe::resume(fork.path()).tell([1011]);
    for path in files_in(fork.path()) {
        fs::copy(&path, real.path().join(path.strip_prefix(fork.path()).unwrap())).unwrap();
    }
    let followed = Follower::after(&scribe.archive, &before).unwrap().advance().map(drop);
    for error in [scribe.rewind(1012).map(drop), followed] {
        assert!(error.unwrap_err().to_string().contains("does not follow the commit before it"));
    }
}

#[test]
fn an_archive_ends_at_its_last_whole_commit_and_goes_on_from_there() {
    for tree in ["commits", "packs"] {
        let folder = folder();
        let mut scribe = Scribe::begin(folder.path(), &[b"\0k"]);
        let begun = scribe.archiver.last.clone().unwrap();
        scribe.tell([1011]);
        let whole = scribe.archiver.last.clone().unwrap();
        scribe.write(Some(1011), b"\0k", b"lost");
        scribe.tell(1012..=1014);
        let (archive, name) = (&scribe.archive, format!("{:03}", whole.number + 1));
        let [mut behind, mut ahead] = [(); 2].map(|()| Follower::after(archive, &begun).unwrap());
        while let Next::Step(_) = ahead.advance().unwrap() {}
        let is_lost = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with(&name);
        fs::remove_file(files_in(&folder.path().join(tree)).into_iter().find(is_lost).unwrap()).unwrap();

        assert_eq!(archive.newest_whole().unwrap().as_ref(), Some(&whole));
        assert!(matches!(behind.advance().unwrap(), Next::Step(step) if step.commit == whole));
        assert!(
            matches!(behind.advance().unwrap(), Next::NotYet) && behind.missing().unwrap().contains(&name)
        );

        let mut next = Scribe::resume(folder.path());
        next.write(Some(1011), b"\0k", b"again");
        let behind_void = next.archiver.ledger.seal().unwrap();
        assert!(next.store(&behind_void).unwrap());
        assert!(
            matches!(ahead.advance().unwrap(), Next::NotYet)
                && archive.kept_commit(whole.number + 2).is_err()
        );
        next.tell(1015..=1016);
        assert_eq!(next.covered(), [(1001, 1016)]);
        assert_eq!(next.rewind(1011).unwrap()[&b"\0k"[..]], b"old");
        assert!(matches!(behind.advance().unwrap(), Next::Step(step) if step.batches.len() == 1));
        assert!(matches!(ahead.advance().unwrap(), Next::Expired));
    }
}

#[test]
fn an_archive_of_0_5_0_is_continued_and_stays_readable_for_it() {
    let folder = copy_of(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-1").as_ref());
    let mut scribe = Scribe::resume(folder.path());
    assert_eq!(scribe.archiver.last.as_ref().unwrap().sequel, Default::default());
    scribe.write(Some(113), b"small", b"later");
    scribe.tell(114..=115);
    assert_eq!(scribe.covered(), [(101, 103), (107, 108), (111, 115)]);
    assert_eq!(scribe.rewind(111).unwrap()[&b"small"[..]], b"afresh");

    let newest = scribe.archiver.last.unwrap();
    let as_before: Commit = format::decode(&newest.encode()).unwrap();
    assert!(newest.sequel.previous.is_some() && as_before.coverage == newest.coverage);
}

#[test]
fn the_seconds_of_a_clock_that_was_ahead_are_given_up() {
    // The time that has gone back is told, or is seen only in a batch once the repeated seconds have passed.
    for is_told in [true, false] {
        let folder = folder();
        let mut scribe = Scribe::begin(folder.path(), &[]);
        scribe.tell(1030..=1032);
        if is_told {
            scribe.tell(1014..=1020);
            assert_eq!(scribe.covered(), [(1001, 1010)]);
            scribe = Scribe::resume(folder.path());
        }
        scribe.write(Some(1020), b"\0k", b"good");
        scribe.tell(if is_told { 1021..=1040 } else { 1033..=1040 });
        assert_eq!(scribe.covered(), [(1001, 1010), (1034, 1040)]);
    }
}

#[test]
fn a_clock_that_was_behind_costs_only_the_seconds_that_it_showed() {
    let folder = folder();
    let mut scribe = Scribe::begin(folder.path(), &[]);
    scribe.tell((1011..=1050).chain(1020..=1021));
    scribe.write(Some(1022), b"\0k", b"late");
    scribe.tell(1054..=1060);
    assert_eq!(scribe.covered(), [(1001, 1019), (1026, 1050), (1055, 1060)]);
}

#[test]
fn a_batch_that_was_slow_to_be_saved_makes_no_hole() {
    let folder = folder();
    let mut scribe = Scribe::begin(folder.path(), &[]);
    scribe.write(Some(1003), b"\0k", b"slow");
    scribe.tell(1011..=1012);
    assert_eq!(scribe.covered(), [(1001, 1012)]);
}

#[test]
fn a_batch_from_a_clock_that_went_back_unheard_has_no_time() {
    let folder = folder();
    Scribe::begin(folder.path(), &[]);
    let mut scribe = Scribe::resume(folder.path());
    scribe.write(Some(955), b"\0k", b"bad");
    scribe.tell(1020..=1022);
    assert_eq!(scribe.covered(), [(1001, 1010), (1021, 1022)]);
}

#[test]
fn a_time_that_is_too_early_ends_no_doubt() {
    let folder = folder();
    let mut scribe = Scribe::begin(folder.path(), &[]);
    scribe.write(None, b"\0k", b"doubted");
    // As a node of 0.5.0 tells it.
    scribe.tell([950, 951, 1015, 1016]);
    assert_eq!(scribe.covered(), [(1001, 1010), (1016, 1016)]);
}

#[test]
fn after_a_loss_keys_are_compared_with_what_the_archive_has_seen() {
    let fates =
        ["bad Rewound", "lost Rewound", "made Later", "same Untouched", "later Later", "unseen Unknown"];
    // Every value's deadline is 7.
    assert_eq!(fates_after_a_loss(6), [&fates[..], &["vanished Revived"]].concat());
    assert_eq!(fates_after_a_loss(7), [&fates[..], &["vanished Later"]].concat());
}

fn fates_after_a_loss(now_ms: u64) -> Vec<String> {
    let folder = folder();
    let mut scribe =
        Scribe::begin(folder.path(), &[b"lost", b"same", b"bad", b"later", b"unseen", b"vanished"]);
    scribe.write(Some(1010), b"bad", b"new");
    scribe.tell([1011]);
    scribe.write(Some(1012), b"later", b"new");
    scribe.write(Some(1012), b"vanished", b"new");
    scribe.tell([1012]);
    let (archive, newest) = (&scribe.archive, scribe.archiver.last.as_ref().unwrap());
    let mut search = Search::new(archive, newest, Second(1005), &|_| true, 1, &|_, _, _| ()).unwrap();
    search.choose_bases(newest, &archive.places(Some(newest)).unwrap()).unwrap();
    search.follow_loss(now_ms);
    for (key, bytes) in
        [("same", b"old"), ("bad", b"new"), ("later", b"new"), ("unseen", b"new"), ("made", b"new")]
    {
        search.note_present(0, key.as_bytes(), Value { kind: 0, deadline_ms: 7, bytes }).unwrap();
    }
    let mut fates = Vec::new();
    let visit = |Found { change, fate, .. }: Found<'_>| {
        let Subject::Key(key) = change.subject else { panic!("there are no pages") };
        assert!(
            change
                .value
                .is_none_or(|value| value.bytes == if fate == Fate::Revived { b"new" } else { b"old" })
        );
        fates.push(format!("{} {fate:?}", key.escape_ascii()));
        Ok(())
    };
    search.finish(visit).unwrap();
    fates
}
