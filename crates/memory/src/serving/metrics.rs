//! What a memory node answers on its port for monitoring.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tenure_host::monitoring::{Monitored, exposition};
use tenure_verbs::wire::Request;

use super::Node;
use crate::storage::{COMMIT_MICROSECONDS, Meters};

const TRAFFIC_GAP: Duration = Duration::from_millis(250);
const STARTING: &str = "reading the journal";

#[derive(Default)]
pub struct Traffic {
    pub reads: Cell<u64>,
    pub bytes_in: Cell<u64>,
    pub bytes_out: Cell<u64>,
}

/// Lets another thread, which knows what the array is for, hold readiness back.
#[derive(Debug, Default)]
pub struct Standing {
    /// Set once the node answers verbs.
    pub recovered: OnceLock<()>,
    pub is_out_of_service: AtomicBool,
    /// How many bytes it has received, as of a moment ago.
    pub bytes_in: AtomicU64,
}

/// The node is missing until it has recovered.
#[derive(Clone)]
pub struct Subject(pub(super) Rc<OnceCell<Rc<Node>>>, pub(super) Arc<Standing>);

impl Subject {
    pub(super) async fn tell_of_traffic(self) {
        loop {
            tenure_host::sleep(TRAFFIC_GAP).await;
            self.0.get().inspect(|node| self.1.bytes_in.store(node.traffic.bytes_in.get(), Relaxed));
        }
    }
}

impl Monitored for Subject {
    async fn metrics(&self) -> Result<String, &'static str> {
        let node = self.0.get().ok_or(STARTING)?;
        Ok(readings(node) + &commit_times(&node.storage.meters))
    }

    /// A node whose disk has failed has exited.
    async fn health(&self) -> Result<(), &'static str> {
        Ok(())
    }

    async fn readiness(&self) -> Result<(), &'static str> {
        let node = self.0.get().ok_or(STARTING)?;
        (node.storage.unloaded_bytes() == 0).then_some(()).ok_or("loading the array")?;
        (!self.1.is_out_of_service.load(Relaxed))
            .then_some(())
            .ok_or("the pool cannot spare a memory node yet")
    }
}

#[rustfmt::skip]
fn readings(node: &Node) -> String {
    let (storage, meters, traffic) = (&node.storage, &node.storage.meters, &node.traffic);
    let [reads, bytes_out] = [&node.shortcut.reads, &node.shortcut.bytes_out].map(|count| count.load(Relaxed));
    let rows = [
        ("connections", node.connections.borrow().len() as u64, "Admitted links, which may share a connection"),
        ("reads_total", traffic.reads.get() + reads, "READ verbs received"),
        ("mutations_total", storage.synced_count(), "Mutations synced since the disk was formatted"),
        ("bytes_in_total", traffic.bytes_in.get() + reads * Request::BYTES as u64, "Bytes received"),
        ("bytes_out_total", traffic.bytes_out.get() + bytes_out, "Bytes sent"),
        ("queued_mutations", storage.queue_length(), "Mutations accepted and not yet answered"),
        ("journal_written_bytes_total", meters.journal_bytes.get(), "Bytes that commits wrote to the disk"),
        ("written_back_bytes_total", meters.write_back_bytes.get(), "Bytes that also went to the image file"),
        ("placed_bytes_total", meters.placed_bytes.get(), "Bytes that went only to the image file"),
        ("journal_bytes", storage.journal_bytes(), "The journal's length"),
        ("journal_used_bytes", storage.journal_used_bytes(), "The part of the journal that cannot be reused yet"),
        ("journal_stalls_total", meters.stalls.get(), "Commits that waited for room in the journal"),
        ("size_bytes", node.options.size, "The array's length"),
        ("unloaded_bytes", storage.unloaded_bytes(), "The part of the array that is still to be loaded after a start"),
    ];
    let expose = |(name, value, help): (&str, u64, &str)| {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        exposition(&format!("tenure_memory_{name}"), kind, help, [("", value)])
    };
    rows.map(expose).concat()
}

fn commit_times(meters: &Meters) -> String {
    let (mut samples, mut count) = (Vec::new(), 0);
    for (bound, commits) in COMMIT_MICROSECONDS.into_iter().zip(&meters.commits) {
        let bound = if bound == u64::MAX { "+Inf".to_owned() } else { (bound as f64 / 1e6).to_string() };
        count += commits.get();
        samples.push((format!("_bucket{{le=\"{bound}\"}}"), count as f64));
    }
    samples.push(("_sum".to_owned(), meters.commit_time.get().as_secs_f64()));
    samples.push(("_count".to_owned(), count as f64));
    exposition("tenure_memory_commit_seconds", "histogram", "The time of a commit's write and sync", samples)
}
