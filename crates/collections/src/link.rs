//! What a node's parent knows of it. That is enough to add changes to its buffer without reading it.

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
    pub capacity_bytes: u32,
    pub buffered_bytes: u32,
    /// The pages of its buffer, newest first.
    pub runs: SmallVec<[u32; 40]>,
}

impl Link {
    #[inline]
    pub fn decode(mut bytes: &[u8]) -> Result<Link> {
        let rest = &mut bytes;
        let mut link = Link {
            count: varint::take(rest)?,
            merged_count: varint::take(rest)?,
            entry_bytes: varint::take(rest)?,
            page: varint::take(rest)?,
            capacity_bytes: varint::take(rest)?,
            buffered_bytes: varint::take(rest)?,
            runs: SmallVec::new(),
        };
        while !rest.is_empty() {
            link.runs.push(varint::take(rest)?);
        }
        Ok(link)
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
            self.capacity_bytes,
            self.buffered_bytes,
        ];
        fields.iter().chain(&self.runs).for_each(|&field| varint::put(out, field));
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
        let mut out = vec![self.height];
        self.link.encode(&mut out);
        out
    }
}
