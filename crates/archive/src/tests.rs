//! Random histories against a plain model, and archives that are damaged or old.

mod scenes;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tenure_host::hooks::{self, Observer};

use super::*;

const PARTITIONS: u16 = 3;
const SEEDS: u64 = 40;
const KEYS: u8 = 6;
const KEEP_SECONDS: u64 = 25;

/// By key, whose first byte is its partition.
type State = BTreeMap<Vec<u8>, Vec<u8>>;

fn source() -> Source {
    Source { pool: "pool".into(), generation: 0, partitions: PARTITIONS }
}

fn is_chosen(key: &[u8]) -> bool {
    key[1] != 0
}

fn change<'a>(key: &'a [u8], bytes: Option<&'a Vec<u8>>) -> Change<'a> {
    Change { subject: Subject::Key(key), value: bytes.map(|bytes| Value { kind: 0, deadline_ms: 7, bytes }) }
}

struct Written {
    second: Second,
    is_timed: bool,
    changes: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

fn state_after<'a>(batches: impl Iterator<Item = &'a Written>) -> State {
    let last = BTreeMap::from_iter(batches.flat_map(|it| &it.changes));
    last.into_iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?))).collect()
}

/// Logs whose cursors are lengths.
struct Cluster {
    now: Second,
    logs: Vec<Vec<Written>>,
    /// By partition: a cursor below this has a gap.
    freed: Vec<usize>,
}

impl Cluster {
    fn state(&self, before: Second) -> State {
        state_after(self.logs.iter().flatten().filter(|it| it.second < before))
    }

    fn write(&mut self, dice: &mut StdRng, partition: u16, is_timed: bool) {
        let change = |_| {
            let length = [0, 3, 3, 3, 50, 50, 50, 50, 50, 50, 50, 30_000][dice.random_range(0..12)];
            let value = dice.random::<[u8; 3]>().repeat(length);
            (vec![partition as u8, dice.random_range(0..KEYS)], dice.random_ratio(3, 4).then_some(value))
        };
        self.logs[usize::from(partition)].push(Written {
            second: self.now,
            is_timed,
            changes: (0..2).map(change).collect(),
        });
    }

    /// `None` for a gap.
    fn read(&self, partition: u16, cursor: &[u8], most: usize) -> Option<Answer> {
        let log = &self.logs[usize::from(partition)];
        let from = cursor.try_into().map_or(log.len(), usize::from_le_bytes);
        let batches = from..log.len().min(from + most);
        let told = (batches.end == log.len()).then_some(self.now);
        (from >= self.freed[usize::from(partition)]).then_some(Answer { batches, told })
    }
}

struct Answer {
    batches: std::ops::Range<usize>,
    told: Option<Second>,
}

struct Archiver {
    ledger: Ledger,
    last: Option<Commit>,
    /// They are taken late, and out of order.
    answers: Vec<(Question, Option<Answer>)>,
    /// Each with its snapshot, from when that has been asked for.
    bases: Vec<(u16, Pin, Option<State>)>,
}

impl Archiver {
    fn start(archive: &Archive) -> Archiver {
        let newest = archive.newest().unwrap();
        let last = newest.clone().map(|newest| archive.recent_whole(newest).unwrap());
        let mut ledger = Ledger::after(last.clone(), archive.places(last.as_ref()).unwrap());
        newest.inspect(|newest| ledger.pass_over(newest));
        Archiver { ledger, last, answers: Vec::new(), bases: Vec::new() }
    }

    fn ask(&mut self, cluster: &Cluster, partition: u16, most: usize) {
        let question = self.ledger.question(partition);
        let answer = cluster.read(partition, &question.cursor, most);
        self.answers.push((question, answer));
    }

    fn hear(&mut self, cluster: &Cluster, number: usize) {
        let (question, answer) = self.answers.remove(number);
        let Some(Answer { batches, told }) = answer else {
            self.ledger.take_gap(&question);
            return;
        };
        let (cursor, log) = (batches.end.to_le_bytes(), &cluster.logs[usize::from(question.partition)]);
        let batches = Vec::from_iter(log[batches].iter().map(|written| Batch {
            second: written.is_timed.then_some(written.second),
            changes: written.changes.iter().map(|(key, value)| change(key, value.as_ref())).collect(),
        }));
        self.ledger.take_answer(&question, &cursor, told, &batches);
    }

