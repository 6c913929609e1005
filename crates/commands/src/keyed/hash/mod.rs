//! Hashes. A small one is [`flat`], and any other is [`mapped`]. An absent key reads as a hash with no fields.
//!
//! Every command ends by [finishing](Hash::finish) its hash, even one that only reads, since it may have found that
//! fields have expired.

pub(crate) mod deadlines;
pub(crate) mod flat;
pub(crate) mod mapped;
pub(crate) mod read;
pub(crate) mod write;

use smallvec::SmallVec;
use tenure_collections::{Cause, Pages, Update};

use self::flat::{Flat, Pairs};
use self::mapped::{Listed, Mapped};
use super::check_size;
use crate::collection::{Change, Finished, Open};
use crate::events::Event;
use crate::failure::{Failure, Outcome};
use crate::kinds::MAPPED_HASH;
use crate::scope::Setting;
use crate::{HASH, Scope, type_of};

/// Up to this many fields are listed oldest first, as in Valkey.
const ORDERED_FIELDS: usize = 512;
/// Unless their values take more than this, since the order is stored with those.
const ORDERED_BYTES: usize = 16 << 20;
/// In a flat hash that is large, up to this many names are looked for one by one.
const FEW_NAMES: usize = 16;
/// Of passing a field in a flat hash.
const FLAT_EFFORT: usize = 2;
const LOOKUP_EFFORT: usize = 64;
/// T17: mapping this many fields takes a small part of a request's budget, and this many, next to none.
const MAPPED_BY_A_REQUEST: usize = 64 << 10;
const MAPPED_BY_A_STEP: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Field<'a> {
    pub value: &'a [u8],
    pub deadline_ms: Option<u64>,
}

const HSET: Event = Event::hash("hset");
const HEXPIRE: Event = Event::hash("hexpire");

type Told = SmallVec<[Event; 2]>;

