//! Reading a source's large collections a range at a time, since it serves nobody else while a command runs.

use std::io::Write;

use anyhow::{Context, Result};
use bytes::Bytes;
use tenure_commands::{HASH, LIST, SET, SORTED_SET, STREAM};
use tenure_resp::Value;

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
        let reply = connection.receive()?;
        let (words, is_last) = match reply.as_array() {
            Some([Value::Bulk(next), Value::Array(words)]) => {
                cursor = next.clone();
                (&words[..], next == "0")
            }
            Some(words) => (words, first + members >= length),
            None => return Ok(None),
        };
        let mut range = Vec::new();
        for word in words.iter().filter_map(Value::as_bytes) {
            write!(range, "${}\r\n", word.len())?;
            range.extend_from_slice(word);
            range.extend_from_slice(b"\r\n");
            words_left -= 1;
        }
        whole.write_all(&range).with_context(spill::no_room)?;
        if is_last || words_left < 0 {
            break;
        }
        // Only replies show how long the members are, so no range has more than all before it.
        first += members;
        members = (members * RANGE_BYTES / (range.len() as i64 + 1)).clamp(1, first.min(RANGE_MEMBERS));
    }
    (words_left == 0).then(|| spill::contents(whole).with_context(spill::no_room)).transpose()
}
