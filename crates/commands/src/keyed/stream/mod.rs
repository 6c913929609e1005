//! Streams.
//!
//! [`MEMBERS`] has each entry under its id. An entry is its fields and values in turn, each after its length as a
//! `u32`. The collection's own bytes are the [`History`], and its other maps hold the [consumer groups](groups).
//! All numbers are big-endian.

pub(crate) mod claim;
mod contents;
mod exported;
pub(crate) mod groups;
mod id;
pub(crate) mod info;
pub(crate) mod manage;
pub(crate) mod read;
pub(crate) mod write;

use std::ops::RangeInclusive;

use bytes::{Buf, BufMut};
use tenure_collections::{Cursor, Direction, Error, KeyBuffer, Map};
use tenure_resp::Reply;

pub use self::contents::StreamContents;
pub use self::id::Id;
use crate::collection::{Finished, MEMBERS, Open, exactly};
use crate::failure::Outcome;
use crate::{STREAM, Scope};

const EVERYTHING: RangeInclusive<Id> = Id::ZERO..=Id::MAX;

#[derive(Clone, Copy, Default)]
pub struct History {
    pub last_id: Id,
    /// By `XDEL`. Trimming does not count.
    pub max_deleted_id: Id,
    pub entries_added: u64,
}

impl History {
    fn decode(stored: &[u8]) -> Result<History, Error> {
        let mut stored = &if stored.is_empty() { [0; 40] } else { exactly(stored)? }[..];
        let (last_id, max_deleted_id) = (Id(stored.get_u128()), Id(stored.get_u128()));
        Ok(History { last_id, max_deleted_id, entries_added: stored.get_u64() })
    }
}

/// An id, and the stored fields.
type Entry<'a> = (Id, &'a [u8]);

pub(crate) struct Stream<'a> {
    pub open: Open<'a>,
    pub history: History,
    has_new_consumer: bool,
}

impl<'a> Stream<'a> {
    fn open(keys: &'a Scope<'_>, key: usize) -> Outcome<Stream<'a>> {
        Stream::of(Open::existing(keys, key, STREAM)?)
    }

    pub fn of(open: Open<'a>) -> Outcome<Stream<'a>> {
        Ok(Stream { history: History::decode(open.meta())?, open, has_new_consumer: false })
    }

    fn exists(&self) -> bool {
        self.open.exists
    }

    fn count(&self) -> u64 {
        self.open.count()
    }

    /// The keys of a map that are `prefix` and then one of these ids.
    fn walk(
        &self,
        map: Map,
        prefix: &[u8],
        ids: RangeInclusive<Id>,
        direction: Direction,
    ) -> Outcome<Cursor<'_>> {
        let (start, end) =
            (joined(&[prefix, &ids.start().bytes()]), joined(&[prefix, &ids.end().bytes(), &[0]]));
        Ok(self.open.range(map, &start, Some(&end), direction)?)
    }

    fn entries(&self, ids: RangeInclusive<Id>, direction: Direction, limit: u64) -> Outcome<Vec<Entry<'_>>> {
        let pairs = self.walk(MEMBERS, &[], ids, direction)?.limit(limit);
        pairs.map(|pair| Ok((Id::ending(pair?.0)?, pair?.1))).collect()
    }

    fn end(&self, direction: Direction) -> Outcome<Option<Id>> {
        self.end_in(MEMBERS, &[], direction)
    }

    fn end_in(&self, map: Map, prefix: &[u8], direction: Direction) -> Outcome<Option<Id>> {
        let key = self.walk(map, prefix, EVERYTHING, direction)?.limit(1).keys().next().transpose()?;
        Ok(key.map(Id::ending).transpose()?)
    }

    fn fields(&self, id: Id) -> Outcome<Option<&[u8]>> {
        Ok(self.open.get(MEMBERS, &id.bytes())?)
    }

    /// The id is above every entry's.
    pub fn append<'w>(&mut self, id: Id, words: impl Iterator<Item = &'w [u8]>) -> Outcome {
        let mut fields = Vec::new();
        for word in words {
            fields.put_u32(word.len() as u32);
            fields.put_slice(word);
        }
        Ok(self.open.put_new(MEMBERS, &id.bytes(), &fields)?)
    }

    /// It makes the key, if that was absent.
    fn finish(self) -> Outcome<Finished> {
        self.into_open().finish()
    }

    pub fn into_open(mut self) -> Open<'a> {
        let History { last_id, max_deleted_id, entries_added } = self.history;
        self.open.set_meta(&joined(&[
            &last_id.bytes(),
            &max_deleted_id.bytes(),
            &entries_added.to_be_bytes(),
        ]));
        self.open
    }

    /// Of a stream that comes from outside.
    pub fn is_sound(&self) -> Outcome<bool> {
        let counts_agree = self.open.len(groups::PENDING) == self.open.len(groups::OWNED);
        Ok(counts_agree && self.end(Direction::Down)? <= Some(self.history.last_id))
    }
}

fn joined(parts: &[&[u8]]) -> KeyBuffer {
    let mut key = KeyBuffer::new();
    parts.iter().for_each(|part| key.extend_from_slice(part));
    key
}

fn take_word<'a>(stored: &mut &'a [u8]) -> Result<&'a [u8], Error> {
    let length = stored.try_get_u32().map_err(|_| Error::Damaged)?;
    stored.split_off(..length as usize).ok_or(Error::Damaged)
}

/// Without fields if it has been deleted.
fn reply_entry(id: Id, fields: Option<&[u8]>, keys: &Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.array(2);
    id.reply(reply);
    let Some(mut rest) = fields else {
        reply.null_array();
        return Ok(());
    };
    let mut words = smallvec::SmallVec::<[&[u8]; 16]>::new();
    while !rest.is_empty() {
        let word = take_word(&mut rest)?;
        keys.hold(word.len())?;
        words.push(word);
    }
    reply.array(words.len());
    words.iter().for_each(|word| reply.bulk(word));
    Ok(())
}

fn reply_entries(entries: &[Entry<'_>], keys: &Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.array(entries.len());
    entries.iter().try_for_each(|&(id, fields)| reply_entry(id, Some(fields), keys, reply))
}
