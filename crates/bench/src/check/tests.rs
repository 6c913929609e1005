use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

const LIFE: u32 = 6;
const LOADED: WriteId = WriteId::LOADED;

fn id(number: u32) -> WriteId {
    WriteId::origin(0, 0).next(number.into())
}

fn record(kind: Kind, outcome: Outcome, write: WriteId, sent: u32, ended: u32) -> Record {
    Record {
        write,
        key: 0,
        due: sent,
        sent,
        ended,
        slot: 0,
        node: 0,
        kind,
        outcome,
        timed: true,
        retried: false,
    }
}

fn write(write: WriteId, sent: u32, ended: u32) -> Record {
    record(Kind::Write, Outcome::Done, write, sent, ended)
}

fn read(write: WriteId, sent: u32, ended: u32) -> Record {
    record(Kind::Read, Outcome::Done, write, sent, ended)
}

fn absent(sent: u32, ended: u32) -> Record {
    record(Kind::Read, Outcome::Absent, WriteId::NONE, sent, ended)
}

fn delete(sent: u32, ended: u32) -> Record {
    record(Kind::Delete, Outcome::Done, WriteId::NONE, sent, ended)
}

fn unknown(record: Record) -> Record {
    Record { outcome: Outcome::Unknown, ..record }
}

fn expiring(record: Record) -> Record {
    Record { kind: Kind::ExpiringWrite, ..record }
}

fn rules() -> Rules {
    let life = LIFE.into();
    Rules { first_absent_key: 1, loaded: true, shortest_life: life, longest_life: life, ..Rules::default() }
}

fn checked(records: &[Record], rules: &Rules) -> KeyChecker {
    let mut records = records.to_vec();
    records.sort_by_key(|record| record.write);
    let mut checker = KeyChecker::default();
    checker.check(&records, rules);
    checker
}

fn passes(records: &[Record]) -> bool {
    checked(records, &rules()).findings.wrong_keys == 0
}

#[test]
fn known_bad_histories_are_refused() {
    let (a, b) = (id(1), id(2));
    let cases = [
        ("a stale read", vec![write(a, 1, 2), write(b, 3, 4), read(a, 5, 6)]),
        ("a lost write", vec![write(a, 1, 2), read(LOADED, 3, 4)]),
        ("new then old", vec![write(a, 1, 9), read(a, 2, 3), read(LOADED, 4, 5)]),
        ("a read from the future", vec![read(a, 1, 2), write(a, 3, 4)]),
        ("a refused write", vec![read(a, 1, 2)]),
        ("an earlier run's value", vec![read(WriteId::of_earlier_run(7), 1, 2)]),
        ("a lost key", vec![absent(1, 2)]),
        ("a lost delete", vec![delete(1, 2), read(LOADED, 3, 4)]),
        ("one delete used twice", vec![delete(1, 20), absent(2, 3), write(a, 4, 5), absent(6, 7)]),
        ("applied twice", vec![unknown(write(a, 1, 2)), read(a, 3, 4), write(b, 5, 6), read(a, 7, 8)]),
        ("an early expiry", vec![expiring(write(a, 1, 2)), absent(3, 4)]),
        ("a missed expiry", vec![expiring(write(a, 1, 2)), read(a, 20, 21)]),
        ("an overwritten deadline", vec![expiring(write(a, 1, 2)), write(b, 3, 4), absent(20, 21)]),
        ("revived after expiry", vec![expiring(write(a, 1, 9)), read(a, 2, 3), absent(7, 7), read(a, 8, 8)]),
        ("a garbled reply", vec![record(Kind::Read, Outcome::Garbled, WriteId::NONE, 1, 2)]),
        ("a value for an absent key", vec![Record { key: 1, ..read(LOADED, 1, 2) }]),
    ];
    for (name, history) in cases {
        assert!(!passes(&history), "{name}");
    }
}

#[test]
fn an_unknown_write_may_land_late_or_never() {
    let start = [unknown(write(id(1), 1, 2)), write(id(2), 3, 4), read(id(2), 5, 6)];
    assert!(passes(&start));
    assert!(passes(&[&start[..], &[read(id(1), 7, 8)]].concat()));
}

#[test]
fn keys_are_checked_apart_across_threads() {
    let mut histories = vec![History::default(), History::default()];
    for key in 0..1000 {
        histories[0].push(Record { key, ..write(id(key + 1), 1, 2) });
        histories[1].push(Record { key, ..read(if key == 500 { LOADED } else { id(key + 1) }, 3, 4) });
    }
    let (findings, _) = check(histories, &Rules { first_absent_key: 1000, ..rules() });
    assert_eq!((findings.operations_checked, findings.wrong_keys, findings.examples[0].key), (2000, 1, 500));
}

