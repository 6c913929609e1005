//! The board: one cell for each worker, on every memory node. A worker beats in its cell wherever it has or watches
//! seats. The keepers' copies also say whose each cell is, and carry reports to the planner.
//!
//! The copies need no agreement. Whoever reads several takes, cell by cell, the greatest generation and
//! then the latest beat; whoever writes one replaces only a lesser generation or its own.

pub mod cell;
pub mod heartbeat;
pub mod report;

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, join_all, select};
use tenure_host::{hooks, random_below, sleep, timeout};
use tenure_pool::{CELL_BYTES, Health, Lane, MemberId, Pool, PoolError};

use crate::rotation::RETRY_DELAY;
use crate::succession::timing::IDLE_BEAT;
use crate::worker::{CellId, Occupant};
use cell::{Beat, BoardCell, HEAD_BYTES};
use report::Report;

/// A joiner takes a cell at most this far past one that it has seen taken, so the planner reads only this far
/// past the last worker that it knows.
pub const JOINING_WINDOW: u32 = 64;
/// How many cells a joiner looks at after each leap.
const PROBE: u32 = 8;
/// Joiners that disagree on the first keeper claim the same cells, so a slow one is not soon dropped.
const KEEPER_PATIENCE: Duration = RETRY_DELAY.saturating_mul(5);

pub async fn read(pool: &Pool, member: MemberId, cells: Range<CellId>) -> Result<Vec<BoardCell>, PoolError> {
    let length = cells.len() as u32 * CELL_BYTES;
    let bytes = pool.read(member, Lane::Control, pool.board_address(cells.start), length).await?;
    let starts = (0..bytes.len()).step_by(CELL_BYTES as usize);
    Ok(starts.map(|start| decode(pool, bytes.slice(start..start + CELL_BYTES as usize))).collect())
}

pub async fn read_one(pool: &Pool, member: MemberId, cell: CellId) -> Result<BoardCell, PoolError> {
    pool.read(member, Lane::Control, pool.board_address(cell), CELL_BYTES)
        .await
        .map(|bytes| decode(pool, bytes))
}

/// C17: a report that is too new is not taken for damage.
fn decode(pool: &Pool, bytes: Bytes) -> BoardCell {
    let cell = BoardCell::new(bytes);
    cell.level().inspect(|&level| pool.meet_level(level));
    cell
}

/// A cell that the board lacks never beats.
pub async fn read_beat(pool: &Pool, member: MemberId, cell: CellId) -> Result<Beat, PoolError> {
    if cell >= pool.layout().cells {
        return Ok(Beat::default());
    }
    let head = pool.read(member, Lane::Control, pool.board_address(cell), HEAD_BYTES as u32).await?;
    Ok(BoardCell::new(head).beat())
}

/// S2: the expected bytes begin with a stamp. A lost reply needs no settling, because every caller reads
/// the cell again and a late copy can only fail.
pub async fn replace(
    pool: &Pool,
    member: MemberId,
    cell: CellId,
    old: &BoardCell,
    new: &BoardCell,
) -> Result<bool, PoolError> {
    let link = pool.link(member, Lane::Control).await?;
    let swap = link.cas(pool.board_address(cell), CELL_BYTES, old.bytes(), Bytes::clone(new.bytes()));
    swap.await.map_err(|lost| pool.unreachable(member, lost))
}

/// Frees a dead worker's cell on one member.
pub async fn reclaim(pool: &Pool, member: MemberId, occupant: Occupant) -> Result<(), PoolError> {
    let old = read_one(pool, member, occupant.cell).await?;
    if old.serial().generation <= occupant.generation {
        replace(pool, member, occupant.cell, &old, &BoardCell::vacated(occupant.generation)).await?;
    }
    Ok(())
}

/// A stretch of the board, as the members that answered promptly have it.
pub struct Copies {
    /// In the order of the members' ids.
    copies: Vec<(MemberId, Vec<BoardCell>)>,
}

