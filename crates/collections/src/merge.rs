//! Moving changes down the tree.
//!
//! Changes that reach a node join its buffer as a new run, which costs only their own bytes. When the buffer is
//! due, the node is *merged*: a leaf is written again with the changes applied, and a branch deals them out to
//! its children.

use std::ops::Range;

use smallvec::SmallVec;

use crate::block::{self, Block, Builder, Effect, Entry, Key, bytes_of, name_no_page};
use crate::link::{Link, Root};
use crate::numbers::Writer;
use crate::pages::gather;
use crate::run::Run;
use crate::tree::Span;
use crate::trim::Trim;
use crate::{Error, Result, Shape};

/// Of a link, as a guess for cutting a branch.
const LINK_BYTES: usize = 16;
/// Passing over this many counts as searching a page.
const ENTRIES_LIKE_A_SEARCH: usize = 4;
/// Counted for each page that a trim deletes. The store cannot pause while it saves them, so their number must be bounded.
pub const DELETION_BYTES: usize = 768;

struct Child<'a> {
    /// Ignored for a branch's first child, which starts where the branch does.
    start: Key<'a>,
    link: Link,
}

/// A node that has been merged, and is not written yet. It may be of any size.
enum Node<'a> {
    Leaf(Vec<Entry<'a>>),
    Branch { children: Vec<Child<'a>>, reached: usize },
}

impl<'a> Node<'a> {
    fn is_thin(&self, shape: &Shape) -> bool {
        match self {
            Node::Leaf(entries) => !entries.is_empty() && bytes_of(entries) < shape.leaf_bytes / 4,
            Node::Branch { children, .. } => (1..=shape.fanout / 4).contains(&children.len()),
        }
    }

    fn append(&mut self, start: Key<'a>, next: Node<'a>) {
        match (self, next) {
            (Node::Leaf(entries), Node::Leaf(more)) => entries.extend(more),
            (Node::Branch { children, reached }, Node::Branch { children: mut more, reached: also }) => {
                if let Some(first) = more.first_mut() {
                    first.start = start;
                }
                children.extend(more);
                *reached += also;
            }
            _ => unreachable!("neighbours are of one height"),
        }
    }
}

pub enum Merged<'a> {
    Tree(Option<Root>),
    /// All that is left, which is little enough to do without pages.
    Few(Vec<Entry<'a>>),
}

impl Merged<'_> {
    pub fn count(&self) -> u64 {
        match self {
            Merged::Tree(root) => root.as_ref().map_or(0, |root| root.link.count.into()),
            Merged::Few(entries) => entries.len() as u64,
        }
    }
}

/// A child's part in its parent's merge.
struct Share<'a, 'c> {
    urge: Urge,
    child: Child<'a>,
    span: Span<'a>,
    changes: &'c [Entry<'a>],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urge {
    None,
    /// With the bytes that it would buffer, or else free.
    Due(usize),
    /// Half of its keys are gone.
    Wasteful,
    Now,
}

pub struct Merger<'a, 'w> {
    pub writer: &'w mut Writer<'a>,
    pub shape: &'w Shape,
    pub trim: &'w Trim,
}

