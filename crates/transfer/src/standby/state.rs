//! A standby's **state**: one of its cluster's own keys, which says how far it has come and which process may write it.

use std::fmt;
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Error, Result, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tenure_archive::Second;
use tenure_commands::{Database, StandbyKey};
use tenure_resp::{SLOT_COUNT, Value, key_slot, tag_of};

use super::marks;
use crate::cluster::Cluster;
use crate::connection::printable;
use crate::deadlines::time_of;
use crate::destination::delete;
use crate::follow::lock;
use crate::permit::Permit;
use crate::writing::{Bar, Runs, write};

const FORMAT: u8 = 1;
/// A change of the catalog has no version, so it is refused once it is this old (S86).
const CATALOG_TIME: Duration = Duration::from_secs(3);
const WAY_TIME: Duration = Duration::from_secs(15);
/// Over its delay. A running standby is about three seconds behind.
const WORRYING_LAG_SECONDS: u64 = 30;

/// It has the catalog's slot, where `DBSIZE` leaves the cluster's own keys out.
pub fn state_key() -> Bytes {
    StandbyKey::State.with_tag(Database::COUNT)
}

/// While it exists, writers that only follow stand aside. It only spares a slower process from losing every turn.
fn way_key() -> Bytes {
    Database::own_key(Database::COUNT.into(), "give-way")
}

/// It expires, in case this process dies.
pub(super) fn ask_for_way(cluster: &mut Cluster) -> Result<()> {
    let (key, deadline_ms) = (way_key(), (time_of(cluster)? + WAY_TIME.as_millis() as i64).to_string());
    write(cluster, &[&key], Runs::AtLeastOnce, |_, _| {
        vec![b"TENURE.LOAD", &key, b"0", deadline_ms.as_bytes(), b""]
    })
    .map(drop)
}

pub(super) fn must_give_way(cluster: &mut Cluster) -> Result<bool> {
    Ok(read_keys(cluster, &[way_key()])?[0].is_some())
}

/// It is never stored, and only has a version.
pub(super) fn fence_of(slot: u16) -> Bytes {
    Database::own_key(tag_of(slot), "fence")
}

/// The end of one commit, and so many batches of the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(super) struct Position {
    pub commit: u64,
    pub batches: usize,
}

/// The order of its fields is the stored format.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct State {
    /// Its id, or 0 once it has been demoted.
    pub archive: u64,
    /// The pool's. After an accepted loss, the rest may be untrue.
    pub generation: u64,
    /// Random for each term, and 0 when nobody is at work.
    pub writer: u64,
    /// So that it changes while the writer lives.
    pub beats: u64,
    pub is_promoted: bool,
    pub delay_seconds: u64,
    /// H18: each slot is at one of these two. `None` until a commit has been chosen to copy.
    pub done: Option<Position>,
    pub intended: Position,
    /// These partitions may hold anything. They are in order.
    pub uncopied: Vec<u16>,
    /// The others have every write that was answered before this.
    pub until: Second,
    pub catalog_until_ms: i64,
}

/// The values of some of the cluster's own keys.
pub(super) fn read_keys(cluster: &mut Cluster, keys: &[Bytes]) -> Result<Vec<Option<Bytes>>> {
    let slots = Vec::from_iter(keys.iter().map(|key| key_slot(key)));
    let replies = cluster
        .pipeline(&slots, |index, connection| connection.queue(&[b"TENURE.DUMP", &keys[index][..]]))?;
    let value = |reply: &Value| match (reply, reply.as_array()) {
        (Value::Null, _) => Ok(None),
        (_, Some([_, _, Value::Bulk(bytes)])) => Ok(Some(bytes.clone())),
        (Value::Error(text), _) => bail!("cannot read the standby's state: {}", printable(text)),
        _ => bail!("the reply to TENURE.DUMP is malformed"),
    };
    replies.iter().map(value).collect()
}

/// Gives each of them that value.
pub(super) fn write_keys(cluster: &mut Cluster, keys: &[Bytes], value: &[u8]) -> Result<()> {
    let load = |index: usize, _| vec![&b"TENURE.LOAD"[..], &keys[index], b"0", b"0", value];
    for reply in write(cluster, &Vec::from_iter(keys), Runs::AtLeastOnce, load)? {
        if let Value::Error(text) = reply {
            bail!("cannot write the standby's state: {}", printable(&text));
        }
    }
    Ok(())
}

impl State {
    pub fn read(cluster: &mut Cluster) -> Result<Option<State>> {
        read_keys(cluster, &[state_key()])?.remove(0).map(|bytes| State::decode(&bytes)).transpose()
    }

    pub fn decode(bytes: &[u8]) -> Result<State> {
        let fields = bytes.strip_prefix(&[FORMAT]).and_then(|fields| postcard::from_bytes(fields).ok());
        fields.context("the standby's state is damaged, or of a later release")
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![FORMAT]).expect("a vector takes anything")
    }

    /// `bar` sees the stored one first.
    fn write(&self, cluster: &mut Cluster, bar: impl Bar + 'static) -> Result<()> {
        cluster.bar = Some(Arc::new(bar));
        write_keys(cluster, &[state_key()], &self.encode())
    }

    pub fn is_whole(&self) -> bool {
        self.done.is_some() && self.uncopied.is_empty()
    }
}

/// The cause of an error: the state no longer names this term.
#[derive(Debug)]
pub(super) struct Displaced;

impl fmt::Display for Displaced {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("another process has taken the standby over")
    }
}

/// H20: it is asked once versions are fixed, so no write that it lets through can land after the next writer's fences.
struct Holding {
    writer: u64,
    /// As a term begins: the state that it replaces.
    or_else: Option<Option<State>>,
}

