//! The checker must reject each known kind of wrong history, and accept its nearest right one.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::command::Side::{Left, Right};
use crate::command::{Answer, Command, Command::*, Request};
use crate::model::Group;
use crate::text::Piece;
use crate::traffic::Traffic;

const OK: Outcome = Outcome::Answered(Answer::Ok);
const NIL: Outcome = Outcome::Answered(Answer::Nil);
const UNKNOWN: Outcome = Outcome::Unknown(String::new());

fn piece(id: u64) -> Piece {
    Piece { id, filler_bytes: 0 }
}

fn text(id: u64) -> Answer {
    Answer::Text(vec![piece(id)])
}

fn saw(id: u64) -> Outcome {
    Outcome::Answered(text(id))
}

fn number(number: i64) -> Outcome {
    Outcome::Answered(Answer::Number(number))
}

fn set(id: u64) -> Command {
    Set(Left, piece(id))
}

fn operation(client: usize, milliseconds: Range<u64>, request: Request, outcome: Outcome) -> Operation {
    let (sent, ended) = (milliseconds.start * 1000, milliseconds.end * 1000);
    Operation { client, node: ([127, 0, 0, 1], 1).into(), group: 0, sent, ended, request, outcome }
}

fn passes(operations: Vec<Operation>) -> bool {
    check(&Record { operations, clock_error_ms: 100, ..Record::default() }).violations.is_empty()
}

/// Each step has a client of its own.
fn passes_timed(steps: impl IntoIterator<Item = (Range<u64>, Command, Outcome)>) -> bool {
    let step =
        |(client, (times, command, outcome))| operation(client, times, Request::Single(command), outcome);
    passes(steps.into_iter().enumerate().map(step).collect())
}

/// Each step ends before the next begins.
fn passes_in_turn(steps: impl IntoIterator<Item = (Command, Outcome)>) -> bool {
    passes_timed(
        (0..).zip(steps).map(|(turn, (command, outcome))| (2 * turn..2 * turn + 1, command, outcome)),
    )
}

#[test]
fn stale_lost_and_invented_values_are_caught() {
    for (read, is_right) in [(saw(2), true), (saw(1), false), (NIL, false), (saw(3), false)] {
        assert_eq!(passes_in_turn([(set(1), OK), (set(2), OK), (Get(Left), read)]), is_right);
    }
    assert!(!passes_in_turn([(set(1), OK), (Delete(Left), number(1)), (Get(Left), saw(1))]));
    assert!(!passes_in_turn([(Get(Left), saw(1)), (set(1), OK)]));
}

#[test]
fn a_value_once_observed_cannot_be_followed_by_an_older_one() {
    let reads = |first, second| [(0..9, set(1), OK), (1..2, Get(Left), first), (3..4, Get(Left), second)];
    assert!(passes_timed(reads(NIL, saw(1))));
    assert!(!passes_timed(reads(saw(1), NIL)));
}

#[test]
fn a_refused_write_must_not_apply_and_an_unknown_one_may_apply_once() {
    assert!(!passes_in_turn([(set(1), Outcome::Refused("TRYAGAIN later".into())), (Get(Left), saw(1))]));
    assert!(passes_in_turn([(set(1), UNKNOWN), (set(2), OK), (Get(Left), saw(2)), (Get(Left), saw(1))]));
    assert!(!passes_in_turn([(set(1), UNKNOWN), (Get(Left), saw(1)), (set(2), OK), (Get(Left), saw(1))]));
    for (count, is_right) in [(1, true), (6, true), (11, false)] {
        assert_eq!(passes_in_turn([(Increment(5), UNKNOWN), (Increment(1), number(count))]), is_right);
    }
}

