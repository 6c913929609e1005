use super::*;

fn saw(token: Token) -> Step {
    Step::Saw(Some(Content(token, 1)))
}

fn put(token: Token) -> Step {
    Step::Put(token, None)
}

fn passes(rows: &[(u64, u64, u64, &[Step])]) -> bool {
    passes_if_ended(rows, None)
}

/// Each row: connection, call and return in milliseconds (0 for no reply), and a step for each cell.
fn passes_if_ended(rows: &[(u64, u64, u64, &[Step])], ended_ms: Option<u64>) -> bool {
    let operation =
        |&(connection, called, returned, steps): &(u64, u64, u64, &[Step])| Operation {
            text: String::new(),
            steps: steps.iter().copied().enumerate().collect(),
            revealed: steps
                .iter()
                .filter_map(|step| {
                    if let Step::Saw(Some(Content(token, 1))) = step { Some((*token, 1)) } else { None }
                })
                .collect(),
            connection,
            called: Duration::from_millis(called),
            returned: (returned > 0).then(|| Duration::from_millis(returned)),
            ended: ended_ms.filter(|_| returned == 0).map(Duration::from_millis),
        };
    check(
        &rows.iter().map(operation).collect::<Vec<_>>(),
        Terms { skew_ms: 5, is_one_key: false, is_thorough: true },
    )
    .is_ok()
}

#[test]
fn a_read_may_be_old_only_while_the_write_is_under_way() {
    assert!(passes(&[(1, 1, 2, &[put(1)]), (1, 3, 6, &[put(2)]), (2, 4, 5, &[saw(1)])]));
    assert!(!passes(&[(1, 1, 2, &[put(1)]), (1, 3, 4, &[put(2)]), (2, 5, 6, &[saw(1)])]));
    assert!(!passes(&[
        (1, 1, 2, &[put(1)]),
        (1, 3, 9, &[put(2)]),
        (2, 4, 5, &[saw(2)]),
        (3, 6, 7, &[saw(1)])
    ]));
}

#[test]
fn a_connection_keeps_its_order() {
    assert!(passes(&[(1, 1, 5, &[put(1)]), (2, 1, 5, &[put(2)]), (3, 6, 7, &[saw(1)])]));
    assert!(!passes(&[(1, 1, 5, &[put(1)]), (1, 1, 5, &[put(2)]), (3, 6, 7, &[saw(1)])]));
}

#[test]
fn an_unanswered_write_happens_at_most_once() {
    let (delete, absent) = (&[Step::Delete][..], &[Step::Saw(None)][..]);
    let once = [(1, 1, 0, delete), (2, 2, 3, &[put(1)]), (2, 4, 5, absent)];
    assert!(passes(&once));
    assert!(!passes(&[&once[..], &[(2, 6, 7, &[put(2)]), (2, 8, 9, absent)]].concat()));
    assert!(passes(&[(1, 1, 0, &[put(1)]), (2, 2, 3, absent), (2, 4, 5, &[saw(1)])]));
}

#[test]
fn a_write_that_is_said_to_have_ended_happens_by_then_or_never() {
    let rows = [(1, 1, 0, &[put(1)][..]), (2, 4, 5, &[Step::Saw(None)]), (2, 8, 9, &[saw(1)])];
    assert!(passes_if_ended(&rows, Some(6)) && passes_if_ended(&rows[..2], Some(3)));
    assert!(!passes_if_ended(&rows, Some(3)));
}

#[test]
fn a_refused_write_is_never_read() {
    assert!(!passes(&[(1, 1, 2, &[saw(1)])]));
}

#[test]
fn several_cells_change_together() {
    assert!(!passes(&[(1, 1, 9, &[put(1), put(2)]), (2, 2, 3, &[saw(1), Step::Saw(None)])]));
}

#[test]
fn a_value_expires_near_its_deadline_and_for_good() {
    let (expiring, absent) = (&[Step::Put(1, Some(WALL_ORIGIN_MS + 50))][..], &[Step::Saw(None)][..]);
    assert!(passes(&[(1, 1, 2, expiring), (1, 46, 47, absent)]));
    assert!(!passes(&[(1, 1, 2, expiring), (1, 40, 41, absent)]));
    assert!(!passes(&[(1, 1, 2, expiring), (1, 60, 61, &[saw(1)])]));
    assert!(!passes(&[(1, 1, 2, expiring), (1, 46, 47, absent), (2, 48, 49, &[saw(1)])]));
}

#[test]
fn an_unanswered_transaction_may_find_one_cell_expired_and_another_not() {
    let until = |token, ms| Step::Put(token, Some(WALL_ORIGIN_MS + ms));
    let history = |read_at, read: &[Step]| {
        passes(&[
            (1, 1, 2, &[until(1, 10), until(2, 50)]),
            (1, 20, 0, &[Step::PutIfAbsent(3), Step::PutIfAbsent(4)]),
            (2, read_at, read_at + 1, read),
        ])
    };
    assert!(history(90, &[saw(3), Step::Saw(None)]));
    assert!(history(90, &[saw(3), saw(4)]));
    assert!(!history(30, &[saw(3), saw(4)]));
}
