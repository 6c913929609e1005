//! A hash as a collection: one that is large, or whose fields have deadlines.
//!
//! ```text
//! MEMBERS    scattered name          arrival << 1 | has a deadline: u32 | [deadline: u64] | value
//! DEADLINES  deadline: u64 | name
//! own bytes  its summary
//! ```
//!
//! Numbers are big-endian. Arrivals keep the fields' order.
//!
//! S11: a field is gone exactly when its deadline is not after the *horizon*, which is stored, and does not fall while any
//! such field has an entry. A command that finds the next deadline passed raises the horizon first, and so is a write. That
//! takes constant time, however many fields it ends. Their entries are removed a few at a time: by that change, by later
//! ones, and by [`tidy`].

use std::collections::HashSet;

use bytes::{Buf, BufMut};
use tenure_collections::{
    Cause, Collection, Direction, Error, KeyBuffer, Map, Pages, Summary, Update, member_of, scattered,
};

use super::Field;
use crate::collection::{MEMBERS, Open};
use crate::failure::Outcome;
use crate::{Keyspace, Scope, may_have_field_deadlines};

const DEADLINES: Map = 1;
const REMOVED_AT_ONCE: u64 = 256;
/// Few enough for the pool's reserve. No client waits for them.
const REMOVED_IN_SHORTAGE: u64 = 16;
/// A change also removes an entry for each deadline that it sets, so that writers cannot outrun [`tidy`]. More than this
/// many would take too much of its budget.
const MOST_REPAID: u64 = 16 << 10;
/// A longer name counts as several.
const NAME_BYTES: usize = 1 << 10;

/// Whether the key is a hash with fields that the next command on it will find expired.
pub fn has_expired_fields(keys: &impl Keyspace, key: usize) -> bool {
    let next_ms = || {
        let entry = keys.get(key).filter(|entry| may_have_field_deadlines(entry.kind))?;
        Summary::in_head(entry.value).ok()?.next_ms
    };
    next_ms().is_some_and(|next_ms| keys.has_passed(next_ms))
}

/// S49: one short step of ending a living hash's expired fields and removing their entries. The kind and deadline of its
/// record stay right. `None` if a page is missing, or it is damaged.
pub fn tidy(kind: u8, head: &[u8], pages: &dyn Pages, has_passed: impl Fn(u64) -> bool) -> Option<Update> {
    let mut mapped = Mapped::of(Open::keyless(Collection::open(head, pages).ok()?, kind)).ok()?;
    mapped.catch_up(has_passed);
    (mapped.has_other_deadlines, mapped.is_tidied) = (true, true);
    mapped.into_open().ok()??.into_update().ok()
}

/// Its arrival, its name and the rest.
pub(crate) type Listed<'a> = (u32, &'a [u8], Field<'a>);

pub(crate) struct Mapped<'a> {
    /// Its deadline is the key's own.
    pub open: Open<'a>,
    pub summary: Summary,
    has_other_deadlines: bool,
    new_deadlines: u64,
    is_tidied: bool,
}

/// An arrival and a field.
pub(crate) fn decode(mut stored: &[u8]) -> Result<(u32, Field<'_>), Error> {
    let word = stored.try_get_u32().map_err(|_| Error::Damaged)?;
    let deadline_ms =
        (word % 2 == 1).then(|| stored.try_get_u64()).transpose().map_err(|_| Error::Damaged)?;
    Ok((word >> 1, Field { value: stored, deadline_ms }))
}

fn list<'a>(name: &'a [u8], stored: &'a [u8]) -> Outcome<Listed<'a>> {
    Ok(decode(stored).map(|(arrival, field)| (arrival, name, field))?)
}

impl Field<'_> {
    pub(super) fn stored_bytes(&self) -> usize {
        size_of::<u32>() + self.deadline_ms.map_or(0, |_| size_of::<u64>()) + self.value.len()
    }
}

fn by_deadline(deadline_ms: u64, name: &[u8]) -> KeyBuffer {
    let mut key = KeyBuffer::from_slice(&deadline_ms.to_be_bytes());
    key.extend_from_slice(name);
    key
}

