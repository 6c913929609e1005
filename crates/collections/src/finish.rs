//! Turning a command's changes into what is stored.

use bytes::Bytes;

use crate::block::{Block, Builder, Entry, bytes_of};
use crate::changes::entry_of;
use crate::head::{self, Extent, Head, Paging, total};
use crate::link::Root;
use crate::merge::{Merged, Merger};
use crate::numbers::Writer;
use crate::pages::gather;
use crate::tree::Tree;
use crate::trim::Trim;
use crate::{Collection, Error, PageId, Pages, Result, Shape, varint};

/// A branch must have room for two keys besides its links.
const KEYS_IN_RECORD: usize = 4;
const COPIED_AT_ONCE: usize = 256;
/// T15: by this much a removal may lengthen buffers, which later ones empty.
const SLACK_BYTES: usize = 4 << 10;
/// And by this part of a tree, whose branches take turns to be merged (T5).
const SLACK_ONE_IN: usize = 128;

/// Why a value is stored again, from the least that a client can notice to the most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// It holds just what it did.
    #[default]
    Upkeep,
    /// It has lost only fields whose deadlines have passed, as any copy of it will.
    Expiry,
    Command,
}

/// What to store, all at once or not at all (T4).
pub struct Update {
    pub head: Bytes,
    /// `None` deletes the page. A collection that the new head no longer names has none here: its pages are
    /// left to be reaped (T7).
    pub pages: Vec<(PageId, Option<Bytes>)>,
    /// T15: it adds and replaces no entry, and stores about as much as it frees at most. So a full pool should take it.
    pub only_removes: bool,
    pub cause: Cause,
}

impl Update {
    fn of(head: Vec<u8>, pages: Vec<(PageId, Option<Bytes>)>) -> Update {
        Update { head: head.into(), pages, only_removes: false, cause: Cause::Command }
    }
}

