//! A hash as a collection: one that is large, or whose fields have deadlines.
//!
//! ```text
//! MEMBERS    scattered name          arrival << 1 | has a deadline: u32 | [deadline: u64] | value
//! DEADLINES  deadline: u64 | name
//! own bytes  next arrival: u32 | horizon: u64 | next deadline, or 0: u64 | last deadline, or 0: u64
//! ```
//!
//! Numbers are big-endian. Arrivals keep the fields' order.
//!
//! S11: a field is gone exactly when its deadline is not after the *horizon*, which is stored and never falls. A
//! command that finds the next deadline passed raises the horizon first, and so is a write. That takes constant time,
//! however many fields it ends. Their entries are removed a few at a time, by that change and later ones.

use bytes::{Buf, BufMut};
use tenure_collections::{Collection, Direction, Error, KeyBuffer, Map, Pair, member_of, scattered};

use super::Field;
use crate::collection::{MEMBERS, Open, exactly};
use crate::failure::Outcome;
use crate::kinds::{FADING_HASH, MAPPED_HASH};
use crate::{Keyspace, may_have_field_deadlines};

const DEADLINES: Map = 1;
const REMOVED_AT_ONCE: u64 = 256;

#[derive(Clone, Copy, Default)]
pub(crate) struct Summary {
    next_arrival: u32,
    pub horizon_ms: u64,
    /// The first after the horizon.
    next_ms: Option<u64>,
    /// Only if every field has one.
    last_ms: Option<u64>,
}

impl Summary {
    pub fn decode(stored: &[u8]) -> Result<Summary, Error> {
        let mut stored = &if stored.is_empty() { [0; 28] } else { exactly(stored)? }[..];
        let (next_arrival, horizon_ms) = (stored.get_u32(), stored.get_u64());
        let [next_ms, last_ms] = [(); 2].map(|()| Some(stored.get_u64()).filter(|&ms| ms != 0));
        Ok(Summary { next_arrival, horizon_ms, next_ms, last_ms })
    }

    fn encode(self) -> KeyBuffer {
        let times = [self.horizon_ms, self.next_ms.unwrap_or(0), self.last_ms.unwrap_or(0)];
        self.next_arrival
            .to_be_bytes()
            .into_iter()
            .chain(times.into_iter().flat_map(u64::to_be_bytes))
            .collect()
    }

    /// The kind and deadline of its record, if its key has this deadline. Without one, the record takes that of the
    /// last field, so that the key goes even if nobody reads it.
    pub fn record(self, own_deadline_ms: Option<u64>) -> (u8, Option<u64>) {
        match (own_deadline_ms, self.last_ms) {
            (None, Some(_)) => (FADING_HASH, self.last_ms),
            _ => (MAPPED_HASH, own_deadline_ms),
        }
    }
}

/// Whether the key is a hash with fields that the next command on it will find expired.
pub fn has_expired_fields(keys: &impl Keyspace, key: usize) -> bool {
    let next_ms = || {
        let entry = keys.get(key).filter(|entry| may_have_field_deadlines(entry.kind))?;
        Summary::decode(Collection::open(entry.value, keys.pages()).ok()?.meta()).ok()?.next_ms
    };
    next_ms().is_some_and(|next_ms| keys.has_passed(next_ms))
}

pub(crate) struct Mapped<'a> {
    /// Its deadline is the key's own.
    pub open: Open<'a>,
    pub summary: Summary,
    has_other_deadlines: bool,
}

/// An arrival and a field.
pub(crate) fn decode(mut stored: &[u8]) -> Result<(u32, Field<'_>), Error> {
    let word = stored.try_get_u32().map_err(|_| Error::Damaged)?;
    let deadline_ms =
        (word % 2 == 1).then(|| stored.try_get_u64()).transpose().map_err(|_| Error::Damaged)?;
    Ok((word >> 1, Field { value: stored, deadline_ms }))
}

