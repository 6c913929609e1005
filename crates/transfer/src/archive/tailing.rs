//! Reading every partition's log. Each node has a thread and a connection, so one that is frozen holds up no other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use tenure_archive::Question;
use tenure_resp::Value;
use tracing::warn;

use super::{TICK, Term, Warnings};
use crate::cluster::is_passing;
use crate::connection::{Connection, Denied, WrongPassword, printable};
use crate::follow::lock;
use crate::log_page::{self, BYTES_WHEN_BEHIND, LogPage, USUAL_BYTES, first_slot, scattered};
use crate::slot_map::SlotMap;

/// For a partition with few writes. A busier one is asked as soon as it should have [`WORTH_ASKING_BYTES`].
const POLL_PERIOD: Duration = Duration::from_secs(1);
const WORTH_ASKING_BYTES: usize = USUAL_BYTES / 2;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A partition that is overdue by this much may have a new owner.
const MAP_PERIOD: Duration = Duration::from_millis(200);
/// So that clients' requests wait behind few.
const MOST_AT_ONCE: usize = 16;
/// While the store is slow or away, the rest waits in the owners' logs.
const MOST_WAITING_BYTES: usize = 256 << 20;
const FINAL_REFUSALS: [&[u8]; 3] = [b"GENERATION", b"ERR the cursor", b"NOPERM"];

struct Fleet {
    /// Those that have a thread.
    nodes: Mutex<BTreeSet<String>>,
    is_map_in_doubt: AtomicBool,
    map_asked_at: Mutex<Instant>,
}

pub(super) fn oversee(term: &Arc<Term>) {
    let (nodes, is_map_in_doubt) = Default::default();
    let fleet = Arc::new(Fleet { nodes, is_map_in_doubt, map_asked_at: Instant::now().into() });
    let mut known: Option<Arc<SlotMap>> = None;
    while !term.is_over() {
        let map = term.archiver.cluster.map().clone();
        if known.as_ref().is_none_or(|known| !Arc::ptr_eq(known, &map)) {
            // They can tell of a fleet that has been replaced whole.
            let seeds = term.archiver.args.options.cluster.iter().map(String::as_str);
            for node in
                map.nodes().into_iter().chain(seeds).filter(|&it| lock(&fleet.nodes).insert(it.into()))
            {
                let (node, fleet) = (node.to_owned(), fleet.clone());
                term.spawn(move |term| Tailer::new(term, &fleet, &node).run());
            }
            known = Some(map);
        }
        if lock(&term.due).iter().min().is_some_and(|due| due.elapsed() > MAP_PERIOD) && !is_full(term) {
            fleet.is_map_in_doubt.store(true, Relaxed);
        }
        sleep(TICK);
    }
}

fn is_full(term: &Term) -> bool {
    lock(&term.ledger).bytes() >= MOST_WAITING_BYTES
}

struct Tailer<'a> {
    term: &'a Term,
    fleet: &'a Fleet,
    node: &'a str,
    connection: Option<Connection>,
    map: Option<Arc<SlotMap>>,
    /// In order.
    owned: Vec<u16>,
    /// Their last answers stopped short of the log's end.
    behind: BTreeSet<u16>,
    /// By partition: when an answer last reached the log's end, and the bytes that have come since.
    progress: BTreeMap<u16, (Instant, usize)>,
    warnings: Warnings,
}