    fn copy(&mut self, cluster: &Cluster, number: usize) {
        let (partition, pin, snapshot) = &mut self.bases[number];
        let rest = snapshot.get_or_insert_with(|| cluster.state(Second(u32::MAX)));
        rest.retain(|key, _| u16::from(key[0]) == *partition);
        let portion = Vec::from_iter([rest.pop_first(), rest.pop_first()].into_iter().flatten());
        let changes = Vec::from_iter(portion.iter().map(|(key, value)| change(key, Some(value))));
        if !self.ledger.take_portion(*pin, &changes, rest.is_empty()) || rest.is_empty() {
            self.bases.remove(number);
        }
    }

    fn commit(&mut self, archive: &Archive) {
        let Some(sealed) = self.ledger.seal() else { return };
        let append = || archive.append(self.last.as_ref(), &sealed).unwrap();
        let Some(stored) = append() else { return *self = Archiver::start(archive) };
        assert!(append().is_some(), "a commit whose answer was lost is still ours");
        self.last = Some(stored);
        // As the command's retention does: a rival that slept for longer than is kept has filled a deleted commit's place.
        if archive.newest().unwrap().unwrap().first > sealed.commit().number {
            return *self = Archiver::start(archive);
        }
        let oldest = sealed.commit().coverage.until.less(KEEP_SECONDS);
        self.ledger.forget(oldest, archive.start_for(sealed.commit(), oldest).unwrap());
        archive.delete_before_first(sealed.commit()).unwrap();
        self.ledger.note_stored(sealed);
    }
}

/// Follows the archive, checks each copy and batch against the logs, and is often started again.
struct Consumer<'a> {
    archive: &'a Archive,
    follower: Follower<'a>,
    last: u64,
    /// By partition: how much of its log it has, unless that is in a gap.
    copies: Vec<Option<usize>>,
}

impl<'a> Consumer<'a> {
    fn start(archive: &'a Archive, cluster: &Cluster) -> Option<Consumer<'a>> {
        let last = archive.newest().unwrap().filter(Commit::is_begun)?;
        let (follower, copies) = (Follower::after(archive, &last).unwrap(), vec![None; PARTITIONS.into()]);
        let whole = Vec::from_iter((0..PARTITIONS).filter(|it| !follower.lacking().contains(it)));
        let mut consumer = Consumer { archive, follower, last: last.number, copies };
        consumer.copy(cluster, &last, &whole);
        Some(consumer)
    }

    fn copy(&mut self, cluster: &Cluster, commit: &Commit, partitions: &[u16]) {
        let (mut keys, wanted) = (State::new(), Wanted::OfPartitions(partitions));
        let search = Search::at_end_of(self.archive, commit, wanted, &|_| true, 2, &|_, _, _| ()).unwrap();
        let visit = |Found { change: Change { subject, value }, .. }: Found<'_>| {
            let Subject::Key(key) = subject else { panic!("there are no pages") };
            keys.extend(value.map(|value| (key.into(), value.bytes.into())));
            Ok(())
        };
        search.finish(visit).unwrap();
        let places = self.archive.kept_places(commit).unwrap();
        for partition in partitions.iter().map(|&it| usize::from(it)) {
            let length = usize::from_le_bytes(places[partition].cursor[..].try_into().unwrap());
            let own = State::from_iter(keys.extract_if(.., |key, _| usize::from(key[0]) == partition));
            assert!(own == state_after(cluster.logs[partition][..length].iter()), "H16");
            self.copies[partition] = Some(length);
        }
        assert!(keys.is_empty());
    }

