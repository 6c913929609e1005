//! `LCS`: the longest sequence of bytes that two strings share.

use std::ops::RangeInclusive;

use tenure_resp::{Reply, Request};

use super::arguments::Arguments;
use crate::failure::{Failure, Outcome, failure};
use crate::{STRING, Scope};

/// Of the product of the two lengths, as in Valkey.
const MOST_CELLS: usize = 1 << 27;

pub(crate) fn lcs(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let string = |key| match keys.get(key) {
        Some(entry) if entry.kind != STRING => {
            Err(Failure::Other("The specified keys must contain string values"))
        }
        entry => Ok(entry.map_or(&[][..], |entry| entry.value)),
    };
    let (one, other) = (string(0)?, string(1)?);
    let (mut only_length, mut with_indices, mut with_lengths, mut shortest) = (false, false, false, 0);
    let mut arguments = Arguments::from(request, 3);
    while let Some(option) = arguments.keyword() {
        match &option[..] {
            b"len" => only_length = true,
            b"idx" => with_indices = true,
            b"withmatchlen" => with_lengths = true,
            b"minmatchlen" => shortest = arguments.integer()?.max(0) as usize,
            _ => return Err(Failure::Syntax),
        }
    }
    if only_length && with_indices {
        return Err(Failure::Other("If you want both the length and indexes, please just use IDX."));
    }
    let shared = shared_positions(one, other, keys)?;
    if only_length {
        reply.count(shared.len());
    } else if !with_indices {
        reply.bulk(Vec::from_iter(shared.iter().rev().map(|&(at, _)| one[at])));
    } else {
        let runs = shared.chunk_by(|later, earlier| (earlier.0 + 1, earlier.1 + 1) == *later);
        let runs = Vec::from_iter(runs.filter(|run| run.len() >= shortest));
        reply.map(2);
        reply.bulk("matches");
        reply.array(runs.len());
        for run in runs {
            let (first, last) = (run[run.len() - 1], run[0]);
            reply.array(2 + usize::from(with_lengths));
            [first.0..=last.0, first.1..=last.1].into_iter().for_each(|range| reply_range(range, reply));
            if with_lengths {
                reply.count(run.len());
            }
        }
        reply.bulk("len");
        reply.count(shared.len());
    }
    Ok(())
}

fn reply_range(range: RangeInclusive<usize>, reply: &mut Reply<'_>) {
    reply.array(2);
    [range.start(), range.end()].into_iter().for_each(|&at| reply.count(at));
}

/// Each shared byte's position in both strings, the last first.
fn shared_positions(one: &[u8], other: &[u8], keys: &Scope<'_>) -> Outcome<Vec<(usize, usize)>> {
    let cells = one.len() * other.len();
    if cells > MOST_CELLS {
        return Err(failure!("ERR the product of the strings' lengths is over the limit of {MOST_CELLS}"));
    }
    keys.hold(cells / 8 + other.len() * size_of::<u16>())?;
    // For each pair of prefixes, whether it is better to shorten the first. No length exceeds the root of the limit.
    let (mut shortens_one, mut lengths) = (vec![0u8; cells.div_ceil(8)], vec![0u16; other.len()]);
    for (row, byte) in one.iter().enumerate() {
        keys.work(1 + other.len())?;
        let (mut left, mut diagonal) = (0, 0);
        for (cell, (length, other_byte)) in (row * other.len()..).zip(lengths.iter_mut().zip(other)) {
            shortens_one[cell / 8] |= u8::from(*length > left) << (cell % 8);
            left = if byte == other_byte { diagonal + 1 } else { left.max(*length) };
            diagonal = std::mem::replace(length, left);
        }
    }
    let (mut rows, mut columns, mut shared) = (one.len(), other.len(), Vec::new());
    while let (Some(row), Some(column)) = (rows.checked_sub(1), columns.checked_sub(1)) {
        let cell = row * other.len() + column;
        if one[row] == other[column] {
            shared.push((row, column));
            (rows, columns) = (row, column);
        } else if shortens_one[cell / 8] >> (cell % 8) & 1 == 1 {
            rows = row;
        } else {
            columns = column;
        }
    }
    Ok(shared)
}