impl Bar for Holding {
    fn bars(&self, cluster: &mut Cluster, keys: &[&Bytes]) -> Result<Vec<bool>> {
        let is_ours = State::read(cluster)?.is_some_and(|stored| stored.writer == self.writer);
        ensure!(is_ours || self.or_else.is_some() && self.or_else == Some(marks::find(cluster)?), Displaced);
        Ok(vec![false; keys.len()])
    }
}

/// One process's right to write the standby, until another replaces its state.
pub(super) struct Term {
    writer: u64,
    state: Mutex<(State, Cluster)>,
    /// What another thread has found.
    failure: Mutex<Option<Error>>,
}

impl Term {
    pub fn begin(cluster: &Cluster, stored: Option<State>, state: State) -> Result<Arc<Term>> {
        assert!(stored.as_ref().is_none_or(|stored| !stored.is_promoted), "H45: a promotion is final");
        let (writer, mut cluster) = (rand::random::<u64>().max(1), cluster.clone());
        let catalog_until_ms = stored.as_ref().map_or(0, |stored| stored.catalog_until_ms);
        let state = State { writer, catalog_until_ms, ..state };
        state.write(&mut cluster, Holding { writer, or_else: Some(stored) })?;
        Ok(Arc::new(Term { writer, state: Mutex::new((state, cluster)), failure: None.into() }))
    }

    /// Once it returns, nothing that an earlier writer has sent can apply.
    pub fn fence_others(&self, cluster: &mut Cluster) -> Result<()> {
        delete(cluster, &Vec::from_iter((0..SLOT_COUNT).map(fence_of)))?;
        while time_of(cluster)? <= self.state().catalog_until_ms {
            sleep(CATALOG_TIME / 30);
        }
        Ok(())
    }

    /// A client whose writes fail once the term is over.
    pub fn client(&self, cluster: &Cluster) -> Cluster {
        cluster.barred_by(Holding { writer: self.writer, or_else: None })
    }

    pub fn fail(&self, error: Error) {
        lock(&self.failure).get_or_insert(error);
    }

    /// Only spares work: the cluster itself refuses the writes of a term that is over.
    pub fn check(&self) -> Result<()> {
        lock(&self.failure).take().map_or(Ok(()), Err)
    }

    pub fn state(&self) -> State {
        lock(&self.state).0.clone()
    }

    pub fn save(&self, change: impl FnOnce(&mut State)) -> Result<()> {
        let (state, cluster) = &mut *lock(&self.state);
        change(state);
        state.beats += 1;
        state.write(cluster, Holding { writer: self.writer, or_else: None })
    }

    /// For changes of the catalog. Each look at it tells the next writer how long to wait.
    pub fn permit(self: &Arc<Term>) -> Permit {
        let term = self.clone();
        Permit::new(move || {
            let until_ms = time_of(&mut lock(&term.state).1)? + CATALOG_TIME.as_millis() as i64;
            term.save(|state| state.catalog_until_ms = until_ms.max(state.catalog_until_ms))
                .map(|()| CATALOG_TIME)
        })
    }
}

/// A standby as `tenure status` and the metrics show it.
#[derive(Default, Serialize)]
pub struct Summary {
    pub promoted: bool,
    /// It has every write that was answered before this Unix second. `None` while any partition is being copied, and after a loss.
    pub until: Option<Second>,
    /// Its cluster has accepted a loss, or its pool was renamed, since it was copied.
    pub has_lost: bool,
    /// How long ago that was, by this machine's clock.
    pub lag_seconds: Option<u64>,
    pub delay_seconds: u64,
    pub partitions_to_copy: usize,
}

impl Summary {
    /// From the value of [`state_key`], and the pool's present generation.
    pub fn decode(bytes: &[u8], generation: u64) -> Result<Summary> {
        let state = State::decode(bytes)?;
        ensure!(state.archive != 0, "this cluster is not a standby");
        Ok(Summary::of(&state, generation))
    }

    pub(super) fn of(state: &State, generation: u64) -> Summary {
        let has_lost = state.generation < generation;
        let until = Some(state.until).filter(|_| state.is_whole() && !has_lost);
        Summary {
            promoted: state.is_promoted,
            until,
            has_lost,
            lag_seconds: until
                .filter(|_| !state.is_promoted)
                .map(|until| Second::now().less(until.0.into()).0.into()),
            delay_seconds: state.delay_seconds,
            partitions_to_copy: state.uncopied.len(),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.has_lost {
            return formatter.write_str(match self.promoted {
                true => "Standby: promoted. It has since accepted a loss, or its pool was renamed",
                false => "! the standby has accepted a loss, or its pool was renamed; `tenure standby` copies it afresh",
            });
        }
        let Some(until) = self.until else {
            return write!(
                formatter,
                "! the standby is not whole: {} partitions are still to be copied",
                self.partitions_to_copy
            );
        };
        let Some(lag) = self.lag_seconds else {
            return write!(formatter, "Standby: promoted, with every write before {until}");
        };
        write!(formatter, "Standby: {lag} s behind, with every write before {until}")?;
        if self.delay_seconds > 0 {
            write!(
                formatter,
                "; its delay is {}",
                humantime::format_duration(Duration::from_secs(self.delay_seconds))
            )?;
        }
        if lag >= self.delay_seconds + WORRYING_LAG_SECONDS {
            write!(
                formatter,
                "\n! the standby is not keeping up: see whether `tenure standby` and `tenure archive` run"
            )?;
        }
        Ok(())
    }
}