fn by_deadline(deadline_ms: u64, name: &[u8]) -> KeyBuffer {
    let mut key = KeyBuffer::from_slice(&deadline_ms.to_be_bytes());
    key.extend_from_slice(name);
    key
}

impl<'a> Mapped<'a> {
    pub fn of(open: Open<'a>) -> Outcome<Mapped<'a>> {
        Ok(Mapped { summary: Summary::decode(open.meta())?, open, has_other_deadlines: false })
    }

    /// Ends the fields whose deadlines have passed.
    pub fn catch_up(&mut self, has_passed: impl Fn(u64) -> bool) {
        let Some(mut passed_ms) = self.summary.next_ms.filter(|&next_ms| has_passed(next_ms)) else { return };
        // The latest time that has certainly passed.
        for step in (0..48).rev().map(|bit| 1 << bit) {
            passed_ms =
                Some(passed_ms.saturating_add(step)).filter(|&later| has_passed(later)).unwrap_or(passed_ms);
        }
        (self.summary.horizon_ms, self.has_other_deadlines) = (passed_ms.max(self.summary.horizon_ms), true);
    }

    pub fn is_gone(&self, deadline_ms: u64) -> bool {
        deadline_ms <= self.summary.horizon_ms
    }

    fn beyond_horizon(&self) -> [u8; 8] {
        self.summary.horizon_ms.saturating_add(1).to_be_bytes()
    }

    /// How many entries are of fields that are gone.
    pub fn gone_count(&self) -> Outcome<u64> {
        if self.summary.horizon_ms == 0 || self.open.len(DEADLINES) == 0 {
            return Ok(0);
        }
        Ok(self.open.rank(DEADLINES, &self.beyond_horizon())?)
    }

    pub fn count(&self) -> Outcome<u64> {
        Ok(self.open.count().checked_sub(self.gone_count()?).ok_or(Error::Damaged)?)
    }

    pub fn prefetch<'n>(&self, names: impl Iterator<Item = &'n [u8]>) -> Outcome {
        Ok(self.open.prefetch(MEMBERS, names.map(scattered))?)
    }

