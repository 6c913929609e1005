//! Hashes. A small one is [`flat`], and any other is [`mapped`]. An absent key reads as a hash with no fields.
//!
//! Every command ends by [finishing](Hash::finish) its hash, even one that only reads, since it may have found that
//! fields have expired.

pub(crate) mod deadlines;
pub(crate) mod flat;
pub(crate) mod mapped;
pub(crate) mod read;
pub(crate) mod write;

use tenure_collections::{Pair, Update};

use self::flat::Pairs;
use self::mapped::Mapped;
use super::{check_size, sort_by};
use crate::collection::{Finished, Open};
use crate::failure::{Failure, Outcome};
use crate::kinds::MAPPED_HASH;
use crate::{HASH, Scope, type_of};

/// Up to this many fields are listed oldest first, as in Valkey.
const ORDERED_FIELDS: usize = 512;
/// In a flat hash that is large, up to this many names are looked for one by one.
const FEW_NAMES: usize = 16;
/// Of passing a field in a flat hash.
const FLAT_EFFORT: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Field<'a> {
    pub value: &'a [u8],
    pub deadline_ms: Option<u64>,
}

enum Form<'a> {
    Flat(Pairs<'a>),
    Mapped(Mapped<'a>),
}

/// The first key's.
pub(super) struct Hash<'a, 'scope> {
    keys: &'a Scope<'scope>,
    form: Form<'a>,
    /// The key's own.
    deadline_ms: Option<u64>,
    /// Whether it was stored flat, and has been changed. Such a hash may be mapped only to be read.
    stored_flat: Option<bool>,
}

#[must_use]
pub(super) enum Ending {
    None,
    Delete,
    Flat(Option<u64>, Update),
    Mapped(Finished),
}

impl<'a, 'scope> Hash<'a, 'scope> {
    pub fn open(keys: &'a Scope<'scope>) -> Outcome<Self> {
        let entry = keys.get(0);
        let deadline_ms = entry.and_then(|entry| entry.own_deadline_ms());
        let form = match entry {
            None => Form::Flat(Pairs::new()),
            Some(entry) if entry.kind == HASH => Form::Flat(flat::decode(entry.value)?),
            Some(entry) if type_of(entry.kind) == HASH => {
                let mut open = Open::existing(keys, 0, entry.kind)?;
                open.deadline_ms = deadline_ms;
                let mut mapped = Mapped::of(open)?;
                mapped.catch_up(|ms| keys.has_passed(ms));
                Form::Mapped(mapped)
            }
            Some(_) => return Err(Failure::WrongType),
        };
        Ok(Hash { keys, deadline_ms, stored_flat: matches!(form, Form::Flat(_)).then_some(false), form })
    }

    /// For a command that will look up these names.
    fn open_for<'n>(
        keys: &'a Scope<'scope>,
        names: impl ExactSizeIterator<Item = &'n [u8]>,
    ) -> Outcome<Self> {
        let mut hash = Hash::open(keys)?;
        match &hash.form {
            Form::Flat(pairs) if names.len() > FEW_NAMES && !flat::suits(pairs) => _ = hash.mapped()?,
            Form::Flat(_) => {}
            Form::Mapped(mapped) => mapped.prefetch(names)?,
        }
        Ok(hash)
    }

    fn mapped(&mut self) -> Outcome<&mut Mapped<'a>> {
        if let Form::Flat(pairs) = &self.form {
            let mut open = Open::replacing(self.keys, 0, MAPPED_HASH);
            open.deadline_ms = self.deadline_ms;
            let mut mapped = Mapped::of(open)?;
            for &(name, value) in pairs {
                mapped.change(name, Some(Field { value, deadline_ms: None }))?;
            }
            self.form = Form::Mapped(mapped);
        }
        let Form::Mapped(mapped) = &mut self.form else { unreachable!("it has just been mapped") };
        Ok(mapped)
    }

    fn count(&self) -> Outcome<u64> {
        match &self.form {
            Form::Flat(pairs) => Ok(pairs.len() as u64),
            Form::Mapped(mapped) => mapped.count(),
        }
    }

    pub fn get(&self, name: &[u8]) -> Outcome<Option<Field<'_>>> {
        match &self.form {
            Form::Flat(pairs) => {
                let found = pairs
                    .iter()
                    .find(|pair| pair.0 == name)
                    .map(|&(_, value)| Field { value, deadline_ms: None });
                self.keys.work(pairs.len() * FLAT_EFFORT)?;
                self.keys.hold(found.map_or(0, |field| field.value.len()))?;
                Ok(found)
            }
            Form::Mapped(mapped) => mapped.get(name),
        }
    }

    fn value(&self, name: &[u8]) -> Outcome<Option<&[u8]>> {
        Ok(self.get(name)?.map(|field| field.value))
    }

    fn all(&self) -> Outcome<Pairs<'_>> {
        match &self.form {
            Form::Flat(pairs) => Ok(Pairs::from_slice(pairs)),
            Form::Mapped(mapped) => {
                let mut all = mapped.all()?;
                if all.len() <= ORDERED_FIELDS {
                    sort_by(&mut all, self.keys, &|one: &(u32, Pair<'_>), other| one.0.cmp(&other.0))?;
                }
                Ok(all.into_iter().map(|(_, pair)| pair).collect())
            }
        }
    }

    /// Returns whether the field was there. One whose deadline has passed is removed.
    pub fn put(&mut self, name: &'a [u8], field: Field<'a>) -> Outcome<bool> {
        let is_gone =
            |ms| self.keys.has_passed(ms) || matches!(&self.form, Form::Mapped(mapped) if mapped.is_gone(ms));
        if field.deadline_ms.is_some_and(is_gone) {
            return self.remove(name);
        }
        self.stored_flat = self.stored_flat.map(|_| true);
        let (Form::Flat(pairs), None) = (&mut self.form, field.deadline_ms) else {
            return self.mapped()?.change(name, Some(field));
        };
        self.keys.work(pairs.len() * FLAT_EFFORT)?;
        let old = pairs.iter_mut().find(|pair| pair.0 == name).map(|pair| pair.1 = field.value);
        pairs.extend(old.is_none().then_some((name, field.value)));
        if !flat::suits(pairs) {
            self.mapped()?;
        }
        Ok(old.is_some())
    }

    /// Of a field that is there. Returns whether it still is.
    fn set_deadline(&mut self, name: &[u8], deadline_ms: Option<u64>) -> Outcome<bool> {
        let has_passed = deadline_ms.is_some_and(|ms| self.keys.has_passed(ms));
        if has_passed
            || matches!((&self.form, deadline_ms), (Form::Mapped(mapped), Some(ms)) if mapped.is_gone(ms))
        {
            return self.remove(name).map(|_| false);
        }
        if let Some(old) = self.get(name)?.filter(|old| old.deadline_ms != deadline_ms) {
            let value = &old.value.to_vec();
            self.stored_flat = self.stored_flat.map(|_| true);
            self.mapped()?.change(name, Some(Field { value, deadline_ms }))?;
        }
        Ok(true)
    }

    /// Returns whether the field was there.
    fn remove(&mut self, name: &[u8]) -> Outcome<bool> {
        let was_there = match &mut self.form {
            Form::Flat(pairs) => {
                self.keys.work(pairs.len() * FLAT_EFFORT)?;
                pairs.iter().position(|pair| pair.0 == name).map(|at| pairs.remove(at)).is_some()
            }
            Form::Mapped(mapped) => mapped.change(name, None)?,
        };
        self.stored_flat = self.stored_flat.map(|was_changed| was_changed || was_there);
        Ok(was_there)
    }

    pub fn finish(mut self) -> Outcome<Ending> {
        match &self.form {
            _ if self.stored_flat == Some(false) => return Ok(Ending::None),
            Form::Flat(pairs) if pairs.is_empty() => return Ok(Ending::Delete),
            Form::Flat(pairs) if flat::suits(pairs) => {
                let head = flat::encode(pairs);
                check_size(self.keys, head.len())?;
                let only_removes = self.keys.get(0).is_some_and(|old| head.len() < old.value.len());
                return Ok(Ending::Flat(self.deadline_ms, Update { head, pages: Vec::new(), only_removes }));
            }
            _ => _ = self.mapped()?,
        }
        let Form::Mapped(mapped) = self.form else { unreachable!("it has just been mapped") };
        mapped.into_open()?.map_or(Ok(Ending::Delete), |open| open.finish().map(Ending::Mapped))
    }
}

impl Ending {
    pub fn store(self, keys: &mut Scope<'_>) -> Outcome {
        match self {
            Ending::None => {}
            Ending::Delete => keys.delete(0),
            Ending::Flat(deadline_ms, update) => keys.put_collection(0, HASH, deadline_ms, update),
            Ending::Mapped(finished) => finished.store(keys)?,
        }
        Ok(())
    }
}
