//! Lists.
//!
//! [`MEMBERS`] has each element under its *place*: a number of 128 bits, big-endian and without trailing zeros. A push
//! takes the next multiple of 2^64 outwards, and the collection's own bytes hold the two that are next. An insertion
//! halves a gap. Where none is left, the nearest elements are first spread out.

pub(crate) mod change;
pub(crate) mod ends;
pub(crate) mod read;

use std::ops::Range;

use tenure_collections::{Direction, Error, KeyBuffer};
use tenure_resp::Reply;

use crate::collection::{Finished, MEMBERS, Open, exactly};
use crate::failure::Outcome;
use crate::{LIST, Scope};

pub(crate) const LEFT: bool = false;
pub(crate) const RIGHT: bool = true;
const ENDS: [&str; 2] = ["left", "right"];
/// Elements are spread at least this far apart, which is room for 32 more insertions at any point.
const LEAST_GAP: u128 = 1 << 32;
/// The upper halves of the places of the first pushes on each side.
const FIRST_BOUNDS: [u64; 2] = [(1 << 63) - 1, 1 << 63];

/// The direction that leads away from an end.
fn direction(from_right: bool) -> Direction {
    if from_right { Direction::Down } else { Direction::Up }
}

fn key_of(place: u128) -> KeyBuffer {
    KeyBuffer::from_slice(&place.to_be_bytes()[..16 - place.trailing_zeros() as usize / 8])
}

fn place_of(key: &[u8]) -> Result<u128, Error> {
    let mut bytes = [0; 16];
    bytes.get_mut(..key.len()).ok_or(Error::Damaged)?.copy_from_slice(key);
    Ok(u128::from_be_bytes(bytes))
}

pub(crate) struct List<'a>(pub Open<'a>);

impl<'a> List<'a> {
    fn open(keys: &'a Scope<'_>, key: usize) -> Outcome<List<'a>> {
        Open::existing(keys, key, LIST).map(List)
    }

    fn count(&self) -> u64 {
        self.0.count()
    }

    /// The upper halves of the places of the next pushes on each side. Every element lies between them.
    fn bounds(&self) -> Result<[u64; 2], Error> {
        if self.0.meta().is_empty() {
            return Ok(FIRST_BOUNDS);
        }
        let both = u128::from_be_bytes(exactly(self.0.meta())?);
        Ok([(both >> 64) as u64, both as u64])
    }

    pub fn push(&mut self, from: Direction, element: &[u8]) -> Outcome {
        let [left, right] = self.bounds()?;
        let (place, left, right) = match from {
            Direction::Up => (left, left.checked_sub(1), Some(right)),
            Direction::Down => (right, Some(left), right.checked_add(1)),
        };
        let (left, right) = left.zip(right).ok_or(Error::Damaged)?;
        self.0.set_meta(&(u128::from(left) << 64 | u128::from(right)).to_be_bytes());
        Ok(self.0.put_new(MEMBERS, &key_of(u128::from(place) << 64), element)?)
    }

    /// The element gets this index.
    fn insert(&mut self, index: u64, element: &[u8]) -> Outcome {
        let mut moved = index..index;
        let (low, gap) = loop {
            let (low, high) = (self.place_before(moved.start)?, self.place_at(moved.end)?);
            let (width, room) = (moved.end - moved.start, high.checked_sub(low).ok_or(Error::Damaged)?);
            let gap = room / u128::from(width + 2);
            if gap >= if width == 0 { 1 } else { LEAST_GAP } {
                break (low, gap);
            } else if width == self.count() {
                return Err(Error::Damaged.into());
            }
            moved = moved.start.saturating_sub(width.max(1))..self.count().min(moved.end + width.max(1));
        };
        let elements =
            self.elements(moved.clone(), Direction::Up)?.map(|element| element.map(<[u8]>::to_vec));
        let mut elements = elements.collect::<Outcome<Vec<_>>>()?;
        elements.insert((index - moved.start) as usize, element.to_vec());
        self.0.remove_ranks(MEMBERS, moved)?;
        for (element, step) in elements.iter().zip(1..) {
            self.0.put_new(MEMBERS, &key_of(low + gap * step), element)?;
        }
        Ok(())
    }

    fn place_before(&self, index: u64) -> Outcome<u128> {
        index.checked_sub(1).map_or(Ok(u128::from(self.bounds()?[0]) << 64), |index| self.place_at(index))
    }

    /// Or the bound, beyond the last element.
    fn place_at(&self, index: u64) -> Outcome<u128> {
        let key = self.0.ranks(MEMBERS, index..index + 1, Direction::Up)?.keys().next().transpose()?;
        Ok(key.map_or(Ok(u128::from(self.bounds()?[1]) << 64), place_of)?)
    }

    /// A negative index counts from the end.
    fn resolve(&self, index: i64) -> Option<u64> {
        let index = if index < 0 { self.count().checked_add_signed(index)? } else { index as u64 };
        (index < self.count()).then_some(index)
    }

    fn elements(
        &self,
        indices: Range<u64>,
        direction: Direction,
    ) -> Outcome<impl Iterator<Item = Outcome<&[u8]>>> {
        Ok(self.0.ranks(MEMBERS, indices, direction)?.map(|pair| Ok(pair?.1)))
    }

    fn reply_elements(&self, indices: Range<u64>, direction: Direction, reply: &mut Reply<'_>) -> Outcome {
        self.elements(indices, direction)?.try_for_each(|element| element.map(|element| reply.bulk(element)))
    }

    pub fn finish(self) -> Outcome<Finished> {
        self.0.finish()
    }

    /// Of a list that comes from outside.
    pub fn is_sound(&self) -> Outcome<bool> {
        let [left, right] = self.bounds()?.map(|bound| u128::from(bound) << 64);
        for key in self.0.iter(MEMBERS)?.keys() {
            let (key, place) = (key?, place_of(key?)?);
            if key != &key_of(place)[..] || place <= left || place >= right {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