#[test]
fn an_unknown_write_that_will_not_be_applied_later_is_not() {
    let closed = || Outcome::Unknown("UNKNOWN it may have been applied, and will not be later".into());
    for (first, second, is_right) in [(NIL, NIL, true), (saw(1), saw(1), true), (NIL, saw(1), false)] {
        assert_eq!(passes_in_turn([(set(1), closed()), (Get(Left), first), (Get(Left), second)]), is_right);
    }
    assert!(passes_in_turn([(set(1), closed()), (Get(Right), NIL), (Get(Left), saw(1))]));
    assert!(!passes_in_turn([(set(1), closed()), (set(2), OK), (Get(Left), saw(1))]));
    assert!(passes_timed([(0..3, set(1), closed()), (1..2, set(2), OK), (4..5, Get(Left), saw(1))]));
}

#[test]
fn two_clients_cannot_both_win() {
    let claim = |id, outcome| (0..9, SetIfAbsent(Left, piece(id)), outcome);
    assert!(passes_timed([claim(1, NIL), claim(2, OK)]));
    assert!(!passes_timed([claim(1, OK), claim(2, OK)]));
    let watched = |id| {
        let committed = Outcome::Answered(Answer::List(vec![Answer::Ok]));
        operation(id, 0..9, Request::Watched(Answer::Nil, vec![set(id as u64)]), committed)
    };
    assert!(passes(vec![watched(1)]));
    assert!(!passes(vec![watched(1), watched(2)]));
}

#[test]
fn half_an_atomic_write_is_caught() {
    for (right, is_right) in [(saw(2), true), (NIL, false)] {
        let steps = [(SetBoth(piece(1), piece(2)), UNKNOWN), (Get(Left), saw(1)), (Get(Right), right)];
        assert_eq!(passes_in_turn(steps), is_right);
    }
}

#[test]
fn a_pipeline_keeps_its_order_on_each_key() {
    for (reader, is_right) in [(0, false), (1, true)] {
        let write = operation(0, 0..5, Request::Single(set(1)), OK);
        assert_eq!(passes(vec![write, operation(reader, 0..5, Request::Single(Get(Left)), NIL)]), is_right);
    }
}

#[test]
fn expiry_is_neither_early_nor_late_nor_undone() {
    let passes_reads = |reads: &[(u64, Outcome)]| {
        let lock = (0..1, Lock { holder: piece(1), until_unix_ms: 1000, if_absent: false }, OK);
        passes_timed(reads.iter().map(|(at, read)| (*at..at + 1, GetLock, read.clone())).chain([lock]))
    };
    assert!(passes_reads(&[(1050, saw(1)), (1060, NIL)]));
    assert!(passes_reads(&[(950, NIL)]));
    assert!(!passes_reads(&[(800, NIL)]));
    assert!(!passes_reads(&[(1200, saw(1))]));
    assert!(!passes_reads(&[(950, NIL), (960, saw(1))]));
}

#[test]
fn a_key_may_vanish_within_a_transaction_only_if_its_deadline_can_have_passed() {
    for (until_unix_ms, is_right) in [(1100, true), (1102, false)] {
        let request =
            Request::Transaction(vec![Lock { holder: piece(1), until_unix_ms, if_absent: false }, GetLock]);
        let outcome = Outcome::Answered(Answer::List(vec![Answer::Ok, Answer::Nil]));
        assert_eq!(passes(vec![operation(0, 1000..1001, request, outcome)]), is_right);
    }
}

#[test]
fn a_lock_can_be_gone_before_a_shorter_one_only_if_it_can_have_been_past_its_deadline_when_set() {
    let lock = |holder, until_unix_ms| Lock { holder: piece(holder), until_unix_ms, if_absent: true };
    for (set_at, is_right) in [(990, true), (800, false)] {
        let first = operation(0, set_at..set_at + 1, Request::Single(lock(1, 1050)), OK);
        let taken = Outcome::Answered(Answer::List(vec![Answer::Ok, Answer::Text(vec![piece(2)])]));
        let second = operation(0, 1000..1001, Request::Transaction(vec![lock(2, 1010), GetLock]), taken);
        assert_eq!(passes(vec![first, second]), is_right);
    }
}

