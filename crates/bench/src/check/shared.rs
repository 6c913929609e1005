//! Checks the keys that several generators share, from a small selection of each one's history.
//!
//! Each part has already checked all that it saw by its own clock. What remains is a value that one part
//! still read after another part's later write. Any subset of a linearizable history's spans passes the
//! check, so a selection never accuses wrongly. It keeps what a stale read would need in order to show:
//! values read long after they were sent, and a regular sample of the writes that would have replaced them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::register::{NEVER, Register, Span};
use super::{Findings, explain};
use crate::history::{MILLISECOND, Micros, WriteId};

/// Of each of the three sorts.
const SPANS_KEPT: usize = 20_000;

#[derive(Default, Serialize, Deserialize)]
pub struct Evidence {
    part: usize,
    /// Every write of this part that is not in `spans` had taken effect this long after it was sent.
    slowest_omitted_write: Micros,
    spans: Vec<(u32, Span)>,
}

impl Evidence {
    pub(super) fn select(part: usize, spans: Vec<(u32, Span)>) -> Self {
        Self::select_at_most(SPANS_KEPT, part, spans)
    }

    pub(super) fn select_at_most(count: usize, part: usize, mut spans: Vec<(u32, Span)>) -> Self {
        let delay = |span: &Span| span.first_end.saturating_sub(span.write.sent());
        let is_own = |span: &Span| !span.write.is_before_run() && span.write.part() == part;
        let mut own: Vec<_> = spans.iter().copied().filter(|(_, span)| is_own(span)).collect();

        spans.sort_unstable_by_key(|(_, span)| Reverse(span.last_start.saturating_sub(span.write.sent())));
        spans.truncate(count);

        own.sort_unstable_by_key(|(_, span)| Reverse(delay(span)));
        let slowest_omitted_write = own.get(count).map_or(0, |(_, span)| delay(span));
        spans.extend(own.drain(..count.min(own.len())));

        // The sample is even in time for every key, however often it is written.
        own.sort_unstable_by_key(|&(key, span)| (key, span.write));
        let mut step: Micros = 1;
        while own.len() > count && step < Micros::from(u32::MAX) {
            step *= 2;
            own.dedup_by_key(|(key, span)| (*key, span.write.sent() / step));
        }
        spans.extend(own.into_iter().take(count));
        Self { part, slowest_omitted_write, spans }
    }
}

/// `clock_skew` bounds the difference between any two parts' clocks.
pub fn check_across_parts(parts: &[&Evidence], clock_skew: Micros) -> Findings {
    let mut keys: BTreeMap<u32, BTreeMap<WriteId, (Span, bool)>> = BTreeMap::new();
    for evidence in parts {
        for &(key, span) in &evidence.spans {
            let (merged, from_writer) =
                keys.entry(key).or_default().entry(span.write).or_insert((span, false));
            merged.first_end = merged.first_end.min(span.first_end);
            merged.last_start = merged.last_start.max(span.last_start);
            *from_writer |= span.write.is_before_run() || span.write.part() == evidence.part;
        }
    }
    let omitted: BTreeMap<_, _> = parts.iter().map(|part| (part.part, part.slowest_omitted_write)).collect();
    let mut findings = Findings::default();
    for (key, spans) in keys {
        let widen = |(span, from_writer): (Span, bool)| {
            let delay = omitted.get(&span.write.part()).filter(|_| !from_writer);
            let implied_end = delay.map_or(NEVER, |delay| delay.saturating_add(span.write.sent()));
            Span { first_end: span.first_end.min(implied_end).saturating_add(clock_skew), ..span }
        };
        let mut register =
            Register { spans: spans.into_values().map(widen).collect(), ..Register::default() };
        if let Err(violation) = register.check() {
            let premise = format!("if their clocks were within {} ms", clock_skew / MILLISECOND);
            findings.add_wrong_answer(key, format!("across generators, {premise}, {}", explain(&violation)));
        }
    }
    findings
}
