//! Checking every rule that one collection's bytes can break.

use std::collections::BTreeSet;

use itertools::Itertools;

use crate::block::{Block, Entry, encode, name_no_page};
use crate::changes::{OwnedKey, borrowed, owned};
use crate::head::{Head, total};
use crate::link::{Link, Root};
use crate::merge::combine;
use crate::numbers::FreeList;
use crate::pages::gather;
use crate::run::{Run, prints_of};
use crate::tree::{Span, Tree, link_of};
use crate::{Collection, Error, Extent, Inline, MAPS, Pages, Result, varint};

/// Nodes, each with its runs, or values.
const READ_AT_ONCE: usize = 64;

/// What a sound collection is made of.
#[derive(Debug, Default)]
pub struct Census {
    /// The numbers of the pages that it uses.
    pub pages: BTreeSet<u32>,
    pub page_bytes: u64,
    /// Zero without a tree, and one for a single leaf.
    pub levels: u8,
    /// The longest buffer.
    pub most_runs: usize,
}

impl Collection<'_> {
    /// Checks all of a head that comes from outside. It must have no pages.
    pub fn validate(head: &[u8]) -> Result<()> {
        if crate::extent_of(head).is_some() {
            return Err(Error::Damaged);
        }
        Collection::verify(head, &Inline { max_record_bytes: head.len() }).map(drop)
    }

    /// Reads every page.
    pub fn verify(head: &[u8], pages: &dyn Pages) -> Result<Census> {
        let mut verification = Verification::of(head)?;
        while !verification.advance(pages)? {}
        Ok(verification.census)
    }
}

/// A walk of one collection that needs only a few pages at a time.
pub struct Verification {
    extent: Option<Extent>,
    /// What the head counts, less what has been found.
    unfound: [i64; MAPS],
    /// The last is next, so the walk is depth first, and they stay few.
    unread: Vec<Unread>,
    free: Vec<u32>,
    census: Census,
}

enum Unread {
    FreeList(u32),
    Value(u32),
    Node(Box<Node>),
}

struct Node {
    link: Link,
    height: u8,
    span: [Option<OwnedKey>; 2],
    /// A block of the changes for its span that wait in its ancestors.
    above: Vec<u8>,
}

fn require(holds: bool) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::Damaged) }
}

fn sorted<'a>(block: Block<'a>, span: Span<'_>) -> Result<Vec<Entry<'a>>> {
    let entries = block.all().collect::<Result<Vec<_>>>()?;
    let is_within = |entry: &Entry<'_>| {
        span.start.is_none_or(|start| start <= entry.key) && span.end.is_none_or(|end| entry.key < end)
    };
    require(entries.is_sorted_by(|one, next| one.key < next.key) && entries.iter().all(is_within))?;
    Ok(entries)
}

impl Verification {
    pub fn of(head: &[u8]) -> Result<Verification> {
        let Head { paging, counts, block, .. } = Head::decode(head)?;
        require(total(&counts) <= u32::MAX.into())?;
        let (extent, unfound) = (paging.map(|paging| paging.extent), counts.map(i64::from));
        let mut walk =
            Verification { extent, unfound, unread: Vec::new(), free: Vec::new(), census: Census::default() };
        paging.map(|paging| walk.free_list(paging.free)).transpose()?;
        let changes = sorted(block, Span::default())?;
        match Root::decode(paging.map_or(&[], |paging| paging.root))? {
            None => walk.count(&changes)?,
            Some(Root { height, link }) => {
                walk.census.levels = height + 1;
                walk.find_node(link, height, Span::default(), &changes);
            }
        }
        Ok(walk)
    }

