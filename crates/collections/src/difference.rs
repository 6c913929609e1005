//! What differs between two states of one collection, mostly in about the time that it took to write the change.

use std::collections::{BTreeMap, BTreeSet};

use crate::block::{Block, Entry, Key};
use crate::link::{Link, Root};
use crate::numbers::FreeList;
use crate::run::Run;
use crate::tree::link_of;
use crate::{Collection, Error, MAPS, Map, Result};

/// One key, with its value in each state. The two differ.
#[derive(Debug, PartialEq, Eq)]
pub struct Difference<'a> {
    pub map: Map,
    pub key: &'a [u8],
    pub old: Option<&'a [u8]>,
    pub new: Option<&'a [u8]>,
}

impl Collection<'_> {
    /// In order of map and key. Both have pages under one id. `written` has the number of each page that was written or
    /// deleted between the two, and whether it is there now.
    ///
    /// T1: a key's entry can differ only if a head or such a page has one for it. Changes move down from the root, so there is
    /// none under a branch that was not written.
    pub fn differences_from<'s>(
        &'s self,
        old: &'s Collection<'_>,
        written: &BTreeMap<u32, bool>,
    ) -> Result<Vec<Difference<'s>>> {
        let mut unexplained =
            BTreeSet::from_iter(written.iter().filter(|(_, is_there)| **is_there).map(|(&it, _)| it));
        let mut suspects = BTreeSet::new();
        let mut suspect = |entry: Entry<'s>| Ok(_ = suspects.insert(entry.key));
        old.walk(&mut |page| written.contains_key(&page), &mut suspect)?;
        self.walk(&mut |page| unexplained.remove(&page), &mut suspect)?;
        let mut list = FreeList::decode(self.head.paging.ok_or(Error::Damaged)?.free)?;
        while let Some(page) = list.next.filter(|page| unexplained.remove(page)) {
            list = FreeList::decode(self.tree().page(page)?)?;
        }
        for &Key { map, bytes } in &suspects {
            if !unexplained.is_empty()
                && let Some(entry) = self.find(map, bytes)?
            {
                entry.page()?.map(|page| unexplained.remove(&page));
            }
        }
        // A long value is replaced in its page, and its entry stays as it is. Only a walk of all keys finds that.
        if !unexplained.is_empty() {
            self.walk(&mut |_| true, &mut |entry| {
                suspects.extend(entry.page()?.filter(|page| unexplained.contains(page)).map(|_| entry.key));
                Ok(())
            })?;
        }

        let (mut differences, mut counts) = (Vec::new(), old.counts.map(i64::from));
        for Key { map, bytes: key } in suspects {
            let (old, new) = (old.get(map, key)?, self.get(map, key)?);
            counts[usize::from(map)] += i64::from(new.is_some()) - i64::from(old.is_some());
            differences.extend((old != new).then_some(Difference { map, key, old, new }));
        }
        let are_all = (0..MAPS).all(|map| counts[map] == self.counts[map].into());
        if are_all { Ok(differences) } else { Err(Error::Damaged) }
    }

    /// Visits the head's entries, and those of each run and leaf that it may open, under branches that it may open.
    fn walk<'s>(
        &'s self,
        may_open: &mut dyn FnMut(u32) -> bool,
        visit: &mut dyn FnMut(Entry<'s>) -> Result<()>,
    ) -> Result<()> {
        let mut visit_all = |block: Block<'s>| block.all().try_for_each(|entry| visit(entry?));
        visit_all(self.head.block)?;
        let tree = self.tree();
        let mut unread =
            Vec::<(Link, u8)>::from_iter(tree.root()?.map(|Root { height, link }| (link, height)));
        while let Some((link, height)) = unread.pop() {
            for run in link.runs.iter().filter(|&run| may_open(run)) {
                visit_all(Run::open(tree.page(run)?)?.block()?)?;
            }
            match (may_open(link.page).then(|| tree.node(&link)).transpose()?, height) {
                (None, _) => {}
                (Some(leaf), 0) => visit_all(leaf)?,
                (Some(branch), _) => (0..branch.len()).try_for_each(|child| {
                    link_of(&branch, child).map(|link| unread.push((link, height - 1)))
                })?,
            }
        }
        Ok(())
    }
}
