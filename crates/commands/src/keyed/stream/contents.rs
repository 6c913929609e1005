//! What a stream holds, for [`crate::Contents`].

use tenure_collections::{Error, Map, Pair};

use super::groups::{CONSUMERS, GROUPS, Group, PENDING, Pending};
use super::{History, Id, take_word};
use crate::collection::MEMBERS;

#[derive(Default)]
pub struct StreamContents<'a> {
    pub history: History,
    /// Each with its fields and values in turn.
    pub entries: Vec<(Id, Vec<&'a [u8]>)>,
    pub groups: Vec<(&'a [u8], Group)>,
    /// Each after its group.
    pub consumers: Vec<(&'a [u8], &'a [u8])>,
    /// Likewise.
    pub pending: Vec<(&'a [u8], Id, Pending)>,
}

impl<'a> StreamContents<'a> {
    pub(crate) fn of(meta: &[u8], entries: &[(Map, Pair<'a>)]) -> Result<StreamContents<'a>, Error> {
        let mut stream = StreamContents { history: History::decode(meta)?, ..StreamContents::default() };
        for &(map, (mut key, mut stored)) in entries {
            match map {
                MEMBERS => {
                    let words = std::iter::from_fn(|| (!stored.is_empty()).then(|| take_word(&mut stored)));
                    stream.entries.push((Id::ending(key)?, words.collect::<Result<_, _>>()?));
                }
                GROUPS => stream.groups.push((key, Group::decode(stored)?)),
                CONSUMERS => stream.consumers.push((take_word(&mut key)?, key)),
                PENDING => {
                    stream.pending.push((take_word(&mut key)?, Id::ending(key)?, Pending::decode(stored)?))
                }
                _ => {}
            }
        }
        Ok(stream)
    }
}