    /// Goes a little further, and returns whether all is now verified. After [`Error::Missing`] it can go on.
    pub fn advance(&mut self, pages: &dyn Pages) -> Result<bool> {
        let Extent { collection, bound } = self.extent.unwrap_or(Extent { collection: 0, bound: 0 });
        if self.unread.is_empty() {
            self.free.sort_unstable();
            let numbers = self.free.iter().merge(&self.census.pages).copied();
            return require(self.unfound == [0; MAPS] && numbers.eq(0..bound)).map(|()| true);
        }
        let tree = Tree { pages, collection, root: &[], is_patient: false };
        let first = self.unread.len().saturating_sub(READ_AT_ONCE);
        gather(pages, |misses| {
            self.unread[first..].iter().try_for_each(|unread| match unread {
                Unread::FreeList(page) | Unread::Value(page) => misses.note(tree.page(*page)).map(drop),
                Unread::Node(node) => misses.note(tree.open(&node.link, |_| Ok(()))).map(drop),
            })
        })?;
        for unread in self.unread.split_off(first) {
            match unread {
                Unread::FreeList(page) => self.claim(tree, page).and_then(|page| self.free_list(page))?,
                Unread::Value(page) => self.claim(tree, page).map(drop)?,
                Unread::Node(node) => self.node(tree, &node)?,
            }
        }
        Ok(false)
    }

    fn claim<'a>(&mut self, tree: Tree<'a>, number: u32) -> Result<&'a [u8]> {
        require(self.census.pages.insert(number))?;
        tree.page(number).inspect(|page| self.census.page_bytes += page.len() as u64)
    }

    fn free_list(&mut self, bytes: &[u8]) -> Result<()> {
        let mut list = FreeList::decode(bytes)?;
        self.free.append(&mut list.numbers);
        self.unread.extend(list.next.map(Unread::FreeList));
        Ok(())
    }

    /// These are all the keys of some span.
    fn count(&mut self, entries: &[Entry<'_>]) -> Result<()> {
        for entry in entries {
            require(entry.effect.added() == 1)?;
            self.unfound[usize::from(entry.key.map)] -= 1;
            self.unread.extend(entry.page()?.map(Unread::Value));
        }
        Ok(())
    }

    fn find_node(&mut self, link: Link, height: u8, span: Span<'_>, above: &[Entry<'_>]) {
        let span = [span.start, span.end].map(|key| key.map(owned));
        self.unread.push(Unread::Node(Box::new(Node { link, height, span, above: encode(above) })));
    }

    fn node(&mut self, tree: Tree<'_>, Node { link, height, span, above }: &Node) -> Result<()> {
        let [start, end] = span.each_ref().map(|key| key.as_ref().map(borrowed));
        let (span, above) = (Span { start, end }, Block::open(above)?.all().collect::<Result<Vec<_>>>()?);
        let (mut blocks, mut directory, mut count) = (Vec::new(), Vec::new(), 0);
        let node = tree.open(link, |run| {
            varint::put_slice(&mut directory, &Vec::from_iter(prints_of(&sorted(run, span)?)));
            count += run.added(0..run.len())?;
            blocks.push(run);
            Ok(())
        })?;
        if let Some(newest) = link.runs.iter().next() {
            require(Run::open(tree.page(newest)?)?.directory == directory)?;
        }
        link.pages().try_for_each(|page| self.claim(tree, page).map(drop))?;
        self.census.most_runs = self.census.most_runs.max(link.runs.len());
        blocks.extend((*height == 0).then_some(node));
        if link.is_plain {
            require(*height == 0 && name_no_page(&sorted(node, span)?))?;
        }
        let entries = combine(blocks.into_iter().rev(), &above)?;
        if *height == 0 {
            let keys = sorted(node, span)?.len();
            require(node.added(0..keys)? == keys as i64 && count + keys as i64 == link.count.into())?;
            return self.count(&entries);
        }
        let mut entries = &entries[..];
        for index in 0..node.len() {
            let (child, mut within) = (link_of(&node, index)?, span);
            within.narrow(&node, index)?;
            require(within.end.is_none_or(|end| within.start < Some(end)))?;
            let share = entries.partition_point(|entry| within.end.is_none_or(|end| entry.key < end));
            count += i64::from(child.count);
            self.find_node(child, height - 1, within, entries.split_off(..share).expect("it is within them"));
        }
        require(count == link.count.into())
    }
}
