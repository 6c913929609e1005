//! Judges a record against the promises.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::ops::Range;
use std::time::Duration;

use crate::linearizability::{Unexplained, explain};
use crate::record::{Operation, Outcome, Record};

const PROMISED_WAIT: Duration = Duration::from_secs(5);
/// The last is for a client that is watching, which must start again and not merely resend.
const RETRY_HINTS: [&str; 4] =
    ["MOVED ", "TRYAGAIN ", "CLUSTERDOWN ", "ERR the watched slot is out of reach"];
/// These tell an operator that data is lost, so no retry hint may say them without cause.
const ALARMS: [&str; 2] = ["is refused", "is damaged"];

#[derive(Debug, Default)]
pub struct Verdict {
    pub answered: usize,
    pub unknown_writes: usize,
    /// By the error's first word.
    pub refusals: BTreeMap<String, usize>,
    /// Not counting outages.
    pub longest_wait: Duration,
    /// Empty if every promise was kept.
    pub violations: Vec<String>,
}

pub fn is_retry_hint(error: &str) -> bool {
    RETRY_HINTS.iter().any(|hint| error.starts_with(hint))
        && !ALARMS.iter().any(|alarm| error.contains(alarm))
}

pub fn check(record: &Record) -> Verdict {
    let mut verdict = Verdict::default();
    let mut groups = BTreeMap::<u32, Vec<&Operation>>::new();
    for operation in &record.operations {
        groups.entry(operation.group).or_default().push(operation);
        match &operation.outcome {
            Outcome::Answered(_) => verdict.answered += 1,
            Outcome::Unknown(_) => verdict.unknown_writes += usize::from(!operation.request.is_read()),
            Outcome::Refused(error) => {
                let code = error.split(' ').next().unwrap_or_default();
                *verdict.refusals.entry(code.into()).or_default() += 1;
                if !is_retry_hint(error) && !record.expected_errors.iter().any(|part| error.contains(part)) {
                    verdict.violations.push(format!("an error that no fault explains: {operation:?}"));
                }
            }
        }
    }
    for (group, mut operations) in groups {
        operations.sort_by_key(|operation| (operation.sent, operation.client));
        if let Err(unexplained) = explain(&operations, record.clock_error_ms) {
            verdict.violations.push(describe(group, &operations, &unexplained));
        }
    }
    for wait in &record.waits {
        let length = time_outside(wait, &record.outages);
        verdict.longest_wait = verdict.longest_wait.max(length);
        if length > PROMISED_WAIT {
            verdict.violations.push(format!("a client waited {length:?}, during {wait:?}"));
        }
    }
    if !record.unreadable.is_empty() {
        verdict.violations.push(format!("{} groups could not be read back", record.unreadable.len()));
    }
    if verdict.answered == 0 {
        verdict.violations.push("nothing was answered".into());
    }
    verdict
}

fn time_outside(wait: &Range<u64>, outages: &[Range<u64>]) -> Duration {
    let overlap = |outage: &Range<u64>| outage.end.min(wait.end).saturating_sub(outage.start.max(wait.start));
    Duration::from_micros((wait.end - wait.start).saturating_sub(outages.iter().map(overlap).sum()))
}

fn describe(group: u32, operations: &[&Operation], unexplained: &Unexplained) -> String {
    let Unexplained { gave_up, at, state } = unexplained;
    let problem = if *gave_up { "could not be decided" } else { "is not linearizable" };
    let mut text = format!("group {group} {problem} at {at}, where it could hold {state:?}");
    let begun = operations.partition_point(|operation| operation.sent <= *at);
    for (index, operation) in operations[..begun].iter().enumerate() {
        if operation.ended == *at || index + 12 >= begun {
            let mark = if operation.ended == *at { '>' } else { ' ' };
            write!(text, "\n  {mark} {operation:?}").expect("a string takes any text");
        }
    }
    text
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for violation in self.violations.iter().take(5) {
            writeln!(out, "{violation}")?;
        }
        let Self { answered, unknown_writes, refusals, longest_wait, violations } = self;
        write!(out, "{answered} answered, {unknown_writes} writes unknown, refused {refusals:?}, ")?;
        write!(out, "longest wait {longest_wait:.2?}, {} violations", violations.len())
    }
}

#[cfg(test)]
mod tests;
