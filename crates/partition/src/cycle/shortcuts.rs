//! S6: a shortcut counts only for its own checkpoint, so each one follows its record into the next or is dropped.
//!
//! That is done to a copy, in slices, before the new checkpoint counts. Those that lookups add meanwhile are lost.

use rustc_hash::FxHashMap;
use tenure_cache::Shortcuts;
use tenure_host::hooks;

use super::resolve::Draft;
use super::survivors::Survivors;
use crate::format::place::Pointer;
use crate::{Error, Pacer, Partition};

/// Following more would take too much memory, so the shortcuts are dropped instead.
const MOST_MOVES: usize = 200_000;
const MOVES_PER_SLICE: usize = 4096;
const SHORTCUT_BYTES_PER_SLICE: usize = 32 << 10;

impl Partition {
    pub(super) async fn next_shortcuts(
        &self,
        draft: &Draft,
        survivors: &Survivors,
        renumbered: &[Option<u32>],
        pacer: &Pacer<'_>,
    ) -> Result<Shortcuts, Error> {
        let (mut replaced, mut moved) = (&draft.replaced[..], &survivors.moved[..]);
        let count = replaced.len() + moved.len();
        if self.index.borrow().shortcuts.bytes() == 0 || count > MOST_MOVES {
            return Ok(Shortcuts::new());
        }
        let mut moves = FxHashMap::with_capacity_and_hasher(count, Default::default());
        while let Some(some) = pacer.next(&mut replaced, MOVES_PER_SLICE).await? {
            moves.extend(some.iter().copied());
        }
        while let Some(some) = pacer.next(&mut moved, MOVES_PER_SLICE).await? {
            moves.extend(some.iter().map(|&(from, to)| (from, Some(to))));
        }
        let follow = |packed| {
            let mut pointer = Pointer::unpack(packed);
            // A key's new record may itself have been moved.
            while let Some(&next) = moves.get(&pointer).filter(|_| !hooks::sabotaged("S6.shortcut")) {
                pointer = next?;
            }
            Pointer { slot: renumbered[pointer.slot as usize]?, ..pointer }.pack()
        };
        let (mut shortcuts, mut done) = (self.index.borrow().shortcuts.clone(), 0);
        while done < shortcuts.bytes() {
            let end = done + pacer.take(shortcuts.bytes() - done, SHORTCUT_BYTES_PER_SLICE).await?;
            shortcuts.retarget(std::mem::replace(&mut done, end)..end, follow);
        }
        Ok(shortcuts)
    }
}