impl Collection<'_> {
    /// A command on several collections finishes them all before it stores any.
    pub fn finish(mut self) -> Result<Update> {
        let (shape, limit) =
            (self.pages.shape().for_change(total(&self.counts)), self.pages.max_record_bytes());
        let (mut changed_bytes, mut has_long_value) = (0, false);
        for change in &self.changes {
            let entry = entry_of(change);
            if entry.key.bytes.len() > limit / KEYS_IN_RECORD {
                return Err(Error::TooLarge {
                    what: "a member or a field's name",
                    limit: limit / KEYS_IN_RECORD,
                });
            }
            self.pages.search(1)?;
            changed_bytes += entry.bytes();
            has_long_value |= shape.is_long(entry) || change.1.old_page.is_some();
        }
        let most_bytes = self.head.block.bytes() + changed_bytes;
        let trim = &std::mem::take(&mut self.trim);
        let head_buffer_bytes = self.shape().head_buffer_bytes;
        let (update, growth) = match self.head.paging {
            Some(_) if total(&self.counts) == 0 => (self.without_pages(&[]), 0),
            Some(_) if has_long_value || !trim.is_empty() || most_bytes > head_buffer_bytes => {
                self.with_pages(self.tree(), trim)?
            }
            Some(_) => (self.in_head(most_bytes)?, 0),
            None => {
                let update = self.in_head(most_bytes)?;
                // T15: pages would take more room than a head that has only shrunk.
                let fits = !self.has_put && self.head.block.len() > 0
                    || update.head.len() <= shape.most_inline_bytes.min(shape.inline_bytes + changed_bytes);
                match (!fits).then(|| self.pages.new_collection()).flatten() {
                    // If that only removes, it is a copy of the few entries that a large collection has left.
                    Some(collection) => (self.with_pages(Tree { collection, ..self.tree() }, trim)?.0, 0),
                    None => (update, 0),
                }
            }
        };
        if update.head.len() > limit {
            return Err(Error::TooLarge { what: "the collection", limit });
        }
        // Freeing a great many takes long too.
        std::mem::take(&mut self.changes).into_iter().try_for_each(|_| self.pages.search(1))?;
        let slack = || SLACK_BYTES + self.tree_bytes().unwrap_or(0) / SLACK_ONE_IN;
        Ok(Update { only_removes: self.only_removes() && (growth == 0 || growth <= slack()), ..update })
    }

    /// A copy of the collection with this head, which shares no page with it.
    pub fn copy(head: &[u8], pages: &dyn Pages) -> Result<Update> {
        let Head { paging, counts, meta, block } = Head::decode(head)?;
        let Some(paging) = paging else { return Ok(Update::of(head.to_vec(), Vec::new())) };
        let Extent { collection: original, bound } = paging.extent;
        let (collection, mut copies) = (pages.new_collection().ok_or(Error::Damaged)?, Vec::new());
        for first in (0..bound).step_by(COPIED_AT_ONCE) {
            let ids =
                (first..bound).take(COPIED_AT_ONCE).map(|number| PageId { collection: original, number });
            // A free number has no page.
            let share = |id| match pages.share(id) {
                Err(Error::Damaged) => Ok(None),
                page => page.map(Some),
            };
            gather(pages, |misses| ids.clone().try_for_each(|id| misses.note(share(id)).map(drop)))?;
            for id in ids {
                let page = share(id)?;
                pages.work(page.as_ref().map_or(0, Bytes::len))?;
                copies.extend(page.map(|page| (PageId { collection, ..id }, Some(page))));
            }
        }
        let paging = Paging { extent: Extent { collection, bound }, ..paging };
        let mut builder = Builder::after(head::begin(Some(paging), &counts, meta, block.bytes()));
        builder.copy(&block, 0..block.len())?;
        Ok(Update::of(builder.finish(), copies))
    }

    /// Leaves the pages, if there are any, as they are.
    #[inline]
    fn in_head(&self, most_bytes: usize) -> Result<Update> {
        let old = self.head.block;
        let mut builder =
            Builder::after(head::begin(self.head.paging, &self.counts, self.meta(), most_bytes));
        let mut copied = 0;
        for change in self.changes.iter().map(entry_of) {
            let (rank, older) = old.find(change.key)?;
            builder.copy(&old, copied..rank)?;
            copied = rank + usize::from(older.is_some());
            self.over(older, change)?.inspect(|&entry| builder.push(entry));
        }
        builder.copy(&old, copied..old.len())?;
        Ok(Update::of(builder.finish(), Vec::new()))
    }

    /// What takes the place of the head's entry for a key that has changed.
    #[inline]
    fn over<'e>(&self, older: Option<Entry<'_>>, change: Entry<'e>) -> Result<Option<Entry<'e>>> {
        self.pages.work(change.bytes())?;
        match older {
            Some(older) => change.after(older),
            None if self.head.paging.is_none() && change.effect.was_present() => Err(Error::Damaged),
            None => Ok(Some(change)),
        }
    }

    fn without_pages(&self, entries: &[Entry<'_>]) -> Update {
        self.update(None, entries, Vec::new())
    }

    fn update(
        &self,
        paging: Option<Paging<'_>>,
        entries: &[Entry<'_>],
        pages: Vec<(PageId, Option<Bytes>)>,
    ) -> Update {
        let start = head::begin(paging, &self.counts, self.meta(), bytes_of(entries));
        let mut builder = Builder::after(start);
        entries.iter().for_each(|&entry| builder.push(entry));
        Update::of(builder.finish(), pages)
    }

    #[inline]
    fn shape(&self) -> Shape {
        let shape = self.pages.shape().for_change(total(&self.counts));
        if !self.only_removes() || !self.are_removals_dear() {
            return shape;
        }
        // The pages of long values pay for their removals' room in a buffer.
        let is_paid = self.changes.values().all(|change| change.old_page.is_some());
        shape.for_freeing(self.tree_bytes().filter(|_| !is_paid))
    }

    fn tree_bytes(&self) -> Option<usize> {
        Some(self.tree().root().ok()??.link.bytes())
    }

    /// With about how many bytes more it stores than it frees.
    fn with_pages(&self, tree: Tree<'_>, trim: &Trim) -> Result<(Update, usize)> {
        let shape = self.shape();
        let mut writer = Writer::new(tree, self.head.paging)?;
        let buffer = self.buffer(&mut writer, &shape)?;
        let buffered = Block::open(&buffer)?;
        let mut entries = Vec::with_capacity(buffered.len());
        for entry in buffered.all() {
            self.pages.search(1)?;
            entries.push(entry?);
        }
        let mut root = tree.root()?;
        if buffer.len() > shape.head_buffer_bytes || !trim.is_empty() {
            match (Merger { writer: &mut writer, shape: &shape, trim })
                .apply(root, &std::mem::take(&mut entries))?
            {
                // A mirror that was loaded in parts may be a false one.
                merged if merged.count() != total(&self.counts) => return Err(Error::Damaged),
                Merged::Few(entries) => return Ok((self.without_pages(&entries), 0)),
                Merged::Tree(merged) => root = merged,
            }
        }
        let (root, written) = (root.as_ref().map_or(Vec::new(), Root::encode), writer.finish()?);
        let paging = Paging { extent: written.extent, root: &root, free: &written.free };
        Ok((self.update(Some(paging), &entries, written.pages), written.growth))
    }

    /// The head's entries and the changes as one block, with each long value moved to a page.
    fn buffer(&self, writer: &mut Writer<'_>, shape: &Shape) -> Result<Vec<u8>> {
        let mut changes = Vec::with_capacity(self.changes.len());
        for (change, page) in self.changes.iter().map(|change| (entry_of(change), change.1.old_page)) {
            self.pages.search(1)?;
            match page {
                // The entry that names the page can stay as it is.
                Some(page) if shape.is_long(change) => writer.replace(page, change.value.to_vec())?,
                _ => {
                    page.inspect(|&page| writer.free(page))
                        .inspect(|_| writer.note_dead(shape.short_replacement_bytes));
                    changes.push(change);
                }
            }
        }
        let (old, mut builder) =
            (self.head.block, Builder::after(Vec::with_capacity(2 * shape.head_buffer_bytes)));
        let mut push = |entry: Entry<'_>| {
            if !shape.is_long(entry) {
                builder.push(entry);
            } else {
                let mut number = Vec::new();
                varint::put(&mut number, writer.add(entry.value.to_vec())?);
                builder.push(Entry { effect: entry.effect.naming_page(), value: &number, ..entry });
            }
            Ok(())
        };
        let mut copied = 0;
        for change in changes {
            let (rank, older) = old.find(change.key)?;
            old.entries(copied..rank).try_for_each(|entry| push(entry?))?;
            copied = rank + usize::from(older.is_some());
            self.over(older, change)?.map_or(Ok(()), &mut push)?;
        }
        old.entries(copied..old.len()).try_for_each(|entry| push(entry?))?;
        Ok(builder.finish())
    }
}
