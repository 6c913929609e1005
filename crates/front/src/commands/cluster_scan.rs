//! `CLUSTERSCAN`: every key of the cluster, or of one slot, through any change of owners.
//!
//! A cursor is `fingerprint-{tag}-hash`, as in Valkey. The tag has the slot that the scan has reached, so a cluster
//! client sends the call to that slot's owner. Any node will do, though: none redirects.

use std::rc::Rc;
use std::sync::LazyLock;

use tenure_commands::Call;
use tenure_resp::{SLOT_COUNT, key_slot};

use super::common::{Replied, SYNTAX_ERROR};
use super::keyspace::tagged::slot_of_matches;
use super::pages;
use super::pages::{Position, Query, View};
use crate::client::Connection;
use crate::state::Front;

/// For each slot, the least number whose decimal digits are a key of it.
static TAGS: LazyLock<Vec<u32>> = LazyLock::new(|| {
    let mut tags = vec![0; SLOT_COUNT.into()];
    let (mut missing, mut tag) = (tags.len(), 0);
    while missing > 0 {
        tag += 1;
        let least = &mut tags[usize::from(key_slot(tag.to_string().as_bytes()))];
        if *least == 0 {
            (*least, missing) = (tag, missing - 1);
        }
    }
    tags
});

struct Cursor {
    slot: u16,
    hash: u32,
}

impl Cursor {
    /// Hashes are keyed by the pool, so another's cursor starts its slot again.
    fn parse(text: &[u8], fingerprint: &str) -> Option<Cursor> {
        let (issuer, rest) = str::from_utf8(text).ok()?.split_once("-{")?;
        let (tag, hash) = rest.split_once("}-").filter(|(tag, _)| !tag.is_empty())?;
        let hash: u64 = hash.parse().ok()?;
        let hash = if issuer == fingerprint { hash.try_into().ok()? } else { 0 };
        Some(Cursor { slot: key_slot(tag.as_bytes()), hash })
    }

    fn text(&self, fingerprint: &str) -> String {
        let issuer = if self.hash == 0 { "0" } else { fingerprint };
        format!("{issuer}-{{{}}}-{}", TAGS[usize::from(self.slot)], self.hash)
    }
}

pub async fn scan(front: &Rc<Front>, connection: &Connection, call: &Call) -> Replied {
    let (request, mut chosen) = (call.request(), None);
    let query = Query::parse(front, request, |option, value| match (option, pages::parse_slot(value)) {
        (b"slot", _) if chosen.is_some() => {
            Err(front.encode_error("ERR SLOT option can only be specified once"))
        }
        (b"slot", None) => Err(front.encode_error("ERR Invalid or out of range slot")),
        (b"slot", slot) => {
            chosen = slot;
            Ok(())
        }
        _ => Err(SYNTAX_ERROR),
    })?;
    let fingerprint = format!("{:08x}", front.layout.pool_id as u32);
    let answer = |next: Option<Cursor>, keys: &[_]| {
        Ok(pages::reply(front, connection, next.map(|next| next.text(&fingerprint)), keys))
    };
    if connection.session.borrow().has_selected() {
        return Err(front.encode_error("ERR CLUSTERSCAN lists only database 0; use SCAN"));
    }
    let only = chosen.or(query.pattern_text().and_then(slot_of_matches));
    if request.argument(1) == b"0" {
        return answer(Some(Cursor { slot: only.unwrap_or(0), hash: 0 }), &[]);
    }
    let cursor = Cursor::parse(request.argument(1), &fingerprint);
    let Cursor { slot, hash } = cursor.ok_or_else(|| front.encode_error("ERR Invalid cursor"))?;
    if chosen.is_some_and(|chosen| chosen != slot) {
        return Err(front.encode_error("ERR Cursor slot mismatch with SLOT argument"));
    }

    let slots = match only {
        None => slot..=SLOT_COUNT - 1,
        Some(only) => slot.max(only)..=only,
    };
    if slots.is_empty() {
        return answer(None, &[]);
    }
    let [first, last] = [slots.start(), slots.end()].map(|&slot| front.layout.partition_of(slot));
    let from = Position { partition: front.layout.partition_of(slot), hash };
    let (mut keys, next) = query.walk(front, &View::of(connection), first..=last, from).await?;
    keys.retain(|key| slots.contains(&key_slot(key)));
    let cursor_at = |Position { partition, hash }| Cursor {
        slot: pages::first_slot(front, partition).max(*slots.start()),
        hash,
    };
    answer(next.map(cursor_at), &keys)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_is_a_key_of_its_slot_and_keeps_its_hash_only_in_its_own_pool() {
        for slot in 0..SLOT_COUNT {
            let text = Cursor { slot, hash: 7 }.text("ours");
            let read = |pool| Cursor::parse(text.as_bytes(), pool).map(|cursor| (cursor.slot, cursor.hash));
            assert_eq!(
                (key_slot(text.as_bytes()), read("ours"), read("theirs")),
                (slot, Some((slot, 7)), Some((slot, 0)))
            );
        }
    }
}
