//! Loads whose replies were lost, and whose versions have since ended.
//!
//! Such a load can no longer apply, but it may have, and an application may have written the key since. So it is repeated
//! only if the key is as it was before, and its owner knows of no write. See `journal/bugs/B01-late-writes-of-tools.md`.

use anyhow::{Result, bail};
use bytes::Bytes;
use tenure_commands::digest_of;
use tenure_resp::{Value, key_slot};

use crate::cluster::Cluster;
use crate::deadlines::time_of;
use crate::record::Record;

pub(crate) const LEFT_ALONE: &str =
    "its write got no reply and may not have applied; the key has changed since, so it was left as it is";

#[derive(Clone, Debug, PartialEq)]
enum State {
    Absent,
    /// Such as a damaged value, which any write would have replaced.
    Unreadable,
    /// A deadline, or 0, and a digest.
    Holds(i64, Bytes),
}

impl State {
    fn of(record: &Record) -> State {
        State::Holds(record.deadline_ms as i64, digest_of(record.kind, &record.value).into())
    }

    /// Whether a key that nobody wrote could have come from this state to `later`.
    fn leads_to(&self, later: &State, now_ms: i64) -> bool {
        let has_expired = matches!(self, State::Holds(deadline_ms @ 1.., _) if *deadline_ms <= now_ms);
        self == later || has_expired && *later == State::Absent
    }
}

pub(crate) struct Doubts<'a> {
    records: &'a [Record],
    /// If not, a key that exists is kept, whoever wrote it.
    replaces: bool,
    before: Vec<State>,
}

impl Doubts<'_> {
    pub fn new(records: &[Record], replaces: bool) -> Doubts<'_> {
        Doubts { records, replaces, before: vec![State::Absent; records.len()] }
    }

    /// Comes before the keys' versions are asked for, since it ends them.
    pub fn look_before(&mut self, cluster: &mut Cluster, indices: &[usize]) -> Result<()> {
        if self.replaces {
            for (&index, state) in indices.iter().zip(self.look(cluster, indices)?) {
                self.before[index] = state;
            }
        }
        Ok(())
    }

    /// Takes each load's index, and whether its key is known to have been written. Returns what stands for its reply,
    /// or `None` if it is to be repeated.
    pub fn settle(&self, cluster: &mut Cluster, loads: &[(usize, bool)]) -> Result<Vec<Option<Value>>> {
        let states = self.look(cluster, &Vec::from_iter(loads.iter().map(|&(index, _)| index)))?;
        let now_ms = time_of(cluster)?;
        let settle = |(&(index, was_written), state): (&(usize, bool), State)| {
            if State::of(&self.records[index]).leads_to(&state, now_ms) {
                Some(Value::Status("OK".into()))
            } else if !self.replaces && matches!(state, State::Holds(..)) {
                Some(Value::Null)
            } else if !was_written && self.before[index].leads_to(&state, now_ms) {
                None
            } else {
                Some(Value::Error(LEFT_ALONE.into()))
            }
        };
        Ok(loads.iter().zip(states).map(settle).collect())
    }

    fn look(&self, cluster: &mut Cluster, indices: &[usize]) -> Result<Vec<State>> {
        let key = |place: usize| &self.records[indices[place]].key[..];
        let slots = Vec::from_iter((0..indices.len()).map(|place| key_slot(key(place))));
        let replies = cluster
            .pipeline(&slots, |place, connection| connection.queue(&[b"TENURE.DIGEST", key(place)]))?;
        let state = |reply: &Value| match (reply, reply.as_array()) {
            (Value::Null, _) => Ok(State::Absent),
            (Value::Error(_), _) => Ok(State::Unreadable),
            (_, Some([Value::Integer(deadline_ms), Value::Bulk(digest)])) => {
                Ok(State::Holds(*deadline_ms, digest.clone()))
            }
            _ => bail!("the reply to TENURE.DIGEST is malformed"),
        };
        replies.iter().map(state).collect()
    }
}
