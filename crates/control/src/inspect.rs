//! Looking at a cluster without joining it.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use tenure_host::timeout;
use tenure_pool::{Pool, PoolError};

use crate::board::Copies;
use crate::board::report::Report;
use crate::plan::log::PlanLog;
use crate::rotation::RETRY_DELAY;
use crate::view::View;
use crate::worker::CellId;

pub struct Overview {
    /// The latest plan. After the whole fleet has crashed, it still lists the workers as they were.
    pub view: View,
    /// What each occupied cell says.
    pub reports: BTreeMap<CellId, Report>,
    /// The count of each occupied cell's beats. It grows at least four times a second while the worker lives.
    pub beats: BTreeMap<CellId, u64>,
}

/// Changes nothing. Needs one of the memory nodes that keep the board.
pub async fn inspect(pool: &Pool) -> Result<Overview, PoolError> {
    const CELLS_A_READ: u32 = 1024;
    let (mut members, cells) = (pool.board_members(), pool.layout().cells);
    let mut occupied = BTreeMap::new();
    for start in (0..cells).step_by(CELLS_A_READ as usize) {
        let copies = Copies::read(pool, &mut members, start..cells.min(start + CELLS_A_READ)).await?;
        let cells = (start..).zip(copies.latest().cloned());
        occupied.extend(cells.filter(|(_, cell)| !cell.is_free()));
    }
    let reports = occupied.iter().filter_map(|(&number, cell)| Some((number, cell.report()?))).collect();
    let beats = occupied.iter().map(|(&number, cell)| (number, cell.serial().count)).collect();
    let log = PlanLog::new(pool.clone());
    let reads = join_all(members.iter().map(|&member| timeout(10 * RETRY_DELAY, log.catch_up(member)))).await;
    let reads = reads.into_iter().flatten().reduce(Result::or);
    reads.unwrap_or_else(|| Err(pool.unreachable(members[0], "no reply")))?;
    Ok(Overview { view: log.into_view(), reports, beats })
}
