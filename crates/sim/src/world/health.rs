//! Counts changes of owner, and takeovers from owners that no fault has touched, by reading the nodes' logs.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::net::SocketAddrV4;
use std::time::Duration;

use tracing::field::{Field, Visit};

use super::MachineId;

/// A fault excuses takeovers for this long after it has ended.
const AFTERMATH: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Health {
    harmed_until: RefCell<BTreeMap<MachineId, Duration>>,
    all_harmed_until: Cell<Option<Duration>>,
    /// The latest takeover from an owner that was harmed.
    succeeded_at: Cell<Option<Duration>>,
    /// When each machine first failed to get a partition, since anybody last got it.
    failures: RefCell<BTreeMap<u64, BTreeMap<MachineId, Duration>>>,
    pub takeovers_from_the_healthy: Cell<u64>,
    /// From anybody, or from nobody.
    pub takeovers: Cell<u64>,
    pub handovers: Cell<u64>,
    /// The machine that last got each partition.
    pub owners: RefCell<BTreeMap<u64, MachineId>>,
}

impl Health {
    /// Its process is dead or paused, or its own connections are troubled. A memory node's faults harm no other machine.
    pub fn harm(&self, machine: MachineId, until: Duration) {
        let mut harmed = self.harmed_until.borrow_mut();
        harmed.entry(machine).and_modify(|end| *end = until.max(*end)).or_insert(until);
    }

    pub fn harm_all(&self, now: Duration) {
        self.all_harmed_until.set(Some(now));
    }

    pub fn mend(&self, now: Duration, is_mended: impl Fn(MachineId) -> bool) {
        let mut harmed = self.harmed_until.borrow_mut();
        harmed
            .iter_mut()
            .filter(|(machine, _)| is_mended(**machine))
            .for_each(|(_, end)| *end = now.min(*end));
    }

    pub fn read(&self, event: &tracing::Event<'_>, writer: MachineId, now: Duration) {
        let mut line = Line::default();
        event.record(&mut line);
        match line.message.as_str() {
            "received a partition" => self.handovers.update(|count| count + 1),
            "took over a partition" | "took an unowned partition" => self.takeovers.update(|count| count + 1),
            "a partition did not change hands" => {
                self.failures.borrow_mut().entry(line.partition).or_default().entry(writer).or_insert(now);
                return;
            }
            _ => return,
        }
        let last_owner = self.owners.borrow_mut().insert(line.partition, writer);
        let failures = self.failures.borrow_mut().remove(&line.partition).unwrap_or_default();
        let Some(machine) = line.from else { return };
        let harmed_until = self.harmed_until.borrow().get(&machine).copied().max(self.all_harmed_until.get());
        let is_recent = |end: Option<Duration>| end.is_some_and(|end| now.saturating_sub(AFTERMATH) <= end);
        // All the heirs of a failed owner can lose their race. The seats then name one that never had the partition.
        // An heir that is deposed while it loads fails too, but only after its rival has begun.
        let began = now.saturating_sub(Duration::from_millis(line.took_ms));
        let had_lost = last_owner != Some(machine) && failures.get(&machine).is_some_and(|&at| at <= began);
        let is_second_try = had_lost && is_recent(self.succeeded_at.get());
        if is_recent(harmed_until) {
            self.succeeded_at.set(Some(now));
        } else if !is_second_try {
            self.takeovers_from_the_healthy.update(|count| count + 1);
        }
    }
}

#[derive(Default)]
struct Line {
    message: String,
    from: Option<MachineId>,
    partition: u64,
    took_ms: u64,
}

impl Visit for Line {
    fn record_str(&mut self, field: &Field, value: &str) {
        if let ("from", Ok(address)) = (field.name(), value.parse::<SocketAddrV4>()) {
            self.from = Some(MachineId(address.ip().to_bits() as u16));
        }
    }

    fn record_u64(&mut self, field: &Field, value: u64) {
        match field.name() {
            "partition" => self.partition = value,
            "took_ms" => self.took_ms = value,
            _ => {}
        }
    }

    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        if field.name() == "message" {
            self.message = format!("{value:?}");
        }
    }
}
