//! Reading a source's large collections a range at a time, since it serves nobody else while a command runs.

use std::io::Write;

use anyhow::{Context, Result};
use bytes::Bytes;
use tenure_commands::{HASH, LIST, SET, SORTED_SET, STREAM, Unparsed};
use tenure_resp::Element;

use crate::connection::Connection;
use crate::spill;

const RANGE_MEMBERS: i64 = 4096;
const RANGE_BYTES: i64 = 1 << 20;

pub(crate) fn length_command(kind: u8) -> &'static [u8] {
    match kind {
        HASH => b"HLEN",
        SORTED_SET => b"ZCARD",
        SET => b"SCARD",
        LIST => b"LLEN",
        _ => b"XLEN",
    }
}

/// Only one command describes a stream with its groups.
pub(crate) fn suit(kind: u8, length: i64) -> bool {
    kind != STREAM && length > RANGE_MEMBERS
}

/// What [`whole_read`](tenure_commands::whole_read) would answer, if the key has not changed meanwhile. `None` if the
/// ranges do not add up to `length`, as when a scan repeats a member.
pub(crate) fn read(connection: &mut Connection, kind: u8, key: &[u8], length: i64) -> Result<Option<Bytes>> {
    let mut words_left = length * if matches!(kind, HASH | SORTED_SET) { 2 } else { 1 };
    let (mut whole, mut cursor) = (spill::create(), Bytes::from("0"));
    write!(whole, "*{words_left}\r\n")?;
    let (mut first, mut members) = (0, 1);
    loop {
        let numbers = [first, first + members - 1, members].map(|number| number.to_string());
        let [from, to, count] = numbers.each_ref().map(String::as_bytes);
        match kind {
            HASH => connection.queue(&[b"HSCAN", key, &cursor, b"COUNT", count]),
            SET => connection.queue(&[b"SSCAN", key, &cursor, b"COUNT", count]),
            SORTED_SET => connection.queue(&[b"ZRANGE", key, from, to, b"WITHSCORES"]),
            _ => connection.queue(&[b"LRANGE", key, from, to]),
        }
        // Members may be far longer than those before them.
        let reply = connection.receive_unparsed()?;
        let (array, is_last) = match Unparsed(&reply).pairs().and_then(|mut pairs| pairs.next()) {
            Some((next, array)) if matches!(kind, HASH | SET) => {
                cursor = Bytes::copy_from_slice(next.bytes().context("a scan's cursor is malformed")?);
                (array, cursor == "0")
            }
            _ => (Unparsed(&reply), first + members >= length),
        };
        // Its words end the reply.
        let Some((Element::Array(words), range)) = array.element() else { return Ok(None) };
        whole.write_all(range).with_context(spill::no_room)?;
        words_left -= words as i64;
        if is_last || words_left < 0 {
            break;
        }
        // Only replies show how long the members are, so no range has more than all before it.
        first += members;
        members = (members * RANGE_BYTES / (range.len() as i64 + 1)).clamp(1, first.min(RANGE_MEMBERS));
    }
    (words_left == 0).then(|| spill::contents(whole).with_context(spill::no_room)).transpose()
}