impl<'a> Mapped<'a> {
    pub fn of(mut open: Open<'a>) -> Outcome<Mapped<'a>> {
        open.cause = Cause::Upkeep;
        Ok(Mapped {
            summary: Summary::decode(open.meta())?,
            open,
            has_other_deadlines: false,
            new_deadlines: 0,
            is_tidied: false,
        })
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
        self.open.cause = self.open.cause.max(Cause::Expiry);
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

    pub fn prefetch_names<'n>(&self, names: impl Iterator<Item = &'n [u8]>) -> Outcome {
        Ok(self.open.prefetch_keys(MEMBERS, names.map(scattered))?)
    }

    /// Those that have passed count too.
    pub fn has_deadlines(&self) -> bool {
        self.open.len(DEADLINES) > 0
    }

    /// From its stored form, unless it is gone.
    pub fn living<'s>(&self, stored: &'s [u8]) -> Outcome<Option<(u32, Field<'s>)>> {
        Ok(Some(decode(stored)?).filter(|(_, field)| !field.deadline_ms.is_some_and(|ms| self.is_gone(ms))))
    }

    pub fn get(&self, name: &[u8]) -> Outcome<Option<Field<'_>>> {
        let Some(stored) = self.open.get(MEMBERS, &scattered(name))? else { return Ok(None) };
        Ok(self.living(stored)?.map(|(_, field)| field))
    }

    /// The deadlines and names of the first `most` fields that are gone and have entries.
    fn gone(&self, most: u64) -> Outcome<impl Iterator<Item = Result<(u64, &[u8]), Error>>> {
        let keys = self.open.range(DEADLINES, &[], Some(&self.beyond_horizon()), Direction::Up)?;
        let most = if self.summary.horizon_ms == 0 { 0 } else { most };
        Ok(keys.limit(most).keys().map(|key| {
            let (deadline_ms, name) = key?.split_first_chunk().ok_or(Error::Damaged)?;
            Ok((u64::from_be_bytes(*deadline_ms), name))
        }))
    }

    fn gone_names<'s, Names: FromIterator<&'s [u8]>>(&'s self) -> Outcome<Names> {
        self.gone(u64::MAX)?.map(|gone| Ok(gone?.1)).collect()
    }

    /// The ranks of their entries, in no order.
    pub fn gone_ranks(&self) -> Outcome<Vec<u64>> {
        let names: Vec<_> = self.gone_names()?;
        self.open.prefetch_keys(MEMBERS, names.iter().map(|name| scattered(name)))?;
        names.into_iter().map(|name| Ok(self.open.rank(MEMBERS, &scattered(name))?)).collect()
    }

    /// Each field that is not gone. The long values of the others are not loaded.
    pub fn all(&self) -> Outcome<Vec<Listed<'_>>> {
        if self.gone_count()? == 0 {
            return self.open.iter(MEMBERS)?.map(|pair| list(member_of(pair?.0), pair?.1)).collect();
        }
        let names = self.names()?;
        self.prefetch(names.iter().copied())?;
        let get = |name| list(name, self.open.get(MEMBERS, &scattered(name))?.ok_or(Error::Damaged)?);
        names.into_iter().map(get).collect()
    }

    /// Of those fields. No long value is loaded.
    pub fn names(&self) -> Outcome<Vec<&[u8]>> {
        let gone: HashSet<_> = self.gone_names()?;
        let names = self.open.iter(MEMBERS)?.keys().map(|key| key.map(member_of));
        Ok(names.filter(|name| !name.is_ok_and(|name| gone.contains(name))).collect::<Result<_, _>>()?)
    }

    /// Some of those fields, unless they are stored in more than `most_bytes`.
    pub fn list_within<'s>(
        &'s self,
        names: &[&'s [u8]],
        most_bytes: usize,
    ) -> Outcome<Option<Vec<Listed<'s>>>> {
        let values =
            self.open.values_within(MEMBERS, names.iter().map(|name| scattered(name)), most_bytes)?;
        values
            .map(|values| names.iter().zip(values).map(|(name, stored)| list(name, stored)).collect())
            .transpose()
    }

    /// The first key's living fields, as a hash for the second. `None` unless they are the lesser part of its entries.
    pub fn copy_if_mostly_gone(keys: &'a Scope<'_>, kind: u8) -> Outcome<Option<Update>> {
        let mut source = Mapped::of(Open::existing(keys, 0, kind)?)?;
        source.catch_up(|ms| keys.has_passed(ms));
        if source.gone_count()? <= source.count()? {
            return Ok(None);
        }
        let mut copy = Mapped::of(Open::replacing(keys, 1, kind))?;
        for (arrival, name, field) in source.all()? {
            copy.summary.next_arrival = arrival;
            copy.change(name, Some(field))?;
        }
        copy.summary.next_arrival = source.summary.next_arrival;
        Ok(copy.into_open()?.map(Open::into_update).transpose()?)
    }

    pub fn entries(&self) -> &Open<'a> {
        &self.open
    }

    /// `None` removes the field. Returns whether it was there.
    pub fn change(&mut self, name: &[u8], new: Option<Field<'_>>) -> Outcome<bool> {
        let key = scattered(name);
        if new.is_none() && !self.has_deadlines() {
            let was_there = self.open.remove(MEMBERS, &key)?;
            if was_there {
                (self.has_other_deadlines, self.open.cause) = (true, Cause::Command);
            }
            return Ok(was_there);
        }
        let old = self.open.get(MEMBERS, &key)?.map(decode).transpose()?;
        let old = old.map(|(arrival, field)| (arrival, field.deadline_ms));
        let (old_ms, new_ms) = (old.and_then(|(_, ms)| ms), new.and_then(|field| field.deadline_ms));
        let arrival = old.filter(|_| !old_ms.is_some_and(|ms| self.is_gone(ms))).map(|(arrival, _)| arrival);
        if old_ms != new_ms {
            old_ms.map(|ms| self.open.remove_present(DEADLINES, &by_deadline(ms, name))).transpose()?;
            new_ms.map(|ms| self.open.put_new(DEADLINES, &by_deadline(ms, name), &[])).transpose()?;
            self.new_deadlines += u64::from(new_ms.is_some());
        }
        self.has_other_deadlines |= old_ms != new_ms || old.is_some() != new.is_some();
        if arrival.is_some() || new.is_some() {
            self.open.cause = Cause::Command;
        }
        let Some(new) = new else {
            self.open.remove(MEMBERS, &key)?;
            return Ok(arrival.is_some());
        };
        let mut stored = Vec::with_capacity(new.stored_bytes());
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
            self.remove_some_gone()?;
            self.summary.next_ms = self.first_deadline(Direction::Up)?;
            self.summary.last_ms = self.last_deadline()?;
            self.open.set_meta(&self.summary.encode());
        }
        (self.open.kind, self.open.deadline_ms) = self.summary.record(self.open.deadline_ms);
        Ok(Some(self.open))
    }

    fn remove_some_gone(&mut self) -> Outcome {
        let (gone, mut doomed) = (self.gone_count()?, Vec::new());
        let unasked = match self.open.are_removals_dear() {
            true => REMOVED_IN_SHORTAGE * u64::from(self.is_tidied),
            false => REMOVED_AT_ONCE,
        };
        let mut allowed = unasked + self.new_deadlines.min(MOST_REPAID);
        for field in self.gone(allowed.min(gone))? {
            let (deadline_ms, name) = field?;
            doomed.push((by_deadline(deadline_ms, name), scattered(name)));
            allowed = allowed.saturating_sub(1 + (name.len() / NAME_BYTES) as u64);
            if allowed == 0 {
                break;
            }
        }
        self.open.prefetch_keys(MEMBERS, doomed.iter().map(|(_, key)| key))?;
        for (filed, key) in &doomed {
            self.open.remove_present(DEADLINES, filed)?;
            self.open.remove(MEMBERS, key)?;
        }
        if doomed.len() as u64 == gone {
            self.summary.horizon_ms = 0;
        }
        Ok(())
    }

    /// Only if every field has one.
    fn last_deadline(&self) -> Outcome<Option<u64>> {
        if self.open.len(DEADLINES) == self.open.count() {
            self.first_deadline(Direction::Down)
        } else {
            Ok(None)
        }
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
            && self.summary.next_ms == self.first_deadline(Direction::Up)?
            && self.summary.last_ms == self.last_deadline()?)
    }
}
