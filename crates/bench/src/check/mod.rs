//! Checks a run's history, key by key.

mod register;
mod searches;
mod shared;
#[cfg(test)]
mod tests;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::history::{History, Kind, Micros, Outcome, Record, WriteId, seconds};
use register::{Interval, NEVER, Register, Span, Violation};
pub use searches::check_searches;
pub use shared::{Evidence, check_across_parts};

const EXAMPLES_KEPT: usize = 10;

/// What the checker must know about the run.
#[derive(Clone, Default)]
pub struct Rules {
    /// Writes of other parts are known only from the reads that saw them.
    pub part: usize,
    /// The keys that other parts write too.
    pub shared_keys: Vec<std::ops::Range<u32>>,
    /// The keys from this one on are never written.
    pub first_absent_key: u32,
    /// Whether this run wrote the values that it started from.
    pub loaded: bool,
    pub may_start_absent: bool,
    /// Sorted. A loading write of these keys had an unknown outcome, so it may yet land.
    pub keys_loaded_in_doubt: Vec<u32>,
    /// How soon an expiring value may be gone, and by when it must be, allowing for the servers' clocks.
    pub shortest_life: Micros,
    pub longest_life: Micros,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub operations_checked: u64,
    pub unknown_writes: u64,
    /// Keys with at least one wrong answer.
    pub wrong_keys: u64,
    pub examples: Vec<WrongAnswer>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WrongAnswer {
    pub key: u32,
    pub explanation: String,
}

impl Findings {
    pub fn merge(mut self, other: Self) -> Self {
        self.operations_checked += other.operations_checked;
        self.unknown_writes += other.unknown_writes;
        self.wrong_keys += other.wrong_keys;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES_KEPT);
        self
    }

    fn add_wrong_answer(&mut self, key: u32, explanation: String) {
        self.wrong_keys += 1;
        if self.examples.len() < EXAMPLES_KEPT {
            self.examples.push(WrongAnswer { key, explanation });
        }
    }
}

/// Returns what is wrong, and what other parts need to know about the shared keys.
pub fn check(histories: Vec<History>, rules: &Rules) -> (Findings, Evidence) {
    let mut records = History::concatenate(histories);
    records.par_sort_unstable_by_key(|record| (record.key, record.write));
    let by_key = records.par_chunk_by(|left, right| left.key == right.key);
    let checkers = by_key.fold(KeyChecker::default, |mut checker, records| {
        checker.check(records, rules);
        checker
    });
    let (findings, shared_spans): (Vec<_>, Vec<_>) =
        checkers.map(|checker| (checker.findings, checker.shared_spans)).unzip();
    let findings = findings.into_iter().fold(Findings::default(), Findings::merge);
    (findings, Evidence::select(rules.part, shared_spans.concat()))
}

#[derive(Default)]
struct KeyChecker {
    register: Register,
    /// Each expiring write's span, and when it was sent.
    expiring: Vec<(Span, Micros)>,
    findings: Findings,
    shared_spans: Vec<(u32, Span)>,
}

impl KeyChecker {
    /// `records` are all of one key, sorted by write.
    fn check(&mut self, records: &[Record], rules: &Rules) {
        let key = records[0].key;
        // A search counts once, and not for each driver that it found.
        let requests = || records.iter().filter(|record| record.kind != Kind::Search || record.timed);
        let count = |outcome| requests().filter(|record| record.outcome == outcome).count() as u64;
        self.findings.operations_checked += count(Outcome::Done) + count(Outcome::Absent);
        self.findings.unknown_writes += count(Outcome::Unknown);
        let shared = rules.shared_keys.iter().any(|keys| keys.contains(&key));
        let verdict = self.fill_register(records, rules, shared);
        match verdict.and_then(|()| self.register.check().map_err(|violation| explain(&violation))) {
            Err(explanation) => self.findings.add_wrong_answer(key, explanation),
            Ok(()) if shared => self.shared_spans.extend(self.register.spans.iter().map(|&span| (key, span))),
            Ok(()) => {}
        }
    }

    fn fill_register(&mut self, records: &[Record], rules: &Rules, shared: bool) -> Result<(), String> {
        self.register.clear();
        self.expiring.clear();
        if let Some(record) = records.iter().find(|record| record.outcome == Outcome::Garbled) {
            return Err(format!("{} got a reply that fits no write of this key", describe(record)));
        }
        for records in records.chunk_by(|left, right| left.write == right.write) {
            if records[0].write == WriteId::NONE {
                records.iter().for_each(|record| self.add_valueless(record));
            } else {
                self.add_span(records, rules, shared)?;
            }
        }
        if rules.may_start_absent || records[0].key >= rules.first_absent_key {
            self.register.possible_deletes.push(Interval { start: 0, end: 0 });
        }
        self.add_expiries(rules);
        Ok(())
    }