    /// False if it has expired.
    fn step(&mut self, cluster: &Cluster, is_restarted: bool) -> bool {
        if is_restarted {
            let Some(last) = self.archive.kept_commit(self.last).unwrap() else { return false };
            self.follower = Follower::after(self.archive, &last).unwrap();
        }
        let Step { commit, batches, gaps, whole_again } = match self.follower.advance().unwrap() {
            Next::Step(step) => *step,
            Next::NotYet => return true,
            Next::Expired => return false,
        };
        let bound = commit.written_before(&self.archive.newest().unwrap().unwrap());
        for Saved { partition, keys, .. } in batches.into_iter().filter(|batch| batch.is_based) {
            let length = self.copies[usize::from(partition)].as_mut().expect("H16: it has a base");
            let written = &cluster.logs[usize::from(partition)][*length];
            let changes =
                keys.into_iter().map(|(key, stored)| (key.into(), stored.map(|it| it.bytes.into())));
            assert!(BTreeMap::from_iter(changes) == written.changes, "a batch is missing, or came twice");
            assert!(bound.is_none_or(|bound| written.second < bound), "H19");
            *length += 1;
        }
        gaps.iter().for_each(|&(partition, _)| self.copies[usize::from(partition)] = None);
        self.last = commit.number;
        if self.archive.kept_commit(commit.number).unwrap().is_none() {
            return false;
        }
        self.copy(cluster, &commit, &whole_again);
        for (copy, place) in self.copies.iter().zip(self.archive.kept_places(&commit).unwrap()) {
            let length = place.cursor.try_into().ok().filter(|_| place.lost_after.is_none());
            assert_eq!(*copy, length.map(usize::from_le_bytes));
        }
        true
    }
}

/// What a rewind would make of `state`. `tell` names the changes that the archive lacks.
fn rewind(
    archive: &Archive,
    second: Second,
    mut state: State,
    tell: impl Fn(&mut Search<'_>, u16, &Place),
) -> Result<State> {
    let newest = archive.newest()?.unwrap_or_default();
    let (mut search, places) = (
        Search::new(archive, &newest, second, &is_chosen, 2, &|_, _, _| ())?,
        archive.places(Some(&newest))?,
    );
    (0..).zip(&places).for_each(|(partition, place)| tell(&mut search, partition, place));
    search.choose_bases(&newest, &places)?;
    for key in state.keys().filter(|key| search.has_gap(key[0].into())) {
        search.note_change(key[0].into(), key, false, None)?;
    }
    let mut seen = BTreeSet::new();
    search.finish(|Found { change: Change { subject, value }, is_absent, .. }| {
        let Subject::Key(key) = subject else { panic!("there are no pages") };
        assert!(seen.insert(key.to_vec()) && !(is_absent && state.contains_key(key)));
        match value {
            Some(value) => state.insert(key.into(), value.bytes.into()),
            None => state.remove(key),
        };
        Ok(())
    })?;
    Ok(state)
}

/// Returns how many seconds are covered.
fn check(cluster: &Cluster, archive: &Archive, seed: u64) -> usize {
    let (now, spans) =
        (cluster.state(Second(u32::MAX)), archive.newest().unwrap().unwrap_or_default().coverage.spans());
    let tell = |search: &mut Search<'_>, partition, place: &Place| {
        let Some(answer) = cluster.read(partition, &place.cursor, 1 << 20) else {
            return search.note_gap(partition);
        };
        for (key, value) in
            cluster.logs[usize::from(partition)][answer.batches].iter().flat_map(|it| &it.changes)
        {
            search.note_change(partition, key, value.is_none(), None).unwrap();
        }
    };
    let covered = Vec::from_iter(spans.iter().flat_map(|span| span.start().0..=span.end().0).map(Second));
    for &second in &covered {
        let mut expected = cluster.state(second);
        expected.retain(|key, _| is_chosen(key));
        expected.extend(now.clone().into_iter().filter(|(key, _)| !is_chosen(key)));
        assert!(rewind(archive, second, now.clone(), tell).unwrap() == expected, "seed {seed}, {second}");
    }
    covered.len()
}