impl<'a> Tailer<'a> {
    fn new(term: &'a Term, fleet: &'a Fleet, node: &'a str) -> Tailer<'a> {
        let (connection, map, owned, behind, progress, warnings) = Default::default();
        Tailer { term, fleet, node, connection, map, owned, behind, progress, warnings }
    }

    fn run(mut self) {
        while !self.term.is_over() && self.follow_map() {
            match self.step() {
                Ok(true) => {}
                Ok(false) => sleep(TICK),
                // The password's file is read at the start, so whatever restarts this process takes up a new one.
                Err(error) if error.is::<Denied>() || error.is::<WrongPassword>() => self.term.fail(error),
                Err(error) => {
                    self.connection = None;
                    if !self.owned.is_empty() {
                        self.fleet.is_map_in_doubt.store(true, Relaxed);
                        self.warnings.give(&error);
                    }
                    sleep(RETRY_PAUSE);
                }
            }
            // A leaving node would wait for it to close.
            self.connection.take_if(|_| self.owned.is_empty());
        }
    }

    /// False once this thread is not needed.
    fn follow_map(&mut self) -> bool {
        // Under this lock, so that no map in which the node is back can be passed over.
        let (nodes, archiver) = (&mut *lock(&self.fleet.nodes), &self.term.archiver);
        let map = archiver.cluster.map().clone();
        if self.map.as_ref().is_none_or(|known| !Arc::ptr_eq(known, &map)) {
            let partitions = archiver.archive.partitions();
            let owned = (0..partitions).filter(|&it| map.owner(first_slot(it, partitions)) == self.node);
            let before = std::mem::replace(&mut self.owned, owned.collect());
            // H3: a new owner waits only briefly for readers.
            let due = &mut *lock(&self.term.due);
            for &gained in self.owned.iter().filter(|partition| before.binary_search(partition).is_err()) {
                due[usize::from(gained)] = due[usize::from(gained)].min(Instant::now());
            }
            self.progress.retain(|partition, _| self.owned.binary_search(partition).is_ok());
            self.map = Some(map);
        }
        let is_needed =
            !self.owned.is_empty() || archiver.args.options.cluster.iter().any(|it| it == self.node);
        is_needed || !nodes.remove(self.node)
    }

    fn connection(&mut self) -> Result<&mut Connection> {
        let connection =
            self.connection.take().map_or_else(|| self.term.archiver.cluster.connect(self.node), Ok)?;
        Ok(self.connection.insert(connection))
    }

    /// False if there was nothing to do.
    fn step(&mut self) -> Result<bool> {
        let (fleet, node) = (self.fleet, self.node);
        if fleet.is_map_in_doubt.load(Relaxed) && lock(&fleet.map_asked_at).elapsed() >= MAP_PERIOD {
            // First, so that a node which is down takes no other's turn.
            self.connection()?;
            let last_asked_at = std::mem::replace(&mut *lock(&fleet.map_asked_at), Instant::now());
            if last_asked_at.elapsed() >= MAP_PERIOD {
                let map = SlotMap::fetch(self.connection()?, node)?;
                *self.term.archiver.cluster.map() = Arc::new(map);
                fleet.is_map_in_doubt.store(false, Relaxed);
                return Ok(true);
            }
        }
        let (now, mut due) = (Instant::now(), Vec::new());
        let times = lock(&self.term.due);
        due.extend(self.owned.iter().map(|&it| (times[usize::from(it)], it)).filter(|(due, _)| *due <= now));
        drop(times);
        if due.is_empty() || is_full(self.term) {
            return Ok(false);
        }
        due.sort_unstable();
        let ledger = self.term.timed_ledger();
        let questions = Vec::from_iter(due.iter().take(MOST_AT_ONCE).map(|&(_, it)| ledger.question(it)));
        drop(ledger);
        self.poll(&questions).map(|()| true)
    }

    fn poll(&mut self, questions: &[Question]) -> Result<()> {
        let (archive, mut was_refused) = (&self.term.archiver.archive, false);
        for Question { partition, cursor, kept, .. } in questions {
            let bytes = if self.behind.contains(partition) { BYTES_WHEN_BEHIND } else { USUAL_BYTES };
            let slot = first_slot(*partition, archive.partitions());
            log_page::ask(self.connection()?, slot, archive.reader(), [cursor, kept], bytes);
        }
        for question in questions {
            let pause = match self.connection()?.receive()? {
                Value::Error(text) => {
                    self.take_refusal(&text);
                    was_refused = true;
                    RETRY_PAUSE
                }
                Value::Null => {
                    if lock(&self.term.ledger).take_gap(question) {
                        let partition = question.partition;
                        warn!(
                            partition,
                            "a gap: the log was freed before it was read, so this partition is copied afresh"
                        );
                    }
                    Duration::ZERO
                }
                reply => self.take_page(question, &LogPage::of(&reply)?),
            };
            lock(&self.term.due)[usize::from(question.partition)] = Instant::now() + pause;
        }
        // A connection is not served a slot again that it has been refused.
        self.connection.take_if(|_| was_refused);
        Ok(())
    }

    fn take_refusal(&mut self, text: &[u8]) {
        let error = anyhow!("{} answered TENURE.CHANGES with: {}", self.node, printable(text));
        if FINAL_REFUSALS.iter().any(|start| text.starts_with(start)) {
            self.term.fail(error);
        } else if !is_passing(text) {
            self.warnings.give(&error);
        }
        self.fleet.is_map_in_doubt.store(true, Relaxed);
    }

    /// Returns how long the next question can wait.
    fn take_page(&mut self, question: &Question, page: &LogPage<'_>) -> Duration {
        let (ledger, partitions) = (&mut *self.term.timed_ledger(), self.term.archiver.archive.partitions());
        let before = ledger.bytes();
        ledger.take_answer(question, page.cursor, page.told, &page.batches);
        let (since, bytes) = self.progress.entry(question.partition).or_insert((Instant::now(), 0));
        *bytes += ledger.bytes() - before;
        if !page.is_last {
            self.behind.insert(question.partition);
            return Duration::ZERO;
        }
        self.behind.remove(&question.partition);
        if page.told.is_none() {
            self.warnings
                .give(&anyhow!("no second is covered while {} doubts the cluster's time", self.node));
        }
        let pause = pause_after(std::mem::take(bytes), std::mem::replace(since, Instant::now()).elapsed());
        if question.cursor.is_empty() {
            // This spreads the partitions' turns over the period.
            POLL_PERIOD * u32::from(scattered(question.partition, partitions)) / u32::from(partitions)
        } else {
            pause
        }
    }
}

/// Until a log that has gained `bytes` in that `time` is worth asking for again. What is read before a cycle has passed
/// it needs no hold.
fn pause_after(bytes: usize, time: Duration) -> Duration {
    let time = time.clamp(RETRY_PAUSE, POLL_PERIOD);
    time.mul_f64(WORTH_ASKING_BYTES as f64 / bytes.max(1) as f64).clamp(RETRY_PAUSE, POLL_PERIOD)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_log_is_asked_for_at_even_intervals() {
        for (bytes_a_second, expected_ms) in [(0, 1000), (100 << 10, 1000), (512 << 10, 250), (10 << 20, 100)]
        {
            let mut pause = POLL_PERIOD;
            for _ in 0..3 {
                pause = pause_after((f64::from(bytes_a_second) * pause.as_secs_f64()) as usize, pause);
                assert_eq!(pause.as_millis(), expected_ms);
            }
        }
    }
}
