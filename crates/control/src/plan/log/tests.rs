use super::*;
use crate::testing::with_pool;

const FIRST: MemberId = MemberId(0);
const SECOND: MemberId = MemberId(1);

/// The next plan, in which every other partition has a new owner.
fn next_plan(log: &PlanLog) -> Plan {
    let mut plan = log.view().plan.clone();
    plan.version.sequence += 1;
    for placement in plan.placements.iter_mut().skip(plan.version.sequence as usize % 2).step_by(2) {
        placement.owner = Some(plan.version.sequence as u32 % 100);
    }
    plan
}

async fn publish(log: &PlanLog, member: MemberId) {
    let cursor = log.catch_up(member).await.unwrap();
    assert!(log.extend(member, cursor, &log.view().plan).await.unwrap());
}

async fn advance(log: &PlanLog, plans: usize) {
    for _ in 0..plans {
        log.advance(next_plan(log));
        publish(log, FIRST).await;
    }
}

async fn assert_follows(reader: &PlanLog, member: MemberId, writer: &PlanLog) {
    assert!(!reader.catch_up(member).await.unwrap().is_damaged());
    assert_eq!(reader.view().plan, writer.view().plan);
}

#[test]
fn readers_follow_deltas_and_a_member_that_fell_behind_gets_a_snapshot() {
    with_pool(async |pool, _| {
        let [writer, reader, late] = [(); 3].map(|()| PlanLog::new(pool.clone()));
        for _ in 0..RECENT_DELTAS {
            advance(&writer, 2).await;
            assert_follows(&reader, FIRST, &writer).await;
        }
        publish(&writer, SECOND).await;
        assert_follows(&late, SECOND, &writer).await;
        assert!(late.cursor(SECOND).offset < reader.cursor(FIRST).offset / 10);
    });
}

#[test]
fn a_full_log_is_compacted_and_its_readers_carry_on() {
    with_pool(async |pool, _| {
        let [writer, reader] = [(); 2].map(|()| PlanLog::new(pool.clone()));
        let mut furthest = 0;
        while reader.cursor(FIRST).offset >= furthest {
            furthest = reader.cursor(FIRST).offset;
            (0..RECENT_DELTAS - 1).for_each(|_| writer.advance(next_plan(&writer)));
            advance(&writer, 1).await;
            assert_follows(&reader, FIRST, &writer).await;
        }
        assert!(furthest > pool.plan_area().1 as usize / 2);
    });
}

#[test]
fn of_two_candidates_on_one_member_only_the_first_wins() {
    with_pool(async |pool, _| {
        let rivals = [(); 2].map(|()| PlanLog::new(pool.clone()));
        let cursor = rivals[0].catch_up(FIRST).await.unwrap();
        for (ballot, rival) in (0..).zip(&rivals) {
            let plan = Plan { version: Version { term: 1, ballot, sequence: 1 }, ..next_plan(rival) };
            assert_eq!(rival.extend(FIRST, cursor, &plan).await.unwrap(), ballot == 0);
        }
        assert_eq!(rivals[1].view().plan.version.ballot, 0);
    });
}

#[test]
fn rivals_on_different_members_converge_on_the_greater() {
    with_pool(async |pool, _| {
        let [loser, winner] = [(); 2].map(|()| PlanLog::new(pool.clone()));
        advance(&loser, 1).await;
        publish(&loser, SECOND).await;
        winner.catch_up(SECOND).await.unwrap();
        advance(&loser, 5).await;
        winner.advance(Plan { version: Version { term: 1, ballot: 0, sequence: 2 }, ..next_plan(&winner) });
        publish(&winner, SECOND).await;
        assert_follows(&loser, SECOND, &winner).await;
        publish(&winner, FIRST).await;
        assert_follows(&PlanLog::new(pool.clone()), FIRST, &winner).await;
    });
}

#[test]
fn damage_anywhere_is_never_followed_and_is_repaired() {
    with_pool(async |pool, _| {
        let writer = PlanLog::new(pool.clone());
        let link = pool.link(FIRST, Lane::Control).await.unwrap();
        for offset in [0, 20, 60, HEAD_BYTES + 3, 400] {
            advance(&writer, 3).await;
            let address = pool.plan_area().0 + offset as u64;
            let flipped = link.read(address, 1).await.unwrap()[0] ^ 1;
            link.write(address, 1, vec![flipped].into()).await.unwrap();
            let reader = PlanLog::new(pool.clone());
            let cursor = reader.catch_up(FIRST).await.unwrap();
            assert!(cursor.is_damaged() && reader.view().version() == 0);
            assert!(writer.extend(FIRST, cursor, &writer.view().plan).await.unwrap());
            assert_follows(&reader, FIRST, &writer).await;
        }
        let past_the_tail = writer.catch_up(FIRST).await.unwrap().offset + HEAD_BYTES + 9;
        link.write(pool.plan_area().0 + past_the_tail as u64, 1, vec![1].into()).await.unwrap();
        advance(&writer, 1).await;
        assert_follows(&PlanLog::new(pool.clone()), FIRST, &writer).await;
    });
}

/// Accepting a loss blanks the start of the log, and leaves the rest of the old one behind it.
#[test]
fn a_snapshot_replaces_a_log_whose_start_was_blanked() {
    with_pool(async |pool, _| {
        let writer = PlanLog::new(pool.clone());
        advance(&writer, 2 * RECENT_DELTAS).await;
        let link = pool.link(FIRST, Lane::Control).await.unwrap();
        link.write(pool.plan_area().0, HEAD_BYTES as u32, fresh_stamp().to_vec().into()).await.unwrap();
        writer.cursors.take();
        advance(&writer, 1).await;
        assert_follows(&PlanLog::new(pool.clone()), FIRST, &writer).await;
    });
}
