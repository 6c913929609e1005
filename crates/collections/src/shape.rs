//! The sizes at which a collection is split and merged.

use crate::block::Entry;
use crate::link::Link;

const SHORT_ENTRY_BYTES: u32 = 32;
const BUFFERED_ONE_IN: usize = 256;

/// None of this is stored, and a collection that was written with one shape can be used with any other.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// A head without pages may be this much longer than the change that writes it.
    pub inline_bytes: usize,
    /// But never longer than this.
    pub most_inline_bytes: usize,
    /// A longer value has a page to itself. At least 64.
    pub short_value_bytes: usize,
    /// The same for a value that replaces another, and so is likely to be replaced again.
    pub short_replacement_bytes: usize,
    /// Changes wait in the head until there are more than this.
    pub head_buffer_bytes: usize,
    /// A node's newest run is written again with the next changes, until it is about this long.
    pub run_bytes: usize,
    pub short_entries_run_bytes: usize,
    pub leaf_bytes: usize,
    pub leaf_buffer_bytes: usize,
    /// The most children of a branch. At least 4.
    pub fanout: usize,
    /// A branch buffers this much for each child that its last merge reached.
    pub child_buffer_bytes: usize,
    pub least_branch_buffer_bytes: usize,
    /// A buffer that would be longer is merged, whatever else is.
    pub most_buffer_bytes: usize,
    /// With more entries than this, a change may write more so that there are fewer pages.
    pub many_entries: usize,
    /// A shorter range is never [trimmed](crate::Collection::trim_off).
    pub trimmed_entries: usize,
    /// T16: a change merges every wasteful branch, until it has replaced this much. More could exceed its budget.
    pub eager_bytes: usize,
    /// T18: what removing a range may use of a command's budget.
    pub removal_bytes: u64,
}

impl Shape {
    /// `journal/collections.md` has the measurements behind these.
    pub const STANDARD: Shape = Shape {
        inline_bytes: 800,
        most_inline_bytes: 8 << 10,
        short_value_bytes: 160,
        short_replacement_bytes: 80,
        head_buffer_bytes: 320,
        run_bytes: 416,
        short_entries_run_bytes: 960,
        leaf_bytes: 8 << 10,
        leaf_buffer_bytes: 5 << 10,
        fanout: 32,
        child_buffer_bytes: 512,
        least_branch_buffer_bytes: 2 << 10,
        most_buffer_bytes: 64 << 10,
        many_entries: 128 << 10,
        trimmed_entries: 1000,
        eager_bytes: 16 << 20,
        removal_bytes: 128 << 20,
    };

    /// For tests: a few dozen members make a tree of several levels.
    pub const TINY: Shape = Shape {
        inline_bytes: 64,
        most_inline_bytes: 128,
        short_value_bytes: 80,
        short_replacement_bytes: 64,
        head_buffer_bytes: 40,
        run_bytes: 32,
        short_entries_run_bytes: 32,
        leaf_bytes: 96,
        leaf_buffer_bytes: 64,
        fanout: 4,
        child_buffer_bytes: 48,
        least_branch_buffer_bytes: 64,
        most_buffer_bytes: 512,
        many_entries: 256,
        trimmed_entries: 3,
        eager_bytes: 16 << 20,
        removal_bytes: 128 << 20,
    };

    /// For one change of a collection that then has this many entries.
    #[inline]
    pub(crate) fn for_change(&self, entries: u64) -> Shape {
        let factor = if entries > self.many_entries as u64 { 4 } else { 1 };
        Shape {
            run_bytes: self.run_bytes * factor,
            short_value_bytes: self.short_value_bytes * factor,
            short_replacement_bytes: self.short_replacement_bytes * factor,
            ..*self
        }
    }

    /// T9: for removals while room is short. No buffer has more than a small share of a tree of this size.
    pub(crate) fn for_freeing(self, tree_bytes: Option<usize>) -> Shape {
        let most_bytes = tree_bytes.map_or(usize::MAX, |bytes| bytes / BUFFERED_ONE_IN);
        Shape {
            leaf_buffer_bytes: 0,
            child_buffer_bytes: 0,
            // All that it writes must fit the reserve.
            eager_bytes: 0,
            head_buffer_bytes: self.head_buffer_bytes.min(most_bytes),
            least_branch_buffer_bytes: self.least_branch_buffer_bytes.min(most_bytes),
            ..self
        }
    }

    /// Whether the entry's value gets a page to itself.
    #[inline]
    pub(crate) fn is_long(&self, entry: Entry<'_>) -> bool {
        entry.value.len()
            > if entry.effect.was_present() { self.short_replacement_bytes } else { self.short_value_bytes }
    }

    /// Short entries are cheap to write, and so can afford to leave fewer pages for readers.
    pub(crate) fn run_bytes_for(&self, link: &Link) -> usize {
        self.run_bytes.max(if link.entry_bytes <= SHORT_ENTRY_BYTES {
            self.short_entries_run_bytes
        } else {
            0
        })
    }

    /// The capacity of a branch whose last merge reached this many children.
    pub(crate) fn branch_buffer_bytes(&self, reached: usize) -> usize {
        self.least_branch_buffer_bytes.max(reached * self.child_buffer_bytes)
    }
}