#[test]
fn a_changed_deadline_replaces_the_old_one() {
    for (change, is_kept) in [(Persist, true), (SetDeadline(3000), true), (SetDeadline(1500), false)] {
        for (read, is_right) in [(saw(1), is_kept), (NIL, !is_kept)] {
            let lock = Lock { holder: piece(1), until_unix_ms: 1000, if_absent: false };
            let steps = [(0..1, lock, OK), (2..3, change.clone(), number(1)), (2000..2001, GetLock, read)];
            assert_eq!(passes_timed(steps), is_right);
        }
    }
}

#[test]
fn half_a_rename_is_caught() {
    for (count, is_right) in [(0, false), (1, true), (2, false)] {
        assert_eq!(
            passes_in_turn([(set(1), OK), (Rename(Left), UNKNOWN), (CountBoth, number(count))]),
            is_right
        );
    }
}

#[test]
fn long_waits_unread_keys_and_empty_records_are_violations() {
    let violations = |adjust: fn(&mut Record)| {
        let operations = vec![operation(0, 0..1, Request::Single(set(1)), OK)];
        let mut record = Record { operations, ..Record::default() };
        adjust(&mut record);
        check(&record).violations.len()
    };
    assert_eq!(violations(|record| record.waits.push(0..5_000_001)), 1);
    let mostly_outage = |record: &mut Record| {
        record.waits.push(0..9_000_000);
        record.outages.push(1..5_000_000);
    };
    assert_eq!(violations(mostly_outage), 0);
    assert_eq!(violations(|record| record.unreadable.push(7)), 1);
    assert_eq!(violations(|record| record.operations.clear()), 1);
}

#[test]
fn an_error_other_than_a_plain_retry_hint_must_be_expected() {
    for error in ["ERR oops", "OOM full", "ERR memory node 0 is refused", "TRYAGAIN partition 1 is damaged"] {
        for (expected, is_right) in [(error, true), ("another", false)] {
            let operations = [OK, Outcome::Refused(error.into())]
                .map(|outcome| operation(0, 0..1, Request::Single(set(1)), outcome));
            let record = Record {
                operations: operations.into(),
                expected_errors: vec![expected.into()],
                ..Record::default()
            };
            assert_eq!(check(&record).violations.is_empty(), is_right, "{error}");
        }
    }
}

/// Whether any order of `operations` that respects time explains them, by trying every one.
fn brute_force(state: &Group, operations: &[Operation]) -> bool {
    let answered = operations.iter().filter(|operation| operation.outcome != UNKNOWN);
    let Some(horizon) = answered.map(|operation| operation.ended).min() else { return true };
    (0..operations.len()).filter(|&index| operations[index].sent <= horizon).any(|index| {
        let (mut state, mut rest) = (state.clone(), operations.to_vec());
        let next = rest.remove(index);
        let outcome = Outcome::Answered(state.run(&next.request, 0));
        (next.outcome == UNKNOWN || next.outcome == outcome) && brute_force(&state, &rest)
    })
}

#[test]
fn the_search_agrees_with_brute_force() {
    let mut counts = [0; 2];
    for seed in 0..5000 {
        let (mut random, mut traffic) = (SmallRng::seed_from_u64(seed), Traffic::new(seed, 9, false));
        let mut state = Group::default();
        let requests = std::iter::repeat_with(|| traffic.burst(Duration::ZERO, 1 << 40).1).flatten();
        let mut operations = Vec::new();
        for (client, request) in requests.take(8).enumerate() {
            let answer = Outcome::Answered(state.run(&request, 0));
            let outcome = if client > 0 && random.random_ratio(1, 5) { UNKNOWN } else { answer };
            // Times that only roughly follow the order of execution make some histories wrong.
            let sent = client as u64 + random.random_range(0..20);
            operations.push(operation(client, sent..sent + random.random_range(1..9), request, outcome));
        }
        let is_right = brute_force(&Group::default(), &operations);
        assert_eq!(passes(operations), is_right, "seed {seed}");
        counts[usize::from(is_right)] += 1;
    }
    assert!(counts.iter().all(|&count| count > 500), "{counts:?}");
}
