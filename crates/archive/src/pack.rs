//! A **pack** holds changes of many partitions: blocks of values, and then an index of keys that can be read without them.
//!
//! ```text
//! pack:   block... | index | places, in a commit's first pack
//! index:  each block's extent | group...
//! ```
//!
//! Values lie in the blocks in the order of their entries, and none spans two.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tenure_collections::extent_of;

use crate::Second;
use crate::format::{Extent, append, checksum};

const FULL_BLOCK_BYTES: usize = 128 << 10;
const FULL_PACK_BYTES: usize = 8 << 20;
const ZSTD_LEVEL: i32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Subject<'a> {
    /// As it is stored.
    Key(&'a [u8]),
    Page {
        collection: u64,
        number: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Change<'a> {
    pub subject: Subject<'a>,
    /// `None` deletes.
    pub value: Option<Value<'a>>,
}

/// A page has zeros for its kind and deadline.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Value<'a> {
    pub kind: u8,
    pub deadline_ms: u64,
    pub bytes: &'a [u8],
}

impl Value<'_> {
    pub(crate) fn digest(&self) -> u64 {
        checksum(
            &[u64::from(self.kind), self.deadline_ms, checksum(self.bytes)].map(u64::to_le_bytes).concat(),
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// One whole batch of the log. Without a time of its own, it has the least that is possible.
    Batch {
        stretch: u32,
        second: Second,
        is_timed: bool,
    },
    Portion {
        base: u64,
    },
}

/// Followed by its entries.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Group {
    pub partition: u16,
    pub origin: Origin,
    entries: u32,
    /// In its pack.
    #[serde(skip)]
    pub number: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Held {
    pub kind: u8,
    pub deadline_ms: u64,
    length: u32,
    /// Of a head that has pages.
    pub collection: Option<u64>,
}

/// Where a value is in its pack.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Spot {
    pub block: Extent,
    offset: u32,
    pub held: Held,
}

impl Spot {
    pub fn in_block(&self) -> Range<usize> {
        self.offset as usize..self.offset as usize + self.held.length as usize
    }
}

/// A pack that is being filled.
pub(crate) struct Draft {
    pub id: u64,
    pub seconds: Option<(Second, Second)>,
    pub bytes: usize,
    groups: Vec<u8>,
    blocks: Vec<Vec<u8>>,
}

impl Draft {
    pub fn new() -> Draft {
        Draft { id: rand::random(), seconds: None, bytes: 0, groups: Vec::new(), blocks: vec![Vec::new()] }
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= FULL_PACK_BYTES
    }

    pub fn add(&mut self, partition: u16, origin: Origin, changes: &[Change<'_>]) {
        if let Origin::Batch { second, .. } = origin {
            let (least, greatest) = self.seconds.unwrap_or((second, second));
            self.seconds = Some((least.min(second), greatest.max(second)));
        }
        let before = self.groups.len();
        append(&mut self.groups, &Group { partition, origin, entries: changes.len() as u32, number: 0 });
        for Change { subject, value } in changes {
            let held = value.map(|Value { kind, deadline_ms, bytes }| {
                if self.blocks.last().is_some_and(|last| last.len() + bytes.len() > FULL_BLOCK_BYTES)
                    && !bytes.is_empty()
                {
                    self.blocks.push(Vec::with_capacity(FULL_BLOCK_BYTES.max(bytes.len())));
                }
                self.blocks.last_mut().expect("it has one").extend_from_slice(bytes);
                self.bytes += bytes.len();
                let collection = extent_of(bytes).filter(|_| kind != 0).map(|extent| extent.collection);
                Held { kind, deadline_ms, length: bytes.len() as u32, collection }
            });
            append(&mut self.groups, &(subject, held));
        }
        self.bytes += self.groups.len() - before;
    }

    /// The pack, and where its index is.
    pub fn encode(&self) -> (Vec<u8>, Extent) {
        let (mut pack, mut index) = (Vec::with_capacity(self.bytes + self.bytes / 64), Vec::new());
        append(&mut index, &Vec::from_iter(self.blocks.iter().map(|block| compress(&mut pack, block))));
        index.extend_from_slice(&self.groups);
        let index = compress(&mut pack, &index);
        (pack, index)
    }
}

pub(crate) fn compress(pack: &mut Vec<u8>, plain: &[u8]) -> Extent {
    let (offset, frame) =
        (pack.len() as u64, zstd::bulk::compress(plain, ZSTD_LEVEL).expect("it is in memory"));
    pack.extend_from_slice(&frame);
    Extent {
        offset,
        length: frame.len() as u64,
        plain_length: plain.len() as u64,
        checksum: checksum(&frame),
    }
}

impl Extent {
    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + self.length
    }

    /// `bytes` are the pack's from `start` on.
    pub fn expand(&self, bytes: &[u8], start: u64) -> Result<Vec<u8>> {
        let frame =
            bytes.get((self.offset - start) as usize..).and_then(|rest| rest.get(..self.length as usize));
        let frame = frame.context("it is cut short")?;
        ensure!(checksum(frame) == self.checksum, "it is damaged at byte {}", self.offset);
        Ok(zstd::bulk::decompress(frame, self.plain_length as usize)?)
    }
}

/// Visits the entries in order.
pub(crate) fn walk(
    index: &[u8],
    mut visit: impl FnMut(Group, Subject<'_>, Option<Spot>) -> Result<()>,
) -> Result<()> {
    fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T> {
        let (fields, rest) = postcard::take_from_bytes(bytes).context("an index is malformed")?;
        *bytes = rest;
        Ok(fields)
    }
    let rest = &mut { index };
    let (blocks, mut number, mut end) = (take::<Vec<Extent>>(rest)?, 0, 0);
    let block = |number: usize| blocks.get(number).copied().context("an index lacks a block");
    let mut groups = 0;
    while !rest.is_empty() {
        let group = Group { number: groups, ..take(rest)? };
        groups += 1;
        for _ in 0..group.entries {
            let (subject, held): (Subject<'_>, Option<Held>) = take(rest)?;
            let spot = held.map(|held| {
                if u64::from(end + held.length) > block(number)?.plain_length {
                    (number, end) = (number + 1, 0);
                }
                end += held.length;
                anyhow::Ok(Spot { block: block(number)?, offset: end - held.length, held })
            });
            visit(group, subject, spot.transpose()?)?;
        }
    }
    Ok(())
}
