//! An import's keys, in an order that is cheap to write.
//!
//! Tenure commits a batch with one append for each partition in it. In `SCAN` order that is one append a key,
//! so many names are listed ahead and sorted by slot.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::mpsc::{IntoIter, sync_channel};
use std::thread::Scope;

use anyhow::Result;
use bytes::Bytes;
use tenure_commands::Database;
use tenure_resp::key_slot;

use crate::node::Node;

/// The memory for the names that are sorted together.
const WINDOW_BYTES: usize = 32 * 1024 * 1024;
/// What a listed key takes besides its name.
pub(crate) const KEY_OVERHEAD_BYTES: usize = 96;
const JOB_KEYS: usize = 256;

/// One database of one of the source's servers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Place {
    pub node: usize,
    pub database: Database,
}

impl Place {
    /// The key as the cluster stores it.
    pub fn stored(self, key: &Bytes) -> Bytes {
        match self.database.stored(key) {
            Cow::Borrowed(_) => key.clone(),
            Cow::Owned(stored) => stored.into(),
        }
    }
}

/// Keys of neighbouring slots, as the source names them.
pub(crate) struct Job {
    pub place: Place,
    pub keys: Vec<Bytes>,
}

/// Each place that has more keys, with its cursor.
type Unfinished = VecDeque<(Place, Node, String)>;

/// Lists the sources' keys on a thread of its own, a window ahead of whoever takes the jobs.
pub(crate) fn list_ahead<'scope>(
    scope: &'scope Scope<'scope, '_>,
    sources: Vec<(Place, Node)>,
) -> IntoIter<Result<Job>> {
    let (sender, jobs) = sync_channel(WINDOW_BYTES / KEY_OVERHEAD_BYTES / JOB_KEYS);
    let mut unfinished: Unfinished =
        sources.into_iter().map(|(place, source)| (place, source, "0".to_owned())).collect();
    scope.spawn(move || {
        while !unfinished.is_empty() {
            match list_window(&mut unfinished) {
                Ok(jobs) => jobs.into_iter().try_for_each(|job| sender.send(Ok(job)))?,
                Err(error) => return sender.send(Err(error)),
            }
        }
        Ok(())
    });
    jobs.into_iter()
}

fn list_window(unfinished: &mut Unfinished) -> Result<Vec<Job>> {
    let (mut window, mut bytes) = (Vec::new(), 0);
    while bytes < WINDOW_BYTES
        && let Some((place, mut source, cursor)) = unfinished.pop_front()
    {
        let (keys, next) = source.using(|source| source.select(place.database)?.scan(&cursor))?;
        bytes += keys.iter().map(|key| key.len() + KEY_OVERHEAD_BYTES).sum::<usize>();
        window.extend(keys.into_iter().map(|key| (place, key)));
        unfinished.extend(next.map(|next| (place, source, next)));
    }
    Ok(jobs_of(window))
}

/// Cuts keys, each with its place, into jobs.
pub(crate) fn jobs_of(keys: Vec<(Place, Bytes)>) -> Vec<Job> {
    let mut window = Vec::from_iter(keys.into_iter().map(|(place, key)| (place, key_slot(&key), key)));
    window.sort_unstable_by_key(|&(place, slot, _)| (place, slot));

    let runs = window.chunk_by(|one, other| one.0 == other.0).flat_map(|run| run.chunks(JOB_KEYS));
    let jobs =
        runs.map(|run| Job { place: run[0].0, keys: run.iter().map(|entry| entry.2.clone()).collect() });
    // Bit-reversed order spreads the jobs in flight over the nodes of both sides.
    let mut jobs: Vec<_> = jobs.enumerate().collect();
    jobs.sort_unstable_by_key(|(index, _)| index.reverse_bits());
    jobs.into_iter().map(|(_, job)| job).collect()
}