    /// From its stored form, unless it is gone.
    pub fn living<'s>(&self, stored: &'s [u8]) -> Outcome<Option<(u32, Field<'s>)>> {
        Ok(Some(decode(stored)?).filter(|(_, field)| !field.deadline_ms.is_some_and(|ms| self.is_gone(ms))))
    }

    pub fn get(&self, name: &[u8]) -> Outcome<Option<Field<'_>>> {
        let Some(stored) = self.open.get(MEMBERS, &scattered(name))? else { return Ok(None) };
        Ok(self.living(stored)?.map(|(_, field)| field))
    }

    /// Each field that is not gone, after its arrival.
    pub fn all(&self) -> Outcome<Vec<(u32, Pair<'_>)>> {
        let mut all = Vec::new();
        for pair in self.open.iter(MEMBERS)? {
            let (key, stored) = pair?;
            all.extend(self.living(stored)?.map(|(arrival, field)| (arrival, (member_of(key), field.value))));
        }
        Ok(all)
    }

    pub fn entries(&self) -> &Open<'a> {
        &self.open
    }

    /// `None` removes the field. Returns whether it was there.
    pub fn change(&mut self, name: &[u8], new: Option<Field<'_>>) -> Outcome<bool> {
        let key = scattered(name);
        let old = self.open.get(MEMBERS, &key)?.map(decode).transpose()?;
        let old = old.map(|(arrival, field)| (arrival, field.deadline_ms));
        let (old_ms, new_ms) = (old.and_then(|(_, ms)| ms), new.and_then(|field| field.deadline_ms));
        let arrival = old.filter(|_| !old_ms.is_some_and(|ms| self.is_gone(ms))).map(|(arrival, _)| arrival);
        if old_ms != new_ms {
            old_ms.map(|ms| self.open.remove_present(DEADLINES, &by_deadline(ms, name))).transpose()?;
            new_ms.map(|ms| self.open.put_new(DEADLINES, &by_deadline(ms, name), &[])).transpose()?;
        }
        self.has_other_deadlines |= old_ms != new_ms || old.is_some() != new.is_some();
        let Some(new) = new else {
            self.open.remove(MEMBERS, &key)?;
            return Ok(arrival.is_some());
        };
        let mut stored = Vec::with_capacity(12 + new.value.len());
        stored.put_u32(arrival.unwrap_or(self.summary.next_arrival) << 1 | u32::from(new_ms.is_some()));
        new_ms.inspect(|&ms| stored.put_u64(ms));
        stored.put_slice(new.value);
        if old.is_some() {
            self.open.put(MEMBERS, &key, &stored)?;
        } else {
            self.open.put_new(MEMBERS, &key, &stored)?;
        }
        self.summary.next_arrival = self.summary.next_arrival.wrapping_add(arrival.is_none().into());
        Ok(arrival.is_some())
    }

    /// Adds a new field. It needs none of the earlier entries, which may have been taken away.
    pub fn import(&mut self, name: &[u8], field: Field<'_>) -> Outcome {
        let Summary { next_arrival, next_ms, last_ms, .. } = self.summary;
        self.change(name, Some(field))?;
        let last_ms = if next_arrival == 0 { field.deadline_ms } else { last_ms };
        self.summary.last_ms = last_ms.zip(field.deadline_ms).map(|(last_ms, ms)| last_ms.max(ms));
        self.summary.next_ms = next_ms.into_iter().chain(field.deadline_ms).min();
        self.open.set_meta(&self.summary.encode());
        Ok(())
    }

    /// With the kind and deadline of its record. `None` if it has no field left.
    pub fn into_open(mut self) -> Outcome<Option<Open<'a>>> {
        if self.has_other_deadlines {
            if self.count()? == 0 {
                return Ok(None);
            }
            let gone = self.open.range(DEADLINES, &[], Some(&self.beyond_horizon()), Direction::Up)?;
            let gone = gone.limit(REMOVED_AT_ONCE).keys().map(|key| key.map(KeyBuffer::from_slice));
            for key in gone.collect::<Result<Vec<_>, _>>()? {
                self.change(key.get(size_of::<u64>()..).ok_or(Error::Damaged)?, None)?;
            }
            let all_have_one = self.open.len(DEADLINES) == self.open.count();
            self.summary.next_ms = self.first_deadline(Direction::Up)?;
            self.summary.last_ms = if all_have_one { self.first_deadline(Direction::Down)? } else { None };
            self.open.set_meta(&self.summary.encode());
        }
        (self.open.kind, self.open.deadline_ms) = self.summary.record(self.open.deadline_ms);
        Ok(Some(self.open))
    }

    fn first_deadline(&self, direction: Direction) -> Outcome<Option<u64>> {
        if self.open.len(DEADLINES) == 0 {
            return Ok(None);
        }
        let key = self.open.range(DEADLINES, &self.beyond_horizon(), None, direction)?.limit(1).keys().next();
        Ok(key.transpose()?.map(|mut key| key.try_get_u64()).transpose().map_err(|_| Error::Damaged)?)
    }

    /// Of a hash that comes from outside.
    pub fn is_sound(&self) -> Outcome<bool> {
        let mut deadlines = 0;
        for pair in self.open.iter(MEMBERS)? {
            let (key, stored) = pair?;
            let filed = decode(stored)?.1.deadline_ms.map(|ms| by_deadline(ms, member_of(key)));
            deadlines += u64::from(filed.is_some());
            if key != &scattered(member_of(key))[..]
                || !filed.map_or(Ok(true), |key| self.open.contains(DEADLINES, &key))?
            {
                return Ok(false);
            }
        }
        Ok(deadlines == self.open.len(DEADLINES)
            && self.summary.next_ms == self.first_deadline(Direction::Up)?)
    }
}
