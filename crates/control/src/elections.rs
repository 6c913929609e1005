//! States of the board and the plan log that could leave a cluster with no planner.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use tenure_host::{now, sleep, spawn, timeout};
use tenure_partition::Intent;
use tenure_pool::{Leases, MemberId, PartitionId, Pool};

use crate::board::cell::{Beat, BoardCell, Serial};
use crate::follower::candidacy;
use crate::plan::Version;
use crate::plan::log::PlanLog;
use crate::succession::timing::BEAT;
use crate::testing::with_pool;
use crate::worker::tests::worker;
use crate::{CellId, Control, Holder, Occupant, PlannerThread, Report, State, board};

/// Beyond the cells that a joiner takes.
const CELL: CellId = 99;
const PATIENCE: Duration = Duration::from_secs(20);

/// No partition ever arrives.
struct NoPartitions;

impl Holder for NoPartitions {
    type Error = Infallible;

    fn holds(&self, _: PartitionId) -> bool {
        false
    }

    fn held(&self) -> Vec<PartitionId> {
        Vec::new()
    }

    fn stuck(&self) -> Vec<PartitionId> {
        Vec::new()
    }

    fn requests(&self, _: PartitionId) -> u64 {
        0
    }

    fn take_slot_requests(&self) -> Vec<(u16, u32)> {
        Vec::new()
    }

    fn let_go(&self, _: PartitionId) {}

    async fn could_serve(&self, _: PartitionId) -> bool {
        false
    }

    async fn take_over(&self, _: PartitionId, _: u32) -> Result<(), Infallible> {
        pending().await
    }

    async fn receive(&self, _: PartitionId, _: Duration, _: impl Fn() -> Intent) -> Result<u64, Infallible> {
        pending().await
    }

    async fn hand_over(&self, _: PartitionId, _: Duration) -> Result<(), Infallible> {
        pending().await
    }

    async fn release(&self, _: PartitionId) -> Result<(), Infallible> {
        pending().await
    }
}

fn start_follower(pool: &Pool) -> Control {
    let identity = worker(0, State::Joining).identity;
    Control::start(
        pool.clone(),
        Leases::new(pool.clone()),
        NoPartitions,
        identity,
        PlannerThread::default().handle(),
    )
    .unwrap()
}

/// Writes to `members` that the occupant of [`CELL`] with this generation has won the first election.
async fn elect(pool: &Pool, generation: u64, members: &[MemberId]) -> Version {
    let log = PlanLog::new(pool.clone());
    let plan = candidacy(&log.view().plan, Occupant { cell: CELL, generation });
    for &member in members {
        assert!(log.extend(member, log.catch_up(member).await.unwrap(), &plan).await.unwrap());
    }
    plan.version
}

/// An occupant of [`CELL`] that beats on every member, and does nothing else.
async fn beat(pool: Pool, generation: u64) {
    let report = Report::new(worker(CELL, State::Joining).identity);
    for count in 1.. {
        for member in pool.members() {
            let old = board::read_one(&pool, member, CELL).await.unwrap();
            let new = BoardCell::occupied(
                Beat { serial: Serial { generation, count }, ..Beat::default() },
                &report,
            );
            board::replace(&pool, member, CELL, &old, &new).await.unwrap();
        }
        sleep(BEAT).await;
    }
}

#[test]
fn a_newcomer_in_a_dead_planners_blanked_cell_does_not_pass_for_the_planner() {
    with_pool(async |pool, _| {
        elect(&pool, 5 << 32, &pool.board_members()).await;
        spawn(beat(pool.clone(), 1 << 32));
        let follower = start_follower(&pool);
        let elected = timeout(PATIENCE, follower.changed().until(|| follower.stats().is_planner)).await;
        assert!(elected.is_some(), "nobody stood for election");
    });
}

#[test]
fn an_election_that_landed_on_one_member_reaches_the_others_without_its_winner() {
    with_pool(async |pool, _| {
        let members = pool.board_members();
        let election = elect(&pool, 1 << 32, &members[..1]).await;
        spawn(beat(pool.clone(), 1 << 32));
        let _follower = start_follower(&pool);
        for &member in &members[1..] {
            let (winner, began) = (PlanLog::new(pool.clone()), now());
            while winner.catch_up(member).await.unwrap().version.term < election.term {
                assert!(began.elapsed() < PATIENCE, "the winner cannot learn from {member} that it has won");
                sleep(BEAT).await;
            }
            assert_eq!(winner.view().plan.version, election);
        }
    });
}
