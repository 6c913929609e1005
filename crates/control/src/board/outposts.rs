//! Where the workers of a large fleet beat and read the plan, so that the keepers' load does not grow with it.
//!
//! Every member has room for a board and a plan log. The first block of cells uses the keepers' alone. Each
//! later block also has an **outpost**: another founder, on which its workers beat and the planner keeps a copy
//! of the plan. An outpost decides nothing. Cells are claimed and freed, and elections held, on the keepers,
//! and a worker goes back to them whenever it does not see the planner beating at its outpost and on a keeper.

use std::ops::Range;

use tenure_pool::{MemberId, Pool};

use crate::CellId;

const LARGEST_BLOCK: u32 = 64;

#[derive(Clone, Copy)]
pub struct Outposts {
    cells: u32,
    keepers: u32,
    founders: u32,
}

impl Outposts {
    pub fn of(pool: &Pool) -> Outposts {
        let layout = pool.layout();
        Outposts {
            cells: layout.cells,
            keepers: pool.board_members().len() as u32,
            founders: layout.founders,
        }
    }

    fn block_cells(self) -> u32 {
        (self.cells / 4).clamp(1, LARGEST_BLOCK)
    }

    pub fn is_in_first_block(self, cell: CellId) -> bool {
        cell < self.block_cells()
    }

    /// `None` for the first block, and in a pool whose founders are all keepers.
    pub fn member(self, cell: CellId) -> Option<MemberId> {
        let turn = (cell / self.block_cells()).checked_sub(1)?.checked_rem(self.founders - self.keepers)?;
        Some(MemberId((self.keepers + turn) as u16))
    }

    /// The cell's outpost, and all the cells of its block.
    pub fn block(self, cell: CellId) -> Option<(MemberId, Range<CellId>)> {
        let start = cell - cell % self.block_cells();
        Some((self.member(cell)?, start..self.cells.min(start + self.block_cells())))
    }

    /// The blocks that have an outpost and hold any of `cells`, which are in order.
    pub fn blocks(self, cells: impl Iterator<Item = CellId>) -> Vec<(MemberId, Range<CellId>)> {
        let mut blocks: Vec<_> = cells.filter_map(|cell| self.block(cell)).collect();
        blocks.dedup();
        blocks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_blocks_are_dealt_round_the_founders_that_are_not_keepers() {
        let outposts = Outposts { cells: 1000, keepers: 3, founders: 5 };
        let blocks = outposts.blocks([0, 63, 64, 100, 130, 192, 999].into_iter());
        let expected = [(3, 64..128), (4, 128..192), (3, 192..256), (3, 960..1000)];
        assert_eq!(blocks, expected.map(|(member, cells)| (MemberId(member), cells)));
        assert_eq!(Outposts { founders: 3, ..outposts }.member(500), None);
    }
}