impl Copies {
    /// Drops from `members` those that fail or lag. Fails only if all do.
    pub async fn read(
        pool: &Pool,
        members: &mut Vec<MemberId>,
        cells: Range<CellId>,
    ) -> Result<Copies, PoolError> {
        let mut failure = None;
        for patience in [KEEPER_PATIENCE, 4 * KEEPER_PATIENCE] {
            let reads = members.iter().map(|&member| timeout(patience, read(pool, member, cells.clone())));
            let mut copies = Vec::new();
            for (&member, reply) in members.iter().zip(join_all(reads).await) {
                match reply.unwrap_or_else(|| Err(pool.unreachable(member, "no reply"))) {
                    Ok(copy) => copies.push((member, copy)),
                    Err(error) => failure = Some(error),
                }
            }
            if !copies.is_empty() {
                *members = copies.iter().map(|(member, _)| *member).collect();
                return Ok(Copies { copies });
            }
        }
        Err(failure.expect("a board has a member"))
    }

    /// Replaces the cell at `index` on the first of `members`, as [`Copies::read`] left them. One whose disk hangs still
    /// answers reads, so it is dropped only here.
    async fn replace_first(
        &self,
        pool: &Pool,
        members: &mut Vec<MemberId>,
        (cell, index): (CellId, usize),
        new: impl Fn(&BoardCell) -> BoardCell,
    ) -> Result<bool, PoolError> {
        for (member, copy) in &self.copies {
            let new = new(&copy[index]);
            let lag = async {
                sleep(KEEPER_PATIENCE).await;
                pool.straggler(members, |it| it == *member && members.len() > 1).await
            };
            if let Either::Left((outcome, _)) =
                select(pin!(replace(pool, *member, cell, &copy[index], &new)), pin!(lag)).await
            {
                return outcome;
            }
            hooks::probe("control: a joiner passed over a keeper that lagged");
            members.retain(|other| other != member);
        }
        unreachable!("the last member is waited for")
    }

    /// The latest copy of each cell.
    pub fn latest(&self) -> impl Iterator<Item = &BoardCell> {
        (0..self.copies[0].1.len()).filter_map(|index| {
            self.copies.iter().map(|(_, cells)| &cells[index]).max_by_key(|cell| cell.serial())
        })
    }
}

/// Without those that are known to be down, unless all are.
fn keepers_to_ask(pool: &Pool) -> Vec<MemberId> {
    let (down, up): (Vec<_>, _) =
        pool.board_members().into_iter().partition(|&it| pool.health(it) == Health::Down);
    if up.is_empty() { down } else { up }
}

/// Claims a low free cell. `None` if the board is full. Rivals meet on the first member that answers; those
/// that see different members are parted later, when the lesser generation finds itself evicted.
///
/// Once the first cells are taken it leaps ahead at random, so that a crowd of joiners spreads out and each
/// reads little. Only if that passes the board's end does it look at every cell.
pub async fn claim(pool: &Pool, report: &Report) -> Result<Option<Occupant>, PoolError> {
    let (mut members, cells) = (keepers_to_ask(pool), pool.layout().cells);
    let (mut start, mut may_leap) = (0, true);
    let mut choices = if hooks::provoke("control: claim any cell") { JOINING_WINDOW } else { 1 };
    while start < cells {
        let has_leapt = may_leap && start > 0;
        let stretch = start..cells.min(start + if has_leapt { PROBE } else { JOINING_WINDOW });
        let copies = Copies::read(pool, &mut members, stretch.clone()).await?;
        let free = stretch.clone().zip(copies.latest()).filter(|(_, cell)| cell.is_free());
        let free: Vec<_> = free.take(if has_leapt { PROBE } else { choices } as usize).collect();
        let mut extent = stretch.end;
        if !free.is_empty() {
            let (cell, latest) = free[random_below(free.len() as u64) as usize];
            let serial = latest.serial().successor();
            let new = BoardCell::occupied(Beat { serial, ..Beat::default() }, report);
            if copies
                .replace_first(pool, &mut members, (cell, (cell - start) as usize), |_| new.clone())
                .await?
            {
                return Ok(Some(Occupant { cell, generation: serial.generation }));
            }
            hooks::probe("control: lost the race for a cell");
            if !has_leapt {
                choices = (choices * 8).min(JOINING_WINDOW);
                continue;
            }
            extent = cell + 1;
        }
        start = extent;
        if may_leap {
            start += random_below((JOINING_WINDOW - PROBE).into()) as u32;
            if start >= cells {
                (start, may_leap) = (0, false);
            }
        }
    }
    Ok(None)
}

