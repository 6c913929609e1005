//! What a node's parent knows of it. That is enough to add changes to its buffer without reading it.

use std::iter;

use smallvec::SmallVec;

use crate::{Error, Result, varint};

/// Even with two children to a branch, no tree is higher.
const MOST_HEIGHT: u8 = 33;

#[derive(Clone, Debug)]
pub struct Link {
    /// Of the keys that are present under it, once its own buffer is applied (T3).
    pub count: u32,
    /// The count when the node was written.
    pub merged_count: u32,
    /// The mean size of those entries.
    pub entry_bytes: u32,
    pub page: u32,
    /// Even.
    pub capacity_bytes: u32,
    /// It is a leaf whose own entries name no page (T14). That says nothing of its runs, since a release that does not know
    /// this bit keeps it as it adds to them.
    pub is_plain: bool,
    pub buffered_bytes: u32,
    pub runs: Runs,
}

/// The pages of a buffer, newest first. They stay as they are stored, since a lookup needs only one or two.
#[derive(Clone, Debug, Default)]
pub struct Runs(SmallVec<[u8; 96]>);

impl Runs {
    /// A number that is damaged names no page.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = u32> {
        let mut rest = &self.0[..];
        iter::from_fn(move || {
            (!rest.is_empty())
                .then(|| varint::take(&mut rest).inspect_err(|_| rest = &[]).unwrap_or(u32::MAX))
        })
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.0.iter().filter(|&&byte| byte < 0x80).count()
    }

    pub fn add(&mut self, newest: u32) {
        let length = varint::length(newest);
        let byte = |index| (newest >> (7 * index)) as u8 & 0x7f | u8::from(index + 1 < length) << 7;
        self.0.insert_many(0, (0..length).map(byte));
    }
}

impl Link {
    #[inline]
    pub fn decode(mut bytes: &[u8]) -> Result<Link> {
        let rest = &mut bytes;
        let (count, merged_count) = (varint::take(rest)?, varint::take(rest)?);
        let (entry_bytes, page, capacity) = (varint::take(rest)?, varint::take(rest)?, varint::take(rest)?);
        Ok(Link {
            count,
            merged_count,
            entry_bytes,
            page,
            capacity_bytes: capacity & !1,
            is_plain: capacity & 1 != 0,
            buffered_bytes: varint::take(rest)?,
            runs: Runs(SmallVec::from_slice(rest)),
        })
    }

    /// About how much its entries took when the node was written.
    pub fn bytes(&self) -> usize {
        self.merged_count as usize * self.entry_bytes as usize
    }

    /// Its runs and its node.
    #[inline]
    pub fn pages(&self) -> impl Iterator<Item = u32> {
        self.runs.iter().chain([self.page])
    }

    #[inline]
    pub fn count_in(mut bytes: &[u8]) -> Result<i64> {
        varint::take(&mut bytes).map(i64::from)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        let fields = [
            self.count,
            self.merged_count,
            self.entry_bytes,
            self.page,
            self.capacity_bytes & !1 | u32::from(self.is_plain),
            self.buffered_bytes,
        ];
        fields.into_iter().for_each(|field| varint::put(out, field));
        out.extend_from_slice(&self.runs.0);
    }
}

#[derive(Clone)]
pub struct Root {
    /// A leaf's is zero.
    pub height: u8,
    pub link: Link,
}

impl Root {
    /// A collection whose only pages are long values has none.
    #[inline]
    pub fn decode(bytes: &[u8]) -> Result<Option<Root>> {
        match *bytes {
            [] => Ok(None),
            [height @ ..MOST_HEIGHT, ref link @ ..] => Ok(Some(Root { height, link: Link::decode(link)? })),
            _ => Err(Error::Damaged),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(size_of::<Root>());
        out.push(self.height);
        self.link.encode(&mut out);
        out
    }
}
