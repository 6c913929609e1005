//! States of the board and the plan log that could leave a cluster with no planner.

use std::convert::Infallible;
use std::future::pending;

use tenure_host::{sleep, spawn};
use tenure_pool::{Leases, Pool};

use super::*;
use crate::board::cell::BoardCell;
use crate::plan::log::PlanLog;
use crate::testing::{with_members, with_pool};
use crate::worker::tests::worker;
use crate::{Control, Holder, PartitionId, Report};

/// Beyond the cells that a joiner takes.
const CELL: CellId = 99;
const PATIENCE: Duration = Duration::from_secs(20);

/// No partition ever arrives.
struct EmptyHanded;

impl Holder for EmptyHanded {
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

    async fn take_over(&self, _: PartitionId, _: u32) -> Result<(), Infallible> {
        pending().await
    }

    async fn receive(&self, _: PartitionId, _: Duration, _: impl Fn() -> bool) -> Result<u64, Infallible> {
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
    Control::start(pool.clone(), Leases::new(pool.clone()), EmptyHanded, identity).unwrap()
}

/// Writes to `members` that the occupant of [`CELL`] with this generation has won the first election.
async fn elect(pool: &Pool, generation: u64, members: &[MemberId]) -> Version {
    let log = PlanLog::new(pool.clone());
    let plan = candidacy(&log.view().plan, Seat { cell: CELL, generation }, |_| false);
    for &member in members {
        assert!(log.extend(member, log.catch_up(member).await.unwrap(), &plan).await.unwrap());
    }
    plan.version
}

/// An occupant of [`CELL`] that beats on every member, and does nothing else.
async fn beat(pool: Pool, generation: u64) {
    let report = Report::new(worker(CELL, State::Joining).identity);
    for beat in 1.. {
        for member in pool.members() {
            let old = board::read_one(&pool, member, CELL).await.unwrap();
            let new = BoardCell::encode(Mark { generation, beat }, Some(&report));
            board::replace(&pool, member, CELL, &old, &new).await.unwrap();
        }
        sleep(TICK).await;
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
                sleep(TICK).await;
            }
            assert_eq!(winner.view().plan.version, election);
        }
    });
}

#[test]
fn the_higher_ballot_of_a_term_reaches_a_winner_that_reads_only_its_outpost() {
    with_members::<4>(CELL + 1, async |pool, _| {
        let (log, outposts) = (PlanLog::new(pool.clone()), Outposts::of(&pool));
        let outpost = outposts.member(CELL).unwrap();
        let mut plans = [CELL - 1, CELL]
            .map(|cell| candidacy(&log.view().plan, Seat { cell, generation: 1 << 32 }, |_| false));
        (plans[0].version.ballot, plans[1].version.ballot) = (1, 2);
        for member in pool.members() {
            let (log, plan) = (PlanLog::new(pool.clone()), &plans[usize::from(member != outpost)]);
            assert!(log.extend(member, log.catch_up(member).await.unwrap(), plan).await.unwrap());
            // With the first block taken, the follower gets a cell that has an outpost.
            for cell in (0..CELL).filter(|&cell| outposts.is_in_first_block(cell)) {
                let report = Report::new(worker(cell, State::Joining).identity);
                let new = BoardCell::encode(Mark { generation: 1 << 32, beat: 1 }, Some(&report));
                let old = board::read_one(&pool, member, cell).await.unwrap();
                board::replace(&pool, member, cell, &old, &new).await.unwrap();
            }
        }
        spawn(beat(pool.clone(), 1 << 32));
        let (_follower, began) = (start_follower(&pool), now());
        while log.catch_up(outpost).await.unwrap().version != plans[1].version {
            assert!(began.elapsed() < PATIENCE, "the winner cannot learn at its outpost that it has won");
            sleep(TICK).await;
        }
    });
}
