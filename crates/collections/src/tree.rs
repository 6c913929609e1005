//! Reading the pages of one collection.

use crate::block::{Block, Entry, Key};
use crate::link::{Link, Root};
use crate::pages::Misses;
use crate::run::{PRINTED_MAP, Run};
use crate::{Direction, Error, PageId, Pages, Result};

/// On each level: the node, its newest run, and about one more.
const PAGES_OF_A_LOOKUP: usize = 3;
/// T19: a command is charged for what is read ahead, even if it stops sooner.
const READ_AHEAD_BYTES: usize = 8 << 20;

#[derive(Clone, Copy)]
pub struct Tree<'a> {
    pub pages: &'a dyn Pages,
    pub collection: u64,
    pub root: &'a [u8],
    /// Whether it waits for a missing page, where that is possible. If not, its user asks for more first.
    pub is_patient: bool,
}

/// The keys of a node: from `start`, up to but without `end`. `None` is no bound.
#[derive(Clone, Copy, Default)]
pub struct Span<'a> {
    pub start: Option<Key<'a>>,
    pub end: Option<Key<'a>>,
}

impl<'a> Span<'a> {
    #[inline]
    pub fn narrow(&mut self, branch: &Block<'a>, child: usize) -> Result<()> {
        if child > 0 {
            self.start = Some(branch.entry(child)?.key);
        }
        if child + 1 < branch.len() {
            self.end = Some(branch.entry(child + 1)?.key);
        }
        Ok(())
    }
}

/// The child that holds `key`, or going down, the keys just before it.
#[inline]
pub fn child_for(branch: &Block<'_>, key: Key<'_>, direction: Direction) -> Result<usize> {
    let next = branch.rank_within(1..branch.len(), key)?;
    let starts_next =
        direction == Direction::Up && next < branch.len() && branch.entry(next)?.key.cmp(&key).is_eq();
    Ok(next - usize::from(!starts_next))
}

#[inline]
pub fn link_of(branch: &Block<'_>, child: usize) -> Result<Link> {
    Link::decode(branch.entry(child)?.value)
}

impl<'a> Tree<'a> {
    #[inline]
    pub fn root(&self) -> Result<Option<Root>> {
        Root::decode(self.root)
    }

