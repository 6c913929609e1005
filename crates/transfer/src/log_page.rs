//! `TENURE.CHANGES`, and its reply.

use anyhow::{Context, Result};
use tenure_archive::{Batch, Change, Second, Subject};
use tenure_resp::{SLOT_COUNT, Value};

use crate::connection::Connection;
use crate::record::is_copied;

/// An owner keeps room for the whole of each reply, and most are short.
pub(crate) const USUAL_BYTES: usize = 256 << 10;
pub(crate) const BYTES_WHEN_BEHIND: usize = 1 << 20;

/// Partitions are equal runs of slots.
pub(crate) fn first_slot(partition: u16, partitions: u16) -> u16 {
    partition * (SLOT_COUNT / partitions)
}

/// The first and last of these partitions, which follow each other.
pub(crate) fn slots_of(run: &[u16], partitions: u16) -> [u16; 2] {
    [first_slot(run[0], partitions), first_slot(run[run.len() - 1] + 1, partitions) - 1]
}

pub(crate) fn partition_of(slot: u16, partitions: u16) -> u16 {
    slot / (SLOT_COUNT / partitions)
}

/// As `turn` counts up, it gives each partition once in a round, and seldom two of one node in a row.
pub(crate) fn scattered(turn: u16, partitions: u16) -> u16 {
    turn.reverse_bits() >> partitions.leading_zeros() >> 1
}

/// An empty `cursor` is the log's present end, and an empty `kept` is none.
pub(crate) fn ask(
    connection: &mut Connection,
    slot: u16,
    reader: u64,
    [cursor, kept]: [&[u8]; 2],
    bytes: usize,
) {
    let numbers = [slot.into(), reader, bytes as u64].map(|number| number.to_string());
    let [slot, reader, bytes] = numbers.each_ref().map(String::as_bytes);
    let command = [
        &b"TENURE.CHANGES"[..],
        slot,
        reader,
        if cursor.is_empty() { b"$" } else { cursor },
        bytes,
        b"KEEP",
        kept,
    ];
    connection.queue(&command[..if kept.is_empty() { 5 } else { 7 }]);
}

pub(crate) struct LogPage<'a> {
    pub cursor: &'a [u8],
    /// It reaches the log's end.
    pub is_last: bool,
    /// The owner's time, if it does and that is not in doubt.
    pub told: Option<Second>,
    /// Without the cluster's own keys, except the catalog.
    pub batches: Vec<Batch<'a>>,
}

impl LogPage<'_> {
    pub fn of(reply: &Value) -> Result<LogPage<'_>> {
        parse(reply).context("the reply to TENURE.CHANGES is malformed")
    }
}

fn parse(reply: &Value) -> Option<LogPage<'_>> {
    let [Value::Bulk(cursor), Value::Integer(unix_ms), Value::Array(batches)] = reply.as_array()? else {
        return None;
    };
    // H30
    let is_in_doubt =
        batches.last() == Some(&Value::Array(vec![Value::Integer(-1), Value::Array(Vec::new())]));
    let batches = batches.iter().map(parse_batch).collect::<Option<_>>()?;
    let told = u64::try_from(*unix_ms).ok().filter(|_| !is_in_doubt).map(Second::of_ms);
    Some(LogPage { cursor, is_last: *unix_ms >= 0, told, batches })
}

fn parse_batch(batch: &Value) -> Option<Batch<'_>> {
    let [Value::Integer(second), Value::Array(changes)] = batch.as_array()? else { return None };
    let mut changes: Vec<_> = changes.iter().map(parse_change).collect::<Option<_>>()?;
    changes.retain(|change| !matches!(change.subject, Subject::Key(key) if !is_copied(key)));
    Some(Batch { second: u32::try_from(*second).ok().map(Second), changes })
}

fn parse_change(change: &Value) -> Option<Change<'_>> {
    let (subject, kind, deadline_ms, bytes) = match change.as_array()? {
        [Value::Bulk(key), Value::Integer(kind), Value::Integer(deadline), bytes] => {
            (Subject::Key(key), (*kind).try_into().ok()?, deadline.cast_unsigned(), bytes)
        }
        [Value::Integer(collection), Value::Integer(number), bytes] => (
            Subject::Page { collection: collection.cast_unsigned(), number: (*number).try_into().ok()? },
            0,
            0,
            bytes,
        ),
        _ => return None,
    };
    let value = match bytes {
        Value::Bulk(bytes) => Some(tenure_archive::Value { kind, deadline_ms, bytes }),
        Value::Null => None,
        _ => return None,
    };
    Some(Change { subject, value })
}
