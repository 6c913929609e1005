//! The commands that make a stream again. None can set when a consumer was last seen.

use std::collections::BTreeSet;

use tenure_collections::Error;

use super::groups::{CONSUMERS, GROUPS, Group, PENDING, Pending};
use super::{History, Id, take_word};
use crate::collection::MEMBERS;
use crate::exported::Rebuilder;

fn text(value: impl ToString) -> Vec<u8> {
    value.to_string().into()
}

impl<E: From<Error>> Rebuilder<'_, E> {
    pub fn stream(&mut self) -> Result<(), E> {
        let history = History::decode(self.meta())?;
        // It may have no entries.
        self.say("XGROUP CREATE", &[b"none", b"0", b"MKSTREAM"])?;
        self.say("XGROUP DESTROY", &[b"none"])?;
        let (count, stand_ins, deleted) = self.add_entries()?;
        // A server refuses a history that its entries contradict.
        let entries_added = history.entries_added.max(count + stand_ins.len() as u64);
        let last_id = stand_ins.last().map_or(history.last_id, |&id| id.max(history.last_id));
        self.set_history(History { entries_added, last_id, ..history })?;
        self.add_groups()?;
        deleted.into_iter().try_for_each(|id| self.say("XDEL", &[&text(id)]))?;
        self.say("XTRIM", &[b"MAXLEN", &text(count)])?;
        self.set_history(history)
    }

    /// Only an entry that exists can be made pending, so each that is pending and gone gets a stand-in. Returns the number
    /// of real entries, the stand-ins, and those of them that trimming to the first would leave.
    fn add_entries(&mut self) -> Result<(u64, Vec<Id>, Vec<Id>), E> {
        let (mut pending, mut deleted, mut count) = (BTreeSet::new(), Vec::new(), 0);
        self.for_each(PENDING, |_, (key, _)| Ok(Id::ending(key).map(|id| _ = pending.insert(id))?))?;
        let mut stand_ins = Vec::new();
        let mut stand_in = |rebuilder: &mut Self, id: Id, count| {
            stand_ins.push(id);
            deleted.extend((count > 0).then_some(id));
            rebuilder.say("XADD", &[&text(id), b"", b""])
        };
        self.for_each(MEMBERS, |rebuilder, (key, mut fields)| {
            let id = Id::ending(key)?;
            pending.remove(&id);
            pending.extract_if(..id, |_| true).try_for_each(|gone| stand_in(rebuilder, gone, count))?;
            let id = text(id);
            let mut words = vec![&id[..]];
            while !fields.is_empty() {
                words.push(take_word(&mut fields)?);
            }
            count += 1;
            rebuilder.say("XADD", &words)
        })?;
        pending.into_iter().try_for_each(|gone| stand_in(self, gone, count))?;
        Ok((count, stand_ins, deleted))
    }

    fn set_history(&mut self, History { last_id, max_deleted_id, entries_added }: History) -> Result<(), E> {
        self.say(
            "XSETID",
            &[&text(last_id), b"ENTRIESADDED", &text(entries_added), b"MAXDELETEDID", &text(max_deleted_id)],
        )
    }

    fn add_groups(&mut self) -> Result<(), E> {
        self.for_each(GROUPS, |rebuilder, (name, stored)| {
            let Group { last_id, entries_read } = Group::decode(stored)?;
            rebuilder.say(
                "XGROUP CREATE",
                &[name, &text(last_id), b"ENTRIESREAD", &entries_read.map_or(text(-1), text)],
            )
        })?;
        self.for_each(CONSUMERS, |rebuilder, (mut key, _)| {
            rebuilder.say("XGROUP CREATECONSUMER", &[take_word(&mut key)?, key])
        })?;
        self.for_each(PENDING, |rebuilder, (mut key, stored)| {
            let Pending { consumer, delivered_ms, deliveries } = Pending::decode(stored)?;
            let (group, id) = (take_word(&mut key)?, text(Id::ending(key)?));
            let options: [&[u8]; _] =
                [b"TIME", &text(delivered_ms), b"RETRYCOUNT", &text(deliveries), b"FORCE", b"JUSTID"];
            rebuilder.say("XCLAIM", &[&[group, &consumer, b"0", &id], &options[..]].concat())
        })
    }
}