    pub fn impatient(self) -> Tree<'a> {
        Tree { is_patient: false, ..self }
    }

    #[inline]
    pub fn page(&self, number: u32) -> Result<&'a [u8]> {
        self.page_among(number, None)
    }

    /// If it is missing, all the link's pages are asked for too.
    #[inline]
    fn page_among(&self, number: u32, link: Option<&Link>) -> Result<&'a [u8]> {
        match self.ask(number) {
            Err(Error::Missing) => self.missing_page(number, link),
            page => page,
        }
    }

    #[inline]
    fn ask(&self, number: u32) -> Result<&'a [u8]> {
        self.pages.page(PageId { collection: self.collection, number })
    }

    #[cold]
    fn missing_page(&self, number: u32, link: Option<&Link>) -> Result<&'a [u8]> {
        loop {
            link.iter().flat_map(|link| link.pages()).for_each(|other| _ = self.ask(other));
            if self.is_patient {
                self.pages.wait()?
            } else {
                return Err(Error::Missing);
            }
            match self.ask(number) {
                Err(Error::Missing) => {}
                page => return page,
            }
        }
    }

    #[inline]
    pub fn value_of(&self, entry: Entry<'a>) -> Result<&'a [u8]> {
        let Some(number) = entry.page()? else { return Ok(entry.value) };
        self.page(number).and_then(|value| self.pages.work(value.len()).map(|()| value))
    }

    /// Shows the node's runs, newest first, and returns the node, which is not empty. All are asked for at once.
    #[inline]
    pub fn open(&self, link: &Link, mut show: impl FnMut(Block<'a>) -> Result<()>) -> Result<Block<'a>> {
        self.pages.search(1 + link.runs.len())?;
        for run in link.runs.iter() {
            show(self.run(link, run)?.block()?)?;
        }
        self.node(link)
    }

    #[inline]
    fn run(&self, link: &Link, number: u32) -> Result<Run<'a>> {
        Run::open(self.page_among(number, Some(link))?)
    }

    /// Without its buffer.
    #[inline]
    pub fn node(&self, link: &Link) -> Result<Block<'a>> {
        let node = Block::open(self.page_among(link.page, Some(link))?)?;
        if node.len() == 0 { Err(Error::Damaged) } else { Ok(node) }
    }

    /// The newest entry for the key (T1).
    pub fn find(&self, key: Key<'_>) -> Result<Option<Entry<'a>>> {
        let Some(Root { mut height, mut link }) = self.root()? else { return Ok(None) };
        loop {
            if let Some(found) = self.find_buffered(&link, key)? {
                return Ok(Some(found));
            }
            let node = self.node(&link)?;
            if height == 0 {
                return Ok(node.find(key)?.1);
            }
            (height, link) = (height - 1, link_of(&node, child_for(&node, key, Direction::Up)?)?);
        }
    }

    #[inline]
    fn find_buffered(&self, link: &Link, key: Key<'_>) -> Result<Option<Entry<'a>>> {
        let Some(newest) = link.runs.iter().next().filter(|_| key.map == PRINTED_MAP) else {
            self.pages.search(1 + link.runs.len())?;
            let find = |run| Ok(self.run(link, run)?.block()?.find(key)?.1);
            return link.runs.iter().find_map(|run| find(run).transpose()).transpose();
        };
        self.pages.search(PAGES_OF_A_LOOKUP)?;
        let newest = self.run(link, newest)?;
        newest.find(key.bytes, |age, index| {
            let run = if age == 0 {
                newest
            } else {
                self.run(link, link.runs.iter().nth(age).ok_or(Error::Damaged)?)?
            };
            let entry = run.entry(index)?;
            Ok((entry.key == key).then_some(entry))
        })
    }

    /// Shows the runs on the way to the leaf that [`child_for`] leads to, newest first, and then that leaf.
    pub fn path(
        &self,
        key: Key<'_>,
        direction: Direction,
        mut show: impl FnMut(Block<'a>) -> Result<()>,
    ) -> Result<Span<'a>> {
        let mut span = Span::default();
        let Some(Root { height, mut link }) = self.root()? else { return Ok(span) };
        for _ in 0..height {
            let branch = self.open(&link, &mut show)?;
            let child = child_for(&branch, key, direction)?;
            span.narrow(&branch, child)?;
            link = link_of(&branch, child)?;
        }
        let leaf = self.open(&link, &mut show)?;
        show(leaf)?;
        Ok(span)
    }

    /// Asks for the nodes that hold the first `count` keys, in `direction`, of those from `start` to `end`.
    pub fn read_ahead(&self, start: Key<'_>, end: Key<'_>, direction: Direction, count: u64) -> Result<()> {
        let Some(root) = self.root()? else { return Ok(()) };
        ReadAhead { tree: self, start, end, direction, left: count, bytes: 0, is_first: true }
            .visit(&root.link, root.height)
    }
}

struct ReadAhead<'a> {
    tree: &'a Tree<'a>,
    start: Key<'a>,
    end: Key<'a>,
    direction: Direction,
    left: u64,
    bytes: usize,
    /// The first node's keys may all lie before the start, so they do not count.
    is_first: bool,
}

impl ReadAhead<'_> {
    fn visit(&mut self, link: &Link, height: u8) -> Result<()> {
        let node = Misses::default().note(self.tree.open(link, |_| Ok(())))?;
        let Some(branch) = node.filter(|_| height > 0) else {
            let (count, bytes) =
                if std::mem::take(&mut self.is_first) { (1, 0) } else { (link.count.max(1), link.bytes()) };
            self.bytes = self.bytes.saturating_add(bytes);
            self.left = self.left.saturating_sub(count.into());
            return Ok(());
        };
        let first = child_for(&branch, self.start, Direction::Up)?;
        let mut children = first..child_for(&branch, self.end, Direction::Down)?.max(first) + 1;
        while let Some(child) =
            self.direction.next(&mut children).filter(|_| self.left > 0 && self.bytes < READ_AHEAD_BYTES)
        {
            self.visit(&link_of(&branch, child)?, height - 1)?;
        }
        Ok(())
    }
}