enum Form<'a> {
    Flat(Flat<'a>),
    Mapped(Mapped<'a>),
}

/// The first key's.
pub(super) struct Hash<'a, 'scope> {
    keys: &'a Scope<'scope>,
    form: Form<'a>,
    /// The key's own.
    deadline_ms: Option<u64>,
    /// Whether it was stored flat, and has been changed.
    stored_flat: Option<bool>,
    /// It was opened with fields that had expired.
    had_expired: bool,
    events: Told,
}

#[must_use]
pub(super) struct Ending(Finished, Told);

impl<'a, 'scope> Hash<'a, 'scope> {
    pub fn open(keys: &'a Scope<'scope>) -> Outcome<Self> {
        let entry = keys.get(0);
        let deadline_ms = entry.and_then(|entry| entry.own_deadline_ms());
        let mut had_expired = false;
        let form = match entry {
            None => Form::Flat(Flat::default()),
            Some(entry) if entry.kind == HASH => Form::Flat(Flat::open(entry.value)?),
            Some(entry) if type_of(entry.kind) == HASH => {
                let mut open = Open::existing(keys, 0, entry.kind)?;
                open.deadline_ms = deadline_ms;
                let mut mapped = Mapped::of(open)?;
                mapped.catch_up(|ms| keys.has_passed(ms));
                had_expired = mapped.open.cause == Cause::Expiry;
                Form::Mapped(mapped)
            }
            Some(_) => return Err(Failure::WrongType),
        };
        let stored_flat = matches!(form, Form::Flat(_)).then_some(false);
        Ok(Hash { keys, deadline_ms, stored_flat, form, had_expired, events: Told::new() })
    }

    /// A command has each event once, however many fields cause it.
    fn tell(&mut self, event: Event) {
        if self.keys.events.is_some() && !self.events.contains(&event) {
            self.events.push(event);
        }
    }

    /// For a command that will look up these names.
    fn open_for(keys: &'a Scope<'scope>, names: impl ExactSizeIterator<Item = &'a [u8]>) -> Outcome<Self> {
        Hash::open(keys)?.prepared_for(names)
    }

    /// For one that will only remove them. That needs their values only for the deadlines in those.
    fn open_to_remove(
        keys: &'a Scope<'scope>,
        names: impl ExactSizeIterator<Item = &'a [u8]>,
    ) -> Outcome<Self> {
        let hash = Hash::open(keys)?;
        match &hash.form {
            Form::Mapped(mapped) if !mapped.has_deadlines() => mapped.prefetch_names(names).map(|()| hash),
            _ => hash.prepared_for(names),
        }
    }

    fn prepared_for(mut self, names: impl ExactSizeIterator<Item = &'a [u8]>) -> Outcome<Self> {
        match &mut self.form {
            Form::Flat(flat) if names.len() > FEW_NAMES && !flat.is_small()? => {
                self.keys.work(flat.stored_bytes() + names.len() * LOOKUP_EFFORT)?;
                flat.look_for(names)?;
            }
            Form::Flat(_) => {}
            Form::Mapped(mapped) => mapped.prefetch(names)?,
        }
        Ok(self)
    }

    fn mapped(&mut self) -> Outcome<&mut Mapped<'a>> {
        if let Form::Flat(flat) = &self.form {
            let mut open = Open::replacing(self.keys, 0, MAPPED_HASH);
            open.deadline_ms = self.deadline_ms;
            let mut mapped = Mapped::of(open)?;
            let encoded = flat.encode();
            for (name, value) in encoded.as_deref().map_or(Ok(Pairs::new()), flat::decode)? {
                mapped.change(name, Some(Field { value, deadline_ms: None }))?;
            }
            self.form = Form::Mapped(mapped);
        }
        let Form::Mapped(mapped) = &mut self.form else { unreachable!("it has just been mapped") };
        Ok(mapped)
    }

    /// Before any change.
    fn count(&self) -> Outcome<u64> {
        match &self.form {
            Form::Flat(flat) => search(self.keys, flat).and_then(|()| Ok(flat.stored_count()? as u64)),
            Form::Mapped(mapped) => mapped.count(),
        }
    }

    pub fn get(&self, name: &[u8]) -> Outcome<Option<Field<'_>>> {
        match &self.form {
            Form::Flat(flat) => {
                search(self.keys, flat)?;
                let found = flat.get(name)?.map(|value| Field { value, deadline_ms: None });
                self.keys.hold(found.map_or(0, |field| field.value.len()))?;
                Ok(found)
            }
            Form::Mapped(mapped) => mapped.get(name),
        }
    }

    fn value(&self, name: &[u8]) -> Outcome<Option<&[u8]>> {
        Ok(self.get(name)?.map(|field| field.value))
    }

    /// Before any change.
    fn all(&self) -> Outcome<Pairs<'_>> {
        match &self.form {
            Form::Flat(flat) => Ok(flat.stored_pairs()?),
            Form::Mapped(mapped) => {
                let all = mapped.all()?;
                let is_ordered = all.len() <= ORDERED_FIELDS
                    && all.iter().map(|(_, _, field)| field.stored_bytes()).sum::<usize>() <= ORDERED_BYTES;
                Ok(pairs_of(all, is_ordered))
            }
        }
    }

    /// In the order of [`Self::all`]. Values may be left out, and are loaded only for that order.
    fn names(&self) -> Outcome<Pairs<'_>> {
        let Form::Mapped(mapped) = &self.form else { return self.all() };
        let names = mapped.names()?;
        let few = (names.len() <= ORDERED_FIELDS).then(|| mapped.list_within(&names, ORDERED_BYTES));
        Ok(match few.transpose()?.flatten() {
            Some(all) => pairs_of(all, true),
            None => names.into_iter().map(|name| (name, &[][..])).collect(),
        })
    }

    /// Returns whether the field was there. One whose deadline has passed is removed.
    pub fn put(&mut self, name: &'a [u8], field: Field<'a>) -> Outcome<bool> {
        let is_gone =
            |ms| self.keys.has_passed(ms) || matches!(&self.form, Form::Mapped(mapped) if mapped.is_gone(ms));
        if field.deadline_ms.is_some_and(is_gone) {
            self.tell(Event::FIELDS_EXPIRED);
            return self.remove(name);
        }
        self.stored_flat = self.stored_flat.map(|_| true);
        let (Form::Flat(flat), None) = (&mut self.form, field.deadline_ms) else {
            return self.mapped()?.change(name, Some(field));
        };
        search(self.keys, flat)?;
        let was_there = flat.put(name, field.value)?;
        if flat.added == flat::MOST_FIELDS && flat.is_small()? {
            self.mapped()?;
        }
        Ok(was_there)
    }

    /// Of a field that is there. Returns whether it still is.
    fn set_deadline(&mut self, name: &[u8], deadline_ms: Option<u64>) -> Outcome<bool> {
        let has_passed = deadline_ms.is_some_and(|ms| self.keys.has_passed(ms));
        if has_passed
            || matches!((&self.form, deadline_ms), (Form::Mapped(mapped), Some(ms)) if mapped.is_gone(ms))
        {
            self.tell(Event::FIELDS_EXPIRED);
            return self.remove(name).map(|_| false);
        }
        deadline_ms.inspect(|_| self.tell(HEXPIRE));
        if let Some(old) = self.get(name)?.filter(|old| old.deadline_ms != deadline_ms) {
            let value = &old.value.to_vec();
            if deadline_ms.is_none() {
                self.tell(Event::hash("hpersist"));
            }
            self.stored_flat = self.stored_flat.map(|_| true);
            self.mapped()?.change(name, Some(Field { value, deadline_ms }))?;
        }
        Ok(true)
    }

    /// Returns whether the field was there.
    fn remove(&mut self, name: &[u8]) -> Outcome<bool> {
        let was_there = match &mut self.form {
            Form::Flat(flat) => search(self.keys, flat).and_then(|()| Ok(flat.remove(name)?))?,
            Form::Mapped(mapped) => mapped.change(name, None)?,
        };
        self.stored_flat = self.stored_flat.map(|was_changed| was_changed || was_there);
        Ok(was_there)
    }

    /// T17: a large flat hash would take time to map, and then more room. So that waits until it has outgrown a power of
    /// two, or one request keeps writing it again.
    fn stays_flat(&self, old: &Flat<'_>, new: &Flat<'_>) -> Outcome<bool> {
        if new.is_small()? {
            return Ok(true);
        } else if old.is_small()? || new.stored_bytes() > self.keys.max_value_bytes() {
            return Ok(false);
        }
        let most_fields = if self.keys.is_alone() { MAPPED_BY_A_REQUEST } else { MAPPED_BY_A_STEP };
        let has_grown =
            old.added > 0 && new.stored_bytes().ilog2() > old.stored_bytes().max(flat::RECORD_BYTES).ilog2();
        let is_due =
            self.keys.setting == Setting::Rewriting || has_grown && new.stored_count()? <= most_fields;
        Ok(!is_due || self.keys.is_short_of_room())
    }

    pub fn finish(mut self) -> Outcome<Ending> {
        let mut events = std::mem::take(&mut self.events);
        if self.had_expired {
            events.insert(0, Event::FIELDS_EXPIRED);
        } else if events.contains(&Event::FIELDS_EXPIRED) && self.keys.get(0).is_none() {
            // All its fields were past their deadlines, so it came and went without being stored.
            events.insert(0, Event::NEW);
            events.push(Event::DEL);
        }
        Ok(Ending(self.into_finished()?, events))
    }

    fn into_finished(mut self) -> Outcome<Finished> {
        if self.stored_flat == Some(false) {
            return Ok(Finished::new(Change::None));
        }
        if let Form::Flat(flat) = &self.form {
            let Some(head) = flat.encode() else { return Ok(Finished::new(Change::Delete)) };
            if self.stays_flat(flat, &Flat::open(&head)?)? {
                check_size(self.keys, head.len())?;
                let (only_removes, pages) = (head.len() < flat.stored_bytes(), Vec::new());
                let update = Update { head, pages, only_removes, cause: Cause::Command };
                return Ok(Finished::new(Change::Put { kind: HASH, deadline_ms: self.deadline_ms, update }));
            }
            self.mapped()?;
        }
        let Form::Mapped(mapped) = self.form else { unreachable!("it has just been mapped") };
        mapped.into_open()?.map_or(Ok(Finished::new(Change::Delete)), Open::finish)
    }
}

fn pairs_of(mut fields: Vec<Listed<'_>>, is_oldest_first: bool) -> Pairs<'_> {
    if is_oldest_first {
        fields.sort_unstable_by_key(|&(arrival, ..)| arrival);
    }
    fields.into_iter().map(|(_, name, field)| (name, field.value)).collect()
}

fn search(keys: &Scope<'_>, flat: &Flat<'_>) -> Outcome {
    Ok(keys.work(LOOKUP_EFFORT + flat.search_length() * FLAT_EFFORT)?)
}

impl Ending {
    pub fn store(self, keys: &mut Scope<'_>) -> Outcome {
        self.0.store_telling(keys, self.1)
    }
}
