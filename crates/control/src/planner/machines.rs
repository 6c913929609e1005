//! Finds whether one machine runs the whole pool. The plan remembers that for workers that start while a memory node is
//! down, which could not otherwise tell whether a second clock exists.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};
use std::time::Duration;

use tenure_host::{sleep, spawn, timeout};
use tenure_pool::{Lane, Pool};

const PERIOD: Duration = Duration::from_secs(2);

/// Kept up to date until it is dropped.
pub fn watch(pool: Pool, is_one_machine: bool) -> Rc<Cell<bool>> {
    let finding = Rc::new(Cell::new(is_one_machine));
    spawn(keep_looking(pool, Rc::downgrade(&finding)));
    finding
}

async fn keep_looking(pool: Pool, finding: Weak<Cell<bool>>) {
    loop {
        let found = is_one_machine(&pool).await;
        let Some(finding) = finding.upgrade() else { return };
        finding.update(|last| found.unwrap_or(last));
        drop(finding);
        sleep(PERIOD).await;
    }
}

/// `None` if that depends on a memory node that is away.
async fn is_one_machine(pool: &Pool) -> Option<bool> {
    let (mut machines, mut is_complete) = (BTreeSet::new(), true);
    for member in pool.members() {
        let read = async { pool.link(member, Lane::Control).await.ok()?.read_clock().await.ok() };
        match timeout(PERIOD, read).await.flatten() {
            Some(clock) => _ = machines.insert(clock.machine.get()),
            None => is_complete = false,
        }
        if machines.len() > 1 {
            return Some(false);
        }
    }
    is_complete.then_some(true)
}