impl<'a> Merger<'a, '_> {
    pub fn apply(&mut self, root: Option<Root>, changes: &[Entry<'a>]) -> Result<Merged<'a>> {
        let (mut node, mut height) = match root {
            None => (self.trimmed_leaf(changes.to_vec())?, 0),
            Some(mut root) if self.urge(&root.link, root.height, Span::default(), changes)? == Urge::None => {
                self.buffer(&mut root.link, changes)?;
                return Ok(Merged::Tree(Some(root)));
            }
            Some(root) => (self.merge(&root.link, root.height, Span::default(), changes)?, root.height),
        };
        loop {
            let mut children = Vec::new();
            match node {
                Node::Leaf(entries) if self.fits_head(&entries) => return Ok(Merged::Few(entries)),
                Node::Branch { children: only, .. } if only.len() <= 1 => {
                    (children, height) = (only, height - 1)
                }
                node => self.write(Key::default(), node, &mut children)?,
            }
            if children.len() <= 1 {
                return Ok(Merged::Tree(children.pop().map(|child| Root { height, link: child.link })));
            }
            (node, height) = (Node::Branch { reached: children.len(), children }, height + 1);
        }
    }

    fn fits_head(&self, entries: &[Entry<'_>]) -> bool {
        bytes_of(entries) <= self.shape.inline_bytes / 2 && name_no_page(entries)
    }

    fn urge(&self, link: &Link, height: u8, span: Span<'_>, changes: &[Entry<'_>]) -> Result<Urge> {
        let (count, bytes) = (count_after(link, changes)?, link.buffered_bytes as usize + bytes_of(changes));
        let most_bytes = self.shape.most_buffer_bytes.min(self.writer.tree.pages.max_record_bytes() / 2);
        // A removal is short, but keeps the room of a whole entry from being freed.
        let dead_bytes = link.merged_count.saturating_sub(count) as usize * link.entry_bytes as usize;
        let capacity = if height == 0 {
            self.shape.leaf_buffer_bytes
        } else {
            self.shape.branch_buffer_bytes(self.shape.fanout)
        };
        Ok(if count == 0 || bytes > most_bytes || self.trim.concerns(span) {
            Urge::Now
        } else if count <= link.merged_count / 2 {
            // T16: no later change may come to free its room.
            if self.writer.dead_bytes < self.shape.eager_bytes { Urge::Now } else { Urge::Wasteful }
        } else if bytes.max(dead_bytes) > capacity.min(link.capacity_bytes as usize) {
            Urge::Due(bytes.max(dead_bytes))
        } else {
            Urge::None
        })
    }

    fn buffer(&mut self, link: &mut Link, changes: &[Entry<'a>]) -> Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        let page = link.runs.iter().next();
        let newest = page.map(|page| Run::open(self.writer.tree.page(page)?)).transpose()?;
        // Runs are kept few by keeping them long, since a walk reads all.
        let bytes = link.buffered_bytes as usize + bytes_of(changes) / 2;
        if let Some((page, run)) = page
            .zip(newest)
            .filter(|_| bytes < link.runs.len().saturating_mul(self.shape.run_bytes_for(link)))
        {
            let longer = Run::encode(&combine([run.block()?], changes)?, run.older_directory()?);
            self.writer.note_dead(self.writer.tree.page(page)?.len());
            self.writer.replace(page, longer)?;
        } else {
            let run = Run::encode(changes, newest.map_or(&[], |run| run.directory));
            link.runs.add(self.writer.add(run)?);
        }
        link.count = count_after(link, changes)?;
        link.buffered_bytes = link.buffered_bytes.saturating_add(bytes_of(changes) as u32);
        Ok(())
    }

    fn is_dropped_unread(&self, link: &Link, span: Span<'_>, changes: &[Entry<'_>]) -> bool {
        self.trim.covers(span) && link.is_plain && link.runs.len() == 0 && name_no_page(changes)
    }

    /// Frees the node's pages, and returns what it holds once its buffer, `changes` and the trim are applied.
    fn merge(&mut self, link: &Link, height: u8, span: Span<'a>, changes: &[Entry<'a>]) -> Result<Node<'a>> {
        if self.is_dropped_unread(link, span, changes) {
            self.writer.note_dead(link.bytes());
            return link
                .pages()
                .try_for_each(|page| self.free_trimmed(page))
                .map(|()| Node::Leaf(Vec::new()));
        }
        let mut blocks = Vec::with_capacity(link.runs.len() + 1);
        let node = self.writer.tree.open(link, |run| {
            blocks.push(run);
            Ok(())
        })?;
        for page in link.pages() {
            self.writer.note_dead(self.writer.tree.page(page)?.len());
            self.writer.free(page);
        }
        self.writer.tree.pages.search(node.len().max(changes.len()) / ENTRIES_LIKE_A_SEARCH)?;
        if height > 0 {
            return self.deal(node, height - 1, span, &combine(blocks.into_iter().rev(), changes)?);
        }
        let entries = combine([node].into_iter().chain(blocks.into_iter().rev()), changes)?;
        let is_sound = entries.len() == count_after(link, changes)? as usize
            && entries.iter().all(|entry| !entry.effect.was_present());
        if is_sound { self.trimmed_leaf(entries) } else { Err(Error::Damaged) }
    }

    /// No buffer above has anything for these keys, so the pages that they name are still theirs.
    fn trimmed_leaf(&mut self, entries: Vec<Entry<'a>>) -> Result<Node<'a>> {
        if self.trim.is_empty() {
            return Ok(Node::Leaf(entries));
        }
        let mut kept = Vec::with_capacity(entries.len());
        for entry in entries {
            if !self.trim.removes(entry, &self.writer.tree)? {
                kept.push(entry);
            } else if let Some(page) = entry.page()? {
                self.free_trimmed(page)?;
            }
        }
        Ok(Node::Leaf(kept))
    }

    fn free_trimmed(&mut self, page: u32) -> Result<()> {
        self.writer.free(page);
        self.writer.tree.pages.work(DELETION_BYTES)
    }

    /// Gives each of a branch's children, which are of this height, its share of the changes.
    fn deal(
        &mut self,
        branch: Block<'a>,
        height: u8,
        span: Span<'a>,
        mut changes: &[Entry<'a>],
    ) -> Result<Node<'a>> {
        let mut shares = Vec::with_capacity(branch.len());
        for index in (0..branch.len()).rev() {
            let entry = branch.entry(index)?;
            let first = if index == 0 { 0 } else { changes.partition_point(|change| change.key < entry.key) };
            let share = changes.split_off(first..).expect("it is within them");
            let (link, mut span) = (Link::decode(entry.value)?, span);
            if !self.trim.is_empty() {
                span.narrow(&branch, index)?;
            }
            let urge = self.urge(&link, height, span, share)?;
            shares.push(Share { urge, child: Child { start: entry.key, link }, span, changes: share });
        }
        shares.reverse();
        let reached = shares.iter().filter(|share| !share.changes.is_empty()).count();
        // T5: branches fill together, so merging all that are due would go through the whole tree at once.
        let most_urgent = (0..shares.len()).max_by_key(|&index| shares[index].urge);

        let is_merged = |index, urge| {
            urge == Urge::Now || urge != Urge::None && (height == 0 || most_urgent == Some(index))
        };
        let tree = self.writer.tree.impatient();
        gather(tree.pages, |misses| {
            shares.iter().enumerate().try_for_each(|(index, share)| {
                let link = &share.child.link;
                if self.is_dropped_unread(link, share.span, share.changes) {
                    Ok(())
                } else if is_merged(index, share.urge) {
                    misses.note(tree.open(link, |_| Ok(()))).map(drop)
                } else {
                    let newest = link.runs.iter().next().filter(|_| !share.changes.is_empty());
                    newest.map_or(Ok(()), |run| misses.note(tree.page(run)).map(drop))
                }
            })
        })?;

        let (mut children, count) = (Vec::with_capacity(shares.len() + 1), shares.len());
        let mut thin: Option<(Key<'a>, Node<'a>)> = None;
        for (index, Share { urge, mut child, span, changes }) in shares.into_iter().enumerate() {
            if thin.is_none() && !is_merged(index, urge) {
                self.buffer(&mut child.link, changes)?;
                children.push(child);
                continue;
            }
            let merged = self.merge(&child.link, height, span, changes)?;
            let (start, node) = match thin.take() {
                None => (child.start, merged),
                Some((start, mut node)) => {
                    node.append(child.start, merged);
                    (start, node)
                }
            };
            // A queue's end is about to be emptied or filled, so it is left thin.
            let is_at_end = index + 1 == count || (index == 0 && count > 2);
            if node.is_thin(self.shape) && !is_at_end {
                thin = Some((start, node));
            } else {
                self.write(start, node, &mut children)?;
            }
        }
        Ok(Node::Branch { children, reached })
    }

    /// Cuts the node into as many as its size calls for, which may be none.
    fn write(&mut self, start: Key<'a>, node: Node<'a>, out: &mut Vec<Child<'a>>) -> Result<()> {
        let (shape, half_record) = (self.shape, self.writer.tree.pages.max_record_bytes() / 2);
        let mut add = |start, page, count: u32, bytes: u64, capacity: usize, is_plain| {
            let (page, capacity_bytes) = (self.writer.add(page)?, capacity as u32);
            let (entry_bytes, runs) = ((bytes / u64::from(count.max(1))) as u32, Default::default());
            let link = Link {
                count,
                merged_count: count,
                entry_bytes,
                page,
                capacity_bytes,
                is_plain,
                buffered_bytes: 0,
                runs,
            };
            out.push(Child { start, link });
            Ok(())
        };
        match node {
            Node::Leaf(entries) => {
                let sizes: Vec<_> = entries.iter().map(Entry::bytes).collect();
                cut(&sizes, shape.leaf_bytes.min(half_record), 1).into_iter().try_for_each(|piece| {
                    let before = piece.start.checked_sub(1).map(|before| entries[before].key);
                    let piece = &entries[piece];
                    let start = before.map_or(start, |before| separator(before, piece[0].key));
                    add(
                        start,
                        block::encode(piece),
                        piece.len() as u32,
                        bytes_of(piece) as u64,
                        shape.leaf_buffer_bytes,
                        name_no_page(piece),
                    )
                })
            }
            Node::Branch { children, reached } => {
                // A child takes one of the places, or more if its start is very long.
                let place = ((2 * shape.leaf_bytes).min(half_record) / shape.fanout).max(LINK_BYTES);
                let sizes: Vec<_> = children.iter().map(|child| place.max(child.start.bytes.len())).collect();
                cut(&sizes, shape.fanout * place, 2).into_iter().try_for_each(|piece| {
                    let start = if piece.start == 0 { start } else { children[piece.start].start };
                    let piece = &children[piece];
                    let count = piece.iter().try_fold(0_u32, |sum, child| sum.checked_add(child.link.count));
                    let capacity = shape.branch_buffer_bytes(reached.min(piece.len()));
                    let count = count.ok_or(Error::Damaged)?;
                    let bytes = piece
                        .iter()
                        .map(|child| u64::from(child.link.count) * u64::from(child.link.entry_bytes));
                    add(start, encode_branch(piece), count, bytes.sum(), capacity, false)
                })
            }
        }
    }
}