/// Two archivers compete, and are killed. Some batches have no time, and with `has_faults` logs are freed.
fn live(folder: &Path, seed: u64, steps: usize, has_faults: bool) -> (Cluster, Archive) {
    let archive = Archive::open_to_append(folder.to_str().unwrap(), &source()).unwrap();
    let logs = (0..PARTITIONS).map(|_| Vec::new()).collect();
    let mut cluster = Cluster { now: Second(1_800_000_000), logs, freed: vec![0; PARTITIONS.into()] };
    let (dice, mut archivers) =
        (&mut StdRng::seed_from_u64(seed), [(); 2].map(|()| Archiver::start(&archive)));
    // With dice of its own, so that it changes no seed's history.
    let (mut consumer, mut own_dice) = (None::<Consumer<'_>>, StdRng::seed_from_u64(!seed));
    for step in 0..steps {
        if own_dice.random_ratio(1, if step / 1200 % 2 == 0 { 12 } else { 300 })
            && !consumer.as_mut().is_some_and(|it| it.step(&cluster, own_dice.random_ratio(1, 4)))
        {
            consumer = Consumer::start(&archive, &cluster);
        }
        let partition = dice.random_range(0..PARTITIONS);
        let is_rival = dice.random_ratio(1, 6) && step / 400 % 2 == 1;
        let archiver = &mut archivers[usize::from(is_rival)];
        match dice.random_range(0..1000) {
            0..150 => {
                let is_timed = !has_faults || dice.random_ratio(19, 20);
                cluster.write(dice, partition, is_timed);
            }
            150..180 => cluster.now = cluster.now.next(),
            180..400 => archiver.ask(&cluster, partition, dice.random_range(1..5)),
            400..750 if !archiver.answers.is_empty() => {
                archiver.hear(&cluster, dice.random_range(0..archiver.answers.len()))
            }
            750..830 if archiver.ledger.lacks_base(partition) || dice.random_ratio(1, 8) => {
                archiver
                    .bases
                    .extend(archiver.ledger.begin_base(partition).map(|pin| (partition, pin, None)));
            }
            830..940 if !archiver.bases.is_empty() => {
                archiver.copy(&cluster, dice.random_range(0..archiver.bases.len()))
            }
            940..945 => archiver.bases.drain(..).for_each(|(_, pin, _)| archiver.ledger.abandon_base(pin)),
            945..985 => archiver.commit(&archive),
            985..987 => *archiver = Archiver::start(&archive),
            987..995 if has_faults => {
                cluster.freed[usize::from(partition)] = cluster.logs[usize::from(partition)].len()
            }
            _ => {}
        }
    }
    (cluster, archive)
}

fn folder() -> TempDir {
    // Every object is synced.
    TempDir::new_in("/dev/shm").unwrap()
}

fn live_and_check(seed: u64) -> (TempDir, Archive, usize) {
    let folder = folder();
    let (cluster, archive) = live(folder.path(), seed, 600 + 60 * seed as usize, true);
    let covered = check(&cluster, &archive, seed);
    (folder, archive, covered)
}

#[test]
fn every_covered_second_comes_back_exactly() {
    let (mut covered, mut gaps, mut holes, mut shortened) = (0, 0, 0, 0);
    for seed in 0..SEEDS {
        let (_folder, archive, seconds) = live_and_check(seed);
        covered += seconds;
        let newest = archive.newest().unwrap().unwrap();
        gaps += newest.all_gaps;
        holes += newest.coverage.spans().len().saturating_sub(1);
        shortened +=
            usize::from(newest.first > 0 && archive.find_commit(newest.first - 1).unwrap().is_none());
    }
    assert!(
        covered > 300 && gaps > 30 && holes > 30 && shortened > 5,
        "{:?}",
        (covered, gaps, holes, shortened)
    );
}

struct Saboteur(&'static str);

impl Observer for Saboteur {
    fn probe(&self, _: &'static str) {}

    fn provoke(&self, _: &'static str) -> bool {
        false
    }

    fn sabotaged(&self, rule: &'static str) -> bool {
        rule == self.0
    }

    fn is_near_limit(&self, _: &'static str) -> bool {
        false
    }
}

#[test]
fn breaking_any_rule_is_noticed() {
    const RULES: [&str; 10] = ["H10", "H16", "H16.based", "H19", "H4", "H4.loser", "H6", "H7", "H8", "H9"];
    let sources = files_in(concat!(env!("CARGO_MANIFEST_DIR"), "/src").as_ref());
    let text = String::from_iter(sources.iter().map(|path| fs::read_to_string(path).unwrap()));
    let hooked =
        text.split(concat!("hooks::sabotaged", "(\"")).skip(1).filter_map(|rest| rest.split('"').next());
    assert_eq!(
        BTreeSet::from_iter(hooked),
        RULES.into_iter().chain(scenes::RULES.map(|(rule, _)| rule)).collect()
    );
    for (rule, scene) in scenes::RULES {
        hooks::observe(Some(Rc::new(Saboteur(rule))));
        assert!(catch_unwind(scene).is_err(), "{rule}");
    }
    for rule in RULES {
        hooks::observe(Some(Rc::new(Saboteur(rule))));
        // The same seeds pass when nothing is broken.
        assert!((0..SEEDS).any(|seed| catch_unwind(|| live_and_check(seed)).is_err()), "{rule}");
    }
}

#[test]
fn kills_and_rivals_leave_no_second_uncovered() {
    for seed in 0..4 {
        let folder = folder();
        let (cluster, archive) = live(folder.path(), seed, 3000, false);
        assert_eq!(archive.newest().unwrap().unwrap().coverage.spans().len(), 1);
        assert!(check(&cluster, &archive, seed) as u64 > KEEP_SECONDS);
    }
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

/// Of the keys that the archive itself knows to have changed since its first second.
fn first_state(folder: &Path) -> Result<State> {
    let archive = Archive::open(folder.to_str().unwrap())?;
    let spans = archive.newest()?.unwrap_or_default().coverage.spans();
    rewind(&archive, spans.first().map_or(Second(0), |span| *span.start()), State::new(), |_, _, _| ())
}

#[test]
fn damage_gives_an_error_or_changes_nothing() {
    let folder = folder();
    let last = live(folder.path(), 1, 700, false).1.newest().unwrap().unwrap().number;
    let (right, mut errors) = (first_state(folder.path()).unwrap(), 0);
    // Without its last commit, an archive is only shorter.
    for path in files_in(folder.path()).into_iter().filter(|path| !path.ends_with(format!("{last:03}"))) {
        let whole = fs::read(&path).unwrap();
        let flip = |at: usize| [&whole[..at], &[whole[at] ^ 1], &whole[at + 1..]].concat();
        let flips = (0..whole.len()).step_by(whole.len() / 12 + 1).map(flip);
        for bytes in flips.chain([whole[..whole.len() / 2].to_vec(), Vec::new()]).map(Some).chain([None]) {
            bytes.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
            match first_state(folder.path()) {
                Ok(state) => assert!(state == right, "{path:?}"),
                Err(error) => {
                    assert!(
                        format!("{error:#}").contains(path.file_name().unwrap().to_str().unwrap()),
                        "{error:#}"
                    );
                    errors += 1;
                }
            }
        }
        fs::write(&path, whole).unwrap();
    }
    assert!(!right.is_empty() && errors > 300, "{errors}");
}

#[test]
fn another_pool_or_generation_is_refused() {
    let folder = folder();
    let open = |source| Archive::open_to_append(folder.path().to_str().unwrap(), &source).map(drop);
    open(source()).unwrap();
    assert!(
        open(Source { pool: "other".into(), ..source() })
            .unwrap_err()
            .to_string()
            .contains("of another pool")
    );
    assert!(open(Source { generation: 1, ..source() }).unwrap_err().to_string().contains("accepted a loss"));
}

#[test]
fn a_wrong_url_is_refused_and_shows_no_credentials() {
    for (url, reason) in [
        ("s3://name:hunter2@bucket/path", "must not hold credentials"),
        ("s3://name:hunter2/x@bucket/path", "malformed"),
        ("az://container/path?sig=hunter2", "must not have `?`"),
        ("ftp://host/path", "give a folder"),
        ("s3:/bucket", "malformed"),
        ("file://folder/below", "three slashes"),
        ("/no/such/folder", "No such file"),
        ("/dev/null", "not a folder"),
        ("/dev", "there is no archive"),
        ("", "empty"),
    ] {
        let error = format!("{:#}", Archive::open(url).map(drop).unwrap_err());
        assert!(error.contains(reason) && !error.contains("hunter2"), "{url}: {error}");
    }
}

/// It has a gap, a batch with no time, and a head with a page.
fn write_sample(folder: &Path) {
    let archive =
        Archive::open_to_append(folder.to_str().unwrap(), &Source { partitions: 1, ..source() }).unwrap();
    let (mut ledger, mut cursor) = (Archiver::start(&archive).ledger, 0);
    let mut answer = |ledger: &mut Ledger, told, second: Option<u32>, changes: &[Change<'_>]| {
        let batches = [Batch { second: second.map(Second), changes: changes.into() }];
        cursor += 1;
        ledger.take_answer(
            &ledger.question(0),
            &[cursor],
            Some(Second(told)),
            &batches[..changes.len().min(1)],
        );
        assert!(
            archive.append(archive.newest().unwrap().as_ref(), &ledger.seal().unwrap()).unwrap().is_some()
        );
    };
    let value = |kind, bytes| Some(Value { kind, deadline_ms: 7, bytes });
    let key = |key, value| Change { subject: Subject::Key(key), value };
    let page = |bytes| Change { subject: Subject::Page { collection: 9, number: 0 }, value: value(0, bytes) };
    let head = key(b"large", value(2, b"\x03\x09\0\0\0\0\0\0\0\x01\0\0\0"));
    answer(&mut ledger, 100, None, &[]);
    let pin = ledger.begin_base(0).unwrap();
    ledger.take_portion(pin, &[page(b"first"), key(b"small", value(0, b"old")), head], true);
    answer(&mut ledger, 100, None, &[]);
    answer(&mut ledger, 103, Some(102), &[head, page(b"second"), key(b"small", None)]);
    answer(&mut ledger, 105, None, &[key(b"small", value(0, b""))]);
    answer(&mut ledger, 106, None, &[]);
    answer(&mut ledger, 108, None, &[]);
    ledger.take_gap(&ledger.question(0));
    answer(&mut ledger, 110, None, &[]);
    let pin = ledger.begin_base(0).unwrap();
    ledger.take_portion(pin, &[key(b"small", value(0, b"afresh"))], true);
    answer(&mut ledger, 110, None, &[]);
    answer(&mut ledger, 112, Some(111), &[key(b"small", None)]);
}

#[test]
fn an_archive_of_format_1_stays_readable() {
    let fresh = folder();
    write_sample(fresh.path());
    for folder in [fresh.path().to_str().unwrap(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-1")] {
        let archive = Archive::open(folder).unwrap();
        let newest = archive.newest().unwrap().unwrap();
        let places = archive.places(Some(&newest)).unwrap();
        let spans = Vec::from_iter(newest.coverage.spans().iter().map(|span| (span.start().0, span.end().0)));
        assert_eq!((spans, &places[0].cursor[..]), (vec![(101, 103), (107, 108), (111, 112)], &[9][..]));
        // H19: the fourth has a batch with no time, in the hole before 107.
        assert_eq!(
            [2, 3].map(|it| archive.commit(it).unwrap().written_before(&newest).unwrap().0),
            [103, 107]
        );
        let values_at = |second| {
            let mut search =
                Search::new(&archive, &newest, Second(second), &|_| true, 1, &|_, _, _| ()).unwrap();
            let mut values = Vec::new();
            search.choose_bases(&newest, &places).unwrap();
            let visit = |Found { change, .. }: Found<'_>| {
                assert!(change.value.is_none_or(|value| value.deadline_ms == 7));
                values.push(
                    change
                        .value
                        .map_or("none", |value| {
                            if value.kind == 2 { "head" } else { str::from_utf8(value.bytes).unwrap() }
                        })
                        .to_owned(),
                );
                Ok(())
            };
            search.finish(visit).map(|()| values).unwrap()
        };
        assert_eq!(values_at(102), ["old", "head", "first"]);
        assert_eq!(values_at(103), ["none", "head", "second"]);
        assert_eq!(values_at(107), ["", "head", "second"]);
        assert_eq!(values_at(111), ["afresh"]);
    }
}
