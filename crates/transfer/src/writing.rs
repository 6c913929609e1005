//! Writes that are safe to give up on.
//!
//! An unanswered request may still be in the kernel, a proxy or a frozen node, and arrive after the tool has ended. So
//! each write names the version that its key had just before. Whatever is written next, its own repetition included,
//! makes it void. [`crate::doubts`] decides whether one that may have been applied is sent again under a new version.

use std::time::Instant;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tenure_commands::WRITTEN_SINCE;
use tenure_resp::{Value, key_slot};

use crate::cluster::{Cluster, PATIENCE};
use crate::doubts::Doubts;

/// A worker remembers only so many versions, for all jobs together. A job asks for fewer once it has lost most of its own.
const MOST_KEYS_AT_ONCE: usize = 512;

/// Runs `command(index, is_repeat)`, with the version added, for each key. Returns the replies in order.
/// With no `doubts`, every write is taken to be safe to repeat.
pub(crate) fn write<'a>(
    cluster: &mut Cluster,
    keys: &[&Bytes],
    mut doubts: Option<Doubts<'_>>,
    command: impl Fn(usize, bool) -> Vec<&'a [u8]>,
) -> Result<Vec<Value>> {
    let slots_of = |indices: &[usize]| Vec::from_iter(indices.iter().map(|&index| key_slot(keys[index])));
    let (mut replies, mut unwritten) = (vec![Value::Null; keys.len()], Vec::from_iter((0..keys.len()).rev()));
    let (mut progressed_at, mut at_once) = (Instant::now(), MOST_KEYS_AT_ONCE);
    let mut is_repeat = vec![false; keys.len()];
    while !unwritten.is_empty() {
        let left = unwritten.len();
        let asked = Vec::from_iter(unwritten.drain(left.saturating_sub(at_once)..).rev());
        if let Some(doubts) = &mut doubts {
            doubts.look_before(cluster, &asked)?;
        }
        let answers = cluster.pipeline(&slots_of(&asked), |place, connection| {
            connection.queue(&[b"TENURE.VERSION", &keys[asked[place]][..]])
        })?;
        let (mut sent, mut versions) = (Vec::new(), Vec::new());
        for (index, answer) in asked.into_iter().zip(answers) {
            match answer {
                Value::Bulk(version) => {
                    sent.push(index);
                    versions.push(version);
                }
                refusal => replies[index] = refusal,
            }
        }
        let answers = cluster.pipeline_with_doubts(&slots_of(&sent), |place, connection| {
            connection
                .queue(&[&command(sent[place], is_repeat[sent[place]])[..], &[&versions[place]]].concat())
        })?;
        let mut doubted = Vec::new();
        for (index, (answer, may_have_applied)) in sent.into_iter().zip(answers).rev() {
            match answer {
                Value::Error(text) if text.starts_with(b"CHANGED") => {
                    is_repeat[index] = true;
                    match may_have_applied && doubts.is_some() {
                        true => doubted.push((index, text == WRITTEN_SINCE)),
                        false => unwritten.push(index),
                    }
                }
                answer => replies[index] = answer,
            }
        }
        if let Some(doubts) = doubts.as_ref().filter(|_| !doubted.is_empty()) {
            for (&(index, _), reply) in doubted.iter().zip(doubts.settle(cluster, &doubted)?) {
                match reply {
                    Some(reply) => replies[index] = reply,
                    None => unwritten.push(index),
                }
            }
        }
        if 2 * (left - unwritten.len()) < left.min(at_once) {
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