fn count_after(link: &Link, changes: &[Entry<'_>]) -> Result<u32> {
    let added: i64 = changes.iter().map(|change| change.effect.added()).sum();
    u32::try_from(i64::from(link.count) + added).map_err(|_| Error::Damaged)
}

/// One entry for each key, that does what those in the blocks, oldest first, and then `newest` do.
pub fn combine<'a>(
    blocks: impl IntoIterator<Item = Block<'a>>,
    newest: &[Entry<'a>],
) -> Result<Vec<Entry<'a>>> {
    let blocks = SmallVec::<[Block<'a>; 48]>::from_iter(blocks);
    let mut entries = Vec::with_capacity(blocks.iter().map(Block::len).sum::<usize>() + newest.len());
    for block in blocks {
        block.all().try_for_each(|entry| entry.map(|entry| entries.push(entry)))?;
    }
    entries.extend_from_slice(newest);
    // Numbers sort much faster than entries. Each has the start of a key, and then its entry's place in order of age.
    let mut order = Vec::from_iter(entries.iter().zip(0..).map(|(entry, age)| entry.key.start() | age));
    order.sort();
    let entry_of = |number: u128| entries[number as u32 as usize];
    let mut combined: Vec<Entry<'a>> = Vec::with_capacity(entries.len());
    for alike in order.chunk_by_mut(|one, other| one >> u32::BITS == other >> u32::BITS) {
        if let [only] = *alike {
            combined.push(entry_of(only));
            continue;
        }
        alike.sort_by_key(|&number| entry_of(number).key);
        for entry in alike.iter().copied().map(entry_of) {
            match combined.pop_if(|older| older.key.cmp(&entry.key).is_eq()) {
                Some(older) => combined.extend(entry.after(older)?),
                None => combined.push(entry),
            }
        }
    }
    Ok(combined)
}

/// Into the fewest pieces of about `most`, evenly, with at least `least` items in each where there are that many.
fn cut(sizes: &[usize], most: usize, least: usize) -> Vec<Range<usize>> {
    let total: usize = sizes.iter().sum();
    let even = total.div_ceil(total.div_ceil(most).max(1));
    let (mut pieces, mut start, mut bytes) = (Vec::new(), 0, 0);
    for (index, &size) in sizes.iter().enumerate() {
        let is_full = bytes >= even || bytes + size > most;
        if is_full && index - start >= least && sizes.len() - index >= least {
            pieces.push(start..index);
            (start, bytes) = (index, 0);
        }
        bytes += size;
    }
    pieces.extend((start < sizes.len()).then_some(start..sizes.len()));
    pieces
}

/// The shortest start of `key` that is greater than `before`.
fn separator<'a>(before: Key<'_>, key: Key<'a>) -> Key<'a> {
    let shared = before.bytes.iter().zip(key.bytes).take_while(|(one, other)| one == other).count();
    let length = if before.map == key.map { key.bytes.len().min(shared + 1) } else { 0 };
    Key { map: key.map, bytes: &key.bytes[..length] }
}

fn encode_branch(children: &[Child<'_>]) -> Vec<u8> {
    let (mut builder, mut value) =
        (Builder::after(Vec::with_capacity(4 * LINK_BYTES * children.len())), Vec::new());
    for (index, child) in children.iter().enumerate() {
        value.clear();
        child.link.encode(&mut value);
        let key = if index == 0 { Key::default() } else { child.start };
        builder.push(Entry { key, effect: Effect::default(), value: &value });
    }
    builder.finish()
}