    fn add_valueless(&mut self, record: &Record) {
        let interval = interval(record);
        match (record.kind, record.outcome) {
            (_, Outcome::Absent) => self.register.absences.push(interval),
            (Kind::Delete, Outcome::Done) => self.register.deletes.push(interval),
            (Kind::Delete, Outcome::Unknown) => self.register.possible_deletes.push(interval),
            _ => {}
        }
    }

    fn add_span(&mut self, records: &[Record], rules: &Rules, shared: bool) -> Result<(), String> {
        let (write, key) = (records[0].write, records[0].key);
        let mut span = Span { write, first_end: NEVER, last_start: 0 };
        for interval in records.iter().map(interval) {
            span.first_end = span.first_end.min(interval.end);
            span.last_start = span.last_start.max(interval.start);
        }
        let wrong = |what| Err(format!("{} saw {what}", describe(&records[0])));
        match records.iter().find(|record| !record.kind.is_read()) {
            Some(writer) if span.first_end < writer.sent.into() => {
                return Err(format!("{} was seen before it was sent", describe(writer)));
            }
            Some(writer) if writer.kind == Kind::ExpiringWrite => {
                if span.last_start > span.first_end.saturating_add(rules.longest_life) {
                    return Err(format!("{} outlived its deadline", describe_span(&span)));
                }
                self.expiring.push((span, writer.sent.into()));
            }
            Some(_) => {}
            None if key >= rules.first_absent_key => return wrong("a value, but this key is never written"),
            None if write == WriteId::LOADED && rules.keys_loaded_in_doubt.binary_search(&key).is_ok() => {
                return Ok(());
            }
            None if write.is_before_run() && rules.loaded && write != WriteId::LOADED => {
                return wrong("a value of an earlier run, which loading had overwritten");
            }
            None if write.is_before_run() => span.first_end = 0,
            None if shared && write.part() != rules.part => {}
            None => return wrong("a write that had been refused"),
        }
        self.register.spans.push(span);
        Ok(())
    }

    /// A value may expire from its deadline until it has certainly been overwritten.
    fn add_expiries(&mut self, rules: &Rules) {
        if self.expiring.is_empty() || self.register.absences.is_empty() {
            return;
        }
        let spans = &mut self.register.spans;
        spans.sort_unstable_by_key(|span| span.last_start);
        let mut earliest_end_from = vec![NEVER; spans.len() + 1];
        for (index, span) in spans.iter().enumerate().rev() {
            earliest_end_from[index] = span.first_end.min(earliest_end_from[index + 1]);
        }
        for (span, sent) in &self.expiring {
            let later =
                spans.partition_point(|other| other.last_start <= span.first_end.max(span.last_start));
            let (start, end) = (span.last_start.max(sent + rules.shortest_life), earliest_end_from[later]);
            if start <= end {
                self.register.possible_deletes.push(Interval { start, end });
            }
        }
    }
}

fn interval(record: &Record) -> Interval {
    let end = if record.outcome == Outcome::Unknown { NEVER } else { record.ended.into() };
    Interval { start: record.sent.into(), end }
}

fn describe(record: &Record) -> String {
    let (sent, ended) = (seconds(record.sent.into()), seconds(record.ended.into()));
    format!("the {:?} from {sent:.6} s to {ended:.6} s", record.kind)
}

fn describe_span(span: &Span) -> String {
    let name = if span.write.is_before_run() {
        "the starting value".to_owned()
    } else {
        format!("the write sent at {:.6} s", seconds(span.write.sent()))
    };
    let (first_end, last_start) = (seconds(span.first_end), seconds(span.last_start));
    format!("{name} (in effect by {first_end:.6} s, and at or after {last_start:.6} s)")
}

fn explain(violation: &Violation) -> String {
    let between =
        |gone: &Interval| format!("between {:.6} s and {:.6} s", seconds(gone.start), seconds(gone.end));
    match violation {
        Violation::StaleValue { held, other } => {
            format!("{} came both before and after {}", describe_span(held), describe_span(other))
        }
        Violation::Resurrected { held, gone } => {
            format!("{} came both before and after the key was gone, {}", describe_span(held), between(gone))
        }
        Violation::Lost(gone) => {
            format!("reported absent {}, with no delete or expiry to explain it", between(gone))
        }
    }
}
