//! Copying partitions whole: all jobs for those that have no base, and one slow job to renew the others.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use tenure_archive::{Change, Ledger, Pin, Subject, Value};

use super::{TICK, Term, Warnings};
use crate::cluster::Cluster;
use crate::connection::Denied;
use crate::follow::lock;
use crate::log_page::{first_slot, scattered};
use crate::pace::Pace;
use crate::record::is_copied;
use crate::snapshot::{self, Portion};

/// A rewind reads the indexes since each base, and no commit since one can be deleted.
const LONGEST_LIFE: Duration = Duration::from_secs(6 * 3600);
/// Of `--rate`. No second goes uncovered while a renewal waits.
const RENEWAL_PARTS: u64 = 8;
/// The rest of the archiver's memory is for batches, which cannot wait as long.
const MOST_WAITING_BYTES: usize = 96 << 20;
/// An owner keeps no snapshot for a second after it has run out of room.
const PAUSE: Duration = Duration::from_millis(250);

pub(super) fn start(term: &Arc<Term>) {
    let options = &term.archiver.args.options;
    let (pace, turn) = (Arc::new(Pace::unseen(options.rate)), Arc::new(AtomicU16::new(0)));
    for _ in 0..options.jobs {
        let (pace, turn) = (pace.clone(), turn.clone());
        term.spawn(move |term| copy_each(term, &pace, &turn, Ledger::lacks_base));
    }
    let (pace, life) = (Pace::unseen(options.rate.div_ceil(RENEWAL_PARTS)), LONGEST_LIFE.min(term.keep / 2));
    term.spawn(move |term| {
        copy_each(term, &pace, &AtomicU16::new(0), |ledger, partition| {
            !ledger.lacks_base(partition) && ledger.age_of_base(partition) >= Some(life.as_secs())
        });
    });
}

fn copy_each(term: &Term, pace: &Pace, turn: &AtomicU16, is_due: impl Fn(&Ledger, u16) -> bool) {
    let (partitions, mut warnings) = (term.archiver.archive.partitions(), Warnings::default());
    let mut cluster = term.archiver.cluster.clone();
    while !term.is_over() {
        let mut ledger = lock(&term.ledger);
        let next = (0..partitions).map(|_| scattered(turn.fetch_add(1, Relaxed), partitions)).find_map(
            |partition| Some((partition, is_due(&ledger, partition).then(|| ledger.begin_base(partition))??)),
        );
        drop(ledger);
        if let Some((partition, pin)) = next {
            match copy(term, &mut cluster, pace, partition, pin) {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) if error.is::<Denied>() => term.fail(error),
                Err(error) => warnings.give(&error),
            }
            lock(&term.ledger).abandon_base(pin);
        }
        // It closes the connections, for which a leaving node would wait.
        cluster = term.archiver.cluster.clone();
        sleep(PAUSE);
    }
}

/// False if it must be begun again.
fn copy(term: &Term, cluster: &mut Cluster, pace: &Pace, partition: u16, pin: Pin) -> Result<bool> {
    let (slot, mut is_first) = (first_slot(partition, term.archiver.archive.partitions()), true);
    snapshot::read(cluster, slot, pace, |Portion { records, pages }, is_last| {
        let keys = records.iter().filter(|record| is_copied(&record.key)).map(|record| Change {
            subject: Subject::Key(&record.key),
            value: Some(Value { kind: record.kind, deadline_ms: record.deadline_ms, bytes: &record.value }),
        });
        let changes = Vec::from_iter(keys.chain(pages.iter().map(|(id, bytes)| Change {
            subject: Subject::Page { collection: id.collection, number: id.number },
            value: Some(Value { kind: 0, deadline_ms: 0, bytes }),
        })));
        let is_wanted = lock(&term.ledger).take_portion(pin, &changes, is_last);
        // H7: the base counts from the next answer that reaches the log's end.
        if std::mem::take(&mut is_first) {
            lock(&term.due)[usize::from(partition)] = Instant::now();
        }
        while lock(&term.ledger).bytes() >= MOST_WAITING_BYTES && !term.is_over() {
            sleep(TICK);
        }
        Ok(is_wanted && !term.is_over())
    })
}
