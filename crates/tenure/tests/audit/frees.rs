//! Compute nodes that fail in the middle of freeing space, which others then use again.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;

use rand::seq::IndexedRandom;
use tenure_audit::{Connection, Reply, is_retry_hint};

use crate::faults::Fault;
use crate::trial::*;

const POOL_BYTES: u64 = 64 * MIB;
const VALUE_BYTES: usize = 8000;
const WRITERS: usize = 4;
/// Together they fill two fifths of the pool.
const KEYS_EACH: usize = 800;

fn value(key: usize, version: u64) -> Vec<u8> {
    format!("{key:07}:{version:07};").repeat(VALUE_BYTES / 16).into()
}

/// Reads each key before it overwrites it, so that no lost value goes unseen.
struct Writer {
    entry: SocketAddr,
    /// The last acknowledged version of each key.
    versions: BTreeMap<usize, u64>,
}

impl Writer {
    /// Returns how many bytes were stored. The entry node never fails, but may hang up after a refusal.
    fn overwrite(&mut self, keys: Range<usize>) -> Option<usize> {
        let mut connection = Connection::open(self.entry, None, PATIENCE).unwrap();
        let keys: Vec<usize> = keys.collect::<Vec<_>>().sample(&mut rand::rng(), 64).copied().collect();
        keys.iter().for_each(|key| connection.queue(&["GET", &key.to_string()]));
        connection.flush().ok()?;
        let mut written = Vec::new();
        for key in keys {
            let (name, version) = (key.to_string(), self.versions.entry(key).or_default());
            match connection.receive().ok()? {
                Reply::Error(error) => {
                    assert!(is_retry_hint(&error), "{key}: {error}");
                    continue;
                }
                // A write whose outcome was unknown.
                reply if reply == Reply::Bulk(value(key, *version + 1)) => *version += 1,
                Reply::Nil => assert_eq!(*version, 0, "{key} was lost"),
                reply => assert!(reply == Reply::Bulk(value(key, *version)), "{key} is wrong"),
            }
            // The condition keeps a late write from undoing a newer one.
            let (old, new) = (value(key, *version), value(key, *version + 1));
            match *version {
                0 => connection.queue(&[b"SET", name.as_bytes(), &new, b"NX"]),
                _ => connection.queue(&[b"SET", name.as_bytes(), &new, b"IFEQ", &old]),
            }
            written.push(key);
        }
        connection.flush().ok()?;
        let mut bytes = 0;
        for key in written {
            match connection.receive().ok()? {
                Reply::Status(_) => {
                    *self.versions.get_mut(&key).unwrap() += 1;
                    bytes += VALUE_BYTES;
                }
                // The next read of the key accepts either outcome.
                Reply::Error(error) if error.starts_with("UNKNOWN ") => {}
                Reply::Error(error) => assert!(is_retry_hint(&error) || error.starts_with("OOM"), "{error}"),
                reply => assert_eq!(reply, Reply::Nil),
            }
        }
        Some(bytes)
    }
}

/// Slow links make a free take long enough for faults to fall inside it. A victim comes back, and what it had
/// sent arrives, only after the whole pool has been written again.
#[test]
fn a_free_that_arrives_late_harms_nothing() {
    let mut trial = Trial::start(3, |config| {
        (config.memory_bytes, config.cuttable_links) = (POOL_BYTES / 2, true);
        config.memory_flags = vec!["--delay".into(), "3ms".into()];
    });
    let (victims, entry) = (trial.compute_nodes(), trial.add_any_key_node());
    trial.settle();
    let recording = trial.record(|options| {
        options.largest_value = 2000;
        options.expected_errors.push("OOM the pool is full".into());
    });
    let (stored, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
    let await_stored = |bytes: u64| {
        let goal = stored.load(SeqCst) + bytes;
        until("puts are accepted", || stored.load(SeqCst) > goal || is_over.load(SeqCst));
    };
    thread::scope(|scope| {
        let _end = SetOnDrop(&is_over);
        for first in (0..WRITERS * KEYS_EACH).step_by(KEYS_EACH) {
            let (stored, is_over) = (&stored, &is_over);
            scope.spawn(move || {
                let _end = SetOnDrop(is_over);
                let mut writer = Writer { entry: entry.address, versions: BTreeMap::new() };
                while !is_over.load(SeqCst) {
                    stored.fetch_add(writer.overwrite(first..first + KEYS_EACH).unwrap_or(0) as u64, SeqCst);
                }
            });
        }
        await_stored(POOL_BYTES);
        for fault in Fault::shuffled(2).into_iter().filter(|fault| !matches!(fault, Fault::Leave)) {
            trial.settle();
            await_stored(POOL_BYTES / 4);
            let victim = *victims.choose(&mut rand::rng()).unwrap();
            fault.strike_until(&mut trial, victim, || await_stored(POOL_BYTES));
            trial.check();
        }
        await_stored(POOL_BYTES);
    });
    trial.judge(recording);
    let report = trial.check();
    let members = report["space"].as_object().unwrap().values();
    println!(
        "stranded segments: {:?}",
        members.map(|member| member["stranded"].to_string()).collect::<Vec<_>>()
    );
}
