//! Checking every rule that one collection's bytes can break.

use std::collections::BTreeSet;

use crate::block::{Block, Entry};
use crate::head::total;
use crate::link::Link;
use crate::merge::combine;
use crate::numbers::FreeList;
use crate::pages::Misses;
use crate::run::{Run, prints_of};
use crate::tree::{Span, Tree, link_of};
use crate::{Collection, Error, Inline, MAPS, Pages, Result, varint};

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
        let collection = Collection::open(head, pages)?;
        let (head, tree) = (collection.head, collection.tree());
        let mut walk = Walk { tree, census: Census::default(), counts: [0; MAPS] };
        // First, since each of its pages is missed in a round of its own.
        let mut list = head.paging.map_or(Ok(FreeList::default()), |paging| FreeList::decode(paging.free))?;
        let mut free = Vec::new();
        while let Some(next) = list.next {
            free.append(&mut list.numbers);
            list = FreeList::decode(walk.claim(next)?)?;
        }
        let changes = sorted(head.block, Span::default())?;
        match tree.root()? {
            None => walk.count(&changes)?,
            Some(root) => {
                walk.census.levels = root.height + 1;
                walk.node(&root.link, root.height, Span::default(), &changes)?;
            }
        }
        require(walk.counts == head.counts.map(u64::from) && total(&head.counts) <= u32::MAX.into())?;
        let Some(paging) = head.paging else { return Ok(walk.census) };
        let mut numbers = [free, list.numbers, walk.census.pages.iter().copied().collect()].concat();
        numbers.sort_unstable();
        require(numbers.into_iter().eq(0..paging.extent.bound))?;
        Ok(walk.census)
    }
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

struct Walk<'a> {
    tree: Tree<'a>,
    census: Census,
    counts: [u64; MAPS],
}

impl<'a> Walk<'a> {
    fn claim(&mut self, number: u32) -> Result<&'a [u8]> {
        require(self.census.pages.insert(number))?;
        self.tree.page(number).inspect(|page| self.census.page_bytes += page.len() as u64)
    }

    /// These are all the keys of some span.
    fn count(&mut self, entries: &[Entry<'a>]) -> Result<()> {
        let mut misses = Misses::default();
        for entry in entries {
            require(entry.effect.added() == 1)?;
            self.counts[usize::from(entry.key.map)] += 1;
            entry.page()?.map(|page| misses.note(self.claim(page))).transpose()?;
        }
        misses.end()
    }

    /// `above`: the changes for its span that wait in its ancestors.
    fn node(&mut self, link: &Link, height: u8, span: Span<'a>, above: &[Entry<'a>]) -> Result<()> {
        let (mut blocks, mut directory, mut count) = (Vec::new(), Vec::new(), 0);
        let node = self.tree.open(link, |run| {
            varint::put_slice(&mut directory, &Vec::from_iter(prints_of(&sorted(run, span)?)));
            count += run.added(run.len())?;
            blocks.push(run);
            Ok(())
        })?;
        if let Some(&newest) = link.runs.first() {
            require(Run::open(self.tree.page(newest)?)?.directory == directory)?;
        }
        link.runs.iter().chain([&link.page]).try_for_each(|&page| self.claim(page).map(drop))?;
        self.census.most_runs = self.census.most_runs.max(link.runs.len());
        blocks.extend((height == 0).then_some(node));
        let entries = combine(blocks.into_iter().rev(), above)?;
        if height == 0 {
            let keys = sorted(node, span)?.len();
            require(node.added(keys)? == keys as i64 && count + keys as i64 == link.count.into())?;
            return self.count(&entries);
        }
        let (mut entries, mut misses) = (&entries[..], Misses::default());
        for index in 0..node.len() {
            let (child, mut within) = (link_of(&node, index)?, span);
            within.narrow(&node, index)?;
            require(within.end.is_none_or(|end| within.start < Some(end)))?;
            let share = entries.partition_point(|entry| within.end.is_none_or(|end| entry.key < end));
            let share = entries.split_off(..share).expect("it is within them");
            misses.note(self.node(&child, height - 1, within, share))?;
            count += i64::from(child.count);
        }
        require(count == link.count.into())?;
        misses.end()
    }
}
