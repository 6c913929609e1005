//! Writes that are safe to give up on.
//!
//! An unanswered request may still be in the kernel, a proxy or a frozen node, and arrive after the tool has ended. So
//! each write names the version that its key had just before. Whatever is written next, its own repetition included,
//! makes it void.
//!
//! A load also has a number, so that its repetition gets its first answer (S18). Only one that was answered `CHANGED`, and so
//! has not applied and never will, is sent again under a new version and number.

use std::hash::{BuildHasher, RandomState};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use tenure_resp::{Value, key_slot};

use crate::cluster::{Cluster, PATIENCE};
use crate::deadlines::time_of;

/// A worker remembers only so many versions, for all jobs together. A job asks for fewer once it has lost most of its own.
const MOST_KEYS_AT_ONCE: usize = 512;
/// The cleaner takes a while to free what has been deleted.
const ROOM_PATIENCE: Duration = Duration::from_secs(30);
const ROOM_PAUSE: Duration = Duration::from_millis(200);
/// How 65813d0e refuses `TENURE.BEFORE`, in each of its three commands.
const UNKNOWN_OPTION: [&[u8]; 3] =
    [b"ERR Unknown option", b"ERR syntax error", b"ERR settings cannot be changed"];

/// Keeps some keys from being written. It is asked once their versions are fixed, so its answer holds for the write.
pub(crate) trait Bar: Send + Sync {
    fn bars(&self, cluster: &mut Cluster, keys: &[&Bytes]) -> Result<Vec<bool>>;

    /// Whether a full pool is worth waiting for, since the tool's own writes free space.
    fn has_made_room(&self) -> bool {
        false
    }
}

/// One job, which has all the answers to a pipeline before it sends the next.
pub(crate) struct Sender {
    id: u64,
    next_number: usize,
    /// The cluster's time at some instant.
    clock: Option<(u64, Instant)>,
}

impl Default for Sender {
    fn default() -> Sender {
        // The protocol's integers are signed.
        Sender { id: RandomState::new().hash_one(()) >> 1, next_number: 0, clock: None }
    }
}

pub(crate) fn cluster_time(cluster: &mut Cluster) -> Result<u64> {
    let (unix_ms, at) = match cluster.sender.clock {
        Some(clock) => clock,
        None => (time_of(cluster)? as u64, Instant::now()),
    };
    cluster.sender.clock = Some((unix_ms, at));
    Ok(unix_ms + at.elapsed().as_millis() as u64)
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Runs {
    Once,
    /// Nothing else uses the cluster.
    AtLeastOnce,
}

/// Runs `command(index, is_repeat)`, with the version added, for each key. Returns the replies in order, and null for
/// a key that is barred.
pub(crate) fn write<'a>(
    cluster: &mut Cluster,
    keys: &[&Bytes],
    runs: Runs,
    command: impl Fn(usize, bool) -> Vec<&'a [u8]>,
) -> Result<Vec<Value>> {
    let slots_of = |indices: &[usize]| Vec::from_iter(indices.iter().map(|&index| key_slot(keys[index])));
    let (mut replies, mut unwritten) = (vec![Value::Null; keys.len()], Vec::from_iter((0..keys.len()).rev()));
    let (mut progressed_at, mut at_once) = (Instant::now(), MOST_KEYS_AT_ONCE);
    let mut is_repeat = vec![false; keys.len()];
    while !unwritten.is_empty() {
        let left = unwritten.len();
        let asked = Vec::from_iter(unwritten.drain(left.saturating_sub(at_once)..).rev());
        let now_ms = (runs == Runs::Once).then(|| cluster_time(cluster)).transpose()?;
        let answers = cluster.pipeline(&slots_of(&asked), |place, connection| {
            connection.queue(&[b"TENURE.VERSION", &keys[asked[place]][..]])
        })?;
        let barred = match cluster.bar.clone() {
            Some(bar) => bar.bars(cluster, &Vec::from_iter(asked.iter().map(|&index| keys[index])))?,
            None => vec![false; asked.len()],
        };
        let (mut sent, mut versions) = (Vec::new(), Vec::new());
        for ((index, answer), is_barred) in asked.into_iter().zip(answers).zip(barred) {
            match answer {
                _ if is_barred => {}
                Value::Bulk(version) => {
                    sent.push(index);
                    versions.push(version);
                }
                refusal => replies[index] = refusal,
            }
        }
        cluster.permit.check()?;
        let Sender { id, next_number: first, .. } = cluster.sender;
        cluster.sender.next_number += sent.len();
        let answers = cluster.pipeline_counting(&slots_of(&sent), |place, open_tries, connection| {
            let sending =
                now_ms.map(|now_ms| [id, (first + place) as u64, now_ms, first as u64, open_tries.into()]);
            let sending = Vec::from_iter(sending.iter().flatten().map(u64::to_string));
            let mut arguments = command(sent[place], is_repeat[sent[place]]);
            arguments.push(&versions[place]);
            arguments.extend(sending.iter().map(String::as_bytes));
            connection.queue(&arguments)
        })?;
        let awaits_room = cluster.bar.as_ref().is_some_and(|bar| bar.has_made_room())
            && progressed_at.elapsed() < ROOM_PATIENCE;
        let mut is_full = false;
        for (index, answer) in sent.into_iter().zip(answers).rev() {
            match answer {
                Value::Error(text) if awaits_room && text.starts_with(b"OOM") => {
                    is_full = true;
                    unwritten.push(index);
                }
                Value::Error(text) if text.starts_with(b"CHANGED") => {
                    is_repeat[index] = true;
                    unwritten.push(index);
                }
                answer => replies[index] = answer,
            }
        }
        if is_full {
            sleep(ROOM_PAUSE);
        } else if 2 * (left - unwritten.len()) < left.min(at_once) {
            at_once = at_once.div_ceil(2);
        }
        if unwritten.len() < left {
            progressed_at = Instant::now();
        }
        ensure!(
            progressed_at.elapsed() < PATIENCE,
            "others have kept writing the same keys for {PATIENCE:?}; stop them, or lower --jobs"
        );
    }
    Ok(replies)
}

/// S86: changes a library or a setting, unless the cluster finds that the permit has ended.
pub(crate) fn change_catalog(cluster: &mut Cluster, command: &[&[u8]]) -> Result<Value> {
    while cluster.permit.left()?.is_some() {
        // In this order, a pause makes it no later.
        let end_ms = time_of(cluster)? + cluster.permit.left()?.unwrap_or_default().as_millis() as i64;
        match cluster.ask(&[command, &[b"TENURE.BEFORE", end_ms.to_string().as_bytes()]].concat())? {
            Value::Error(text) if text.starts_with(b"LATE") => {}
            Value::Error(text) if UNKNOWN_OPTION.iter().any(|start| text.starts_with(start)) => bail!(
                "the cluster that is being written is too old to refuse a late change of functions or settings; upgrade it first"
            ),
            reply => return Ok(reply),
        }
    }
    cluster.ask(command)
}
