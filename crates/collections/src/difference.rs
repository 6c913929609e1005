//! What differs between two states of one collection, in about the time that it took to write the change.

use std::collections::BTreeSet;

use crate::block::{Block, Key};
use crate::link::{Link, Root};
use crate::run::Run;
use crate::tree::{Tree, link_of};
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
    /// In order of map and key. Both have pages under one id, and `is_written` knows the number of each page that was
    /// written or deleted between the two.
    ///
    /// T1: a key can differ only if a head or such a page has an entry for it. Changes move down from the root, so there is
    /// none under a branch that was not written.
    pub fn differences_from<'s>(
        &'s self,
        old: &'s Collection<'_>,
        is_written: &dyn Fn(u32) -> bool,
    ) -> Result<Vec<Difference<'s>>> {
        let mut suspects = Suspects { is_written, keys: BTreeSet::new() };
        for (block, tree) in [(old.head.block, old.tree()), (self.head.block, self.tree())] {
            suspects.add(block)?;
            tree.root()?.map(|Root { height, link }| suspects.visit(tree, &link, height)).transpose()?;
        }
        let (mut differences, mut counts) = (Vec::new(), old.counts.map(i64::from));
        for Key { map, bytes: key } in suspects.keys {
            let (old, new) = (old.get(map, key)?, self.get(map, key)?);
            counts[usize::from(map)] += i64::from(new.is_some()) - i64::from(old.is_some());
            differences.extend((old != new).then_some(Difference { map, key, old, new }));
        }
        let are_all = (0..MAPS).all(|map| counts[map] == self.counts[map].into());
        if are_all { Ok(differences) } else { Err(Error::Damaged) }
    }
}

struct Suspects<'a, 'f> {
    is_written: &'f dyn Fn(u32) -> bool,
    keys: BTreeSet<Key<'a>>,
}

impl<'a> Suspects<'a, '_> {
    fn add(&mut self, block: Block<'a>) -> Result<()> {
        block.all().try_for_each(|entry| entry.map(|entry| _ = self.keys.insert(entry.key)))
    }

    fn visit(&mut self, tree: Tree<'a>, link: &Link, height: u8) -> Result<()> {
        let is_written = self.is_written;
        for run in link.runs.iter().filter(|&run| is_written(run)) {
            self.add(Run::open(tree.page(run)?)?.block()?)?;
        }
        if !is_written(link.page) {
            return Ok(());
        }
        let node = tree.node(link)?;
        match height {
            0 => self.add(node),
            _ => (0..node.len()).try_for_each(|child| self.visit(tree, &link_of(&node, child)?, height - 1)),
        }
    }
}