/// Tries every order and every instant, straight from the definition.
fn search(left: &[Record], now: u32, value: WriteId, deadline: u32) -> bool {
    let is_unknown = |record: &Record| record.outcome == Outcome::Unknown;
    let Some(latest) = left.iter().filter(|record| !is_unknown(record)).map(|record| record.ended).min()
    else {
        return true;
    };
    left.iter().enumerate().any(|(index, next)| {
        let rest = [&left[..index], &left[index + 1..]].concat();
        (now.max(next.sent)..=latest).any(|now| match next.kind {
            Kind::Read => {
                let fits =
                    next.write == value && now <= deadline || next.write == WriteId::NONE && now >= deadline;
                fits && search(&rest, now, next.write, if next.write == value { deadline } else { u32::MAX })
            }
            Kind::ExpiringWrite => search(&rest, now, next.write, now + LIFE),
            _ => search(&rest, now, next.write, u32::MAX),
        })
    })
}

fn random_history(random: &mut SmallRng, expiry: bool) -> Vec<Record> {
    let mut values = vec![LOADED];
    let mut records = Vec::new();
    for number in 1..=random.random_range(2..=8) {
        let sent = number + random.random_range(0..5) + number / 2;
        let ended = sent + [0, 1, 2, 3, 9][random.random_range(0..5)];
        let recent = values[values.len() - random.random_range(1..=values.len().min(2))];
        let mut record = match random.random_range(0..10) {
            0..=2 => write(id(number), sent, ended),
            3..=4 => delete(sent, ended),
            5..=6 => absent(sent, ended),
            _ => read(recent, sent, ended),
        };
        if record.kind == Kind::Write {
            values.push(record.write);
            record = if expiry && random.random_bool(0.6) { expiring(record) } else { record };
        }
        records.push(if record.kind != Kind::Read && random.random_bool(0.2) {
            unknown(record)
        } else {
            record
        });
    }
    records
}

/// Counts the histories that the search passes and fails, and those of the latter that the checker passes.
fn compare_with_search(expiry: bool) -> (u32, u32, u32) {
    let mut random = SmallRng::seed_from_u64(1);
    let (mut good, mut bad, mut missed) = (0, 0, 0);
    for _ in 0..50_000 {
        let history = random_history(&mut random, expiry);
        if search(&history, 0, LOADED, u32::MAX) {
            assert!(passes(&history), "wrongly refused: {history:#?}");
            good += 1;
        } else {
            missed += u32::from(passes(&history));
            bad += 1;
        }
    }
    (good, bad, missed)
}

#[test]
fn the_verdict_is_that_of_a_full_search() {
    let (good, bad, missed) = compare_with_search(false);
    assert!(good > 10_000 && bad > 10_000, "{good} good, {bad} bad");
    assert_eq!(missed, 0);
}

#[test]
fn with_expiry_no_history_is_wrongly_refused_and_few_are_missed() {
    let (_, bad, missed) = compare_with_search(true);
    assert!(missed * 50 < bad, "{missed} of {bad} missed");
}

/// Part 0 writes every millisecond. Part 1 reads the write that was current `lag` earlier.
fn wrong_keys_across_parts(lag: u32, clock_skew: Micros) -> u64 {
    let times = (1..5000).map(|count| count * 1000);
    let writes: Vec<_> = times.clone().map(|time| write(id(time), time, time + 500)).collect();
    let reads: Vec<_> = times.map(|time| read(id(time), time + lag + 600, time + lag + 700)).collect();
    let evidence = [writes, reads].into_iter().enumerate().map(|(part, records)| {
        let checker = checked(&records, &Rules { part, shared_keys: vec![0..1, 5..6], ..rules() });
        assert_eq!(checker.findings.wrong_keys, 0);
        Evidence::select_at_most(200, part, checker.shared_spans)
    });
    let evidence: Vec<_> = evidence.collect();
    check_across_parts(&[&evidence[0], &evidence[1]], clock_skew).wrong_keys
}

#[test]
fn a_read_that_is_stale_only_by_another_parts_writes_is_caught_beyond_the_clock_skew() {
    assert_eq!(wrong_keys_across_parts(0, 0), 0);
    assert_eq!(wrong_keys_across_parts(40_000, 50_000), 0);
    assert_eq!(wrong_keys_across_parts(200_000, 50_000), 1);
}