/// Frees every cell if none beats for `span`, and returns whether it did. Freeing is the planner's job, and any worker
/// that beats can be one, but a board that crashes have filled with the dead has no room for a planner.
///
/// Time counts only while this worker's own writes land, so a pool that stalls evicts nobody.
pub async fn clear_if_abandoned(pool: &Pool, span: Duration) -> Result<bool, PoolError> {
    let (mut members, cells) = (keepers_to_ask(pool), 0..pool.layout().cells);
    let before = Copies::read(pool, &mut members, cells.clone()).await?;
    hooks::probe("control: a joiner began to watch a full board");
    let wait = span + before.latest().map(|cell| cell.beat().grace).max().unwrap_or_default();
    for _ in 0..wait.div_duration_f64(IDLE_BEAT).ceil() as u32 {
        sleep(IDLE_BEAT).await;
        // It changes nothing, and waits for the disk as a beat does.
        let rewrite = Copies::read(pool, &mut members, 0..1).await?;
        let is_still = rewrite.latest().zip(before.latest()).all(|(now, then)| now.serial() == then.serial());
        if !is_still || !rewrite.replace_first(pool, &mut members, (0, 0), BoardCell::clone).await? {
            return Ok(false);
        }
    }
    let after = Copies::read(pool, &mut members, cells.clone()).await?;
    if !after.latest().map(BoardCell::serial).eq(before.latest().map(BoardCell::serial)) {
        return Ok(false);
    }
    hooks::probe("control: a joiner cleared a full board");
    let mut swaps = Vec::new();
    for (member, copy) in &after.copies {
        for ((cell, old), latest) in cells.clone().zip(copy).zip(after.latest()).filter(|it| !it.1.is_free())
        {
            let vacated = BoardCell::vacated(latest.serial().generation);
            swaps.push(async move { replace(pool, *member, cell, old, &vacated).await });
        }
    }
    // One keeper's word frees a cell, so a hung one is not waited for.
    timeout(KEEPER_PATIENCE, join_all(swaps)).await;
    Ok(true)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::State;
    use crate::testing::{with_members_and_cells, with_pool};
    use crate::worker::tests::worker;

    fn report() -> Report {
        Report::new(worker(0, State::Joining).identity)
    }

    #[test]
    fn a_crowd_of_joiners_fills_the_board_with_one_each() {
        with_pool(async |pool, _| {
            let report = report();
            let occupants = join_all((0..103).map(|_| claim(&pool, &report))).await;
            let cells: Vec<_> =
                occupants.into_iter().filter_map(|occupant| Some(occupant.unwrap()?.cell)).collect();
            assert_eq!((cells.len(), BTreeSet::from_iter(cells)), (100, (0..100).collect()));
        });
    }

    /// On one member. This crowd is so slow that some would give up on the first of several, and then share cells.
    #[test]
    fn a_crowd_of_joiners_reads_little_and_stays_within_the_planners_sight() {
        with_members_and_cells(1, 4096, async |pool, _| {
            let report = report();
            let occupants = join_all((0..1000).map(|_| claim(&pool, &report))).await;
            let cells =
                BTreeSet::from_iter(occupants.into_iter().map(|occupant| occupant.unwrap().unwrap().cell));
            assert_eq!(cells.len(), 1000);
            let extent = cells.into_iter().fold(0, |extent, cell| {
                assert!(cell < extent + JOINING_WINDOW);
                cell + 1
            });
            let bytes_each = pool.traffic().bytes_in.get() / 1000;
            assert!(extent < 1200 && bytes_each < 133_000, "{extent} cells, {bytes_each} bytes");
        });
    }

    #[test]
    fn a_board_full_of_the_dead_is_emptied_by_a_joiner() {
        with_pool(async |pool, _| {
            while claim(&pool, &report()).await.unwrap().is_some() {}
            assert!(clear_if_abandoned(&pool, IDLE_BEAT).await.unwrap());
            assert!(claim(&pool, &report()).await.unwrap().is_some());
        });
    }

    #[test]
    fn a_reclaimed_cell_is_reused_with_any_one_member_alive() {
        with_pool(async |pool, nodes| {
            let first = claim(&pool, &report()).await.unwrap().unwrap();
            reclaim(&pool, MemberId(2), first).await.unwrap();
            nodes[..2].iter_mut().for_each(|node| node.stop());
            let second = claim(&pool, &report()).await.unwrap().unwrap();
            assert!(second.cell == first.cell && second.generation > first.generation);
            reclaim(&pool, MemberId(2), first).await.unwrap();
            assert!(
                !read_one(&pool, MemberId(2), 0).await.unwrap().is_free(),
                "a late reclaim evicted the heir"
            );
        });
    }
}
