//! What a standby keeps beside its [state](super::state), which is one key, and so goes with a flush or an accepted loss.
//!
//! Each mark is a copy of the state. They lie in the numbered databases' slots, where `DBSIZE` leaves such keys out.

use anyhow::{Result, ensure};
use bytes::Bytes;
use tenure_archive::Second;
use tenure_commands::{Database, StandbyKey};

use super::goal::target_key;
use super::state::{Displaced, State, read_keys, state_key, write_keys};
use crate::cluster::Cluster;
use crate::destination::delete;
use crate::writing::Bar;

/// They say whose standby this is. A flush removes them, with the keys that they speak of.
fn spare_keys() -> Vec<Bytes> {
    (1..Database::COUNT).map(|tag| StandbyKey::State.with_tag(tag)).collect()
}

/// H45: no flush removes these.
fn promotion_keys() -> Vec<Bytes> {
    (1..=Database::COUNT).map(|tag| StandbyKey::Promoted.with_tag(tag)).collect()
}

fn first_of(cluster: &mut Cluster, keys: &[Bytes]) -> Result<Option<State>> {
    read_keys(cluster, keys)?.into_iter().flatten().next().map(|bytes| State::decode(&bytes)).transpose()
}

/// The state, or what stands in for it.
pub(super) fn find(cluster: &mut Cluster) -> Result<Option<State>> {
    // In this order, since a promotion makes its marks before any application can flush its state.
    let stored = State::read(cluster)?;
    if let Some(state) = first_of(cluster, &promotion_keys())?.or(stored) {
        return Ok(Some(state));
    }
    // With no loss since it was written, a spare is what a flush has yet to remove.
    Ok(first_of(cluster, &spare_keys())?.filter(|spare| spare.generation < cluster.generation))
}

/// Lets writes through only while [`find`] gives this.
pub(super) struct Unchanged(pub Option<State>);

impl Bar for Unchanged {
    fn bars(&self, cluster: &mut Cluster, keys: &[&Bytes]) -> Result<Vec<bool>> {
        ensure!(find(cluster)? == self.0, Displaced);
        Ok(vec![false; keys.len()])
    }
}

/// They have no position, which would soon be untrue.
pub(super) fn write_spares(cluster: &mut Cluster, state: &State) -> Result<()> {
    let &State { archive, generation, delay_seconds, .. } = state;
    let spare = State { archive, generation, delay_seconds, until: Second(0), ..State::default() };
    write_keys(cluster, &spare_keys(), &spare.encode())
}

pub(super) fn write_promotion(cluster: &Cluster, promoted: &State) -> Result<()> {
    assert!(promoted.is_promoted, "H45: only a promotion is marked");
    write_keys(
        &mut cluster.barred_by(Unchanged(Some(promoted.clone()))),
        &promotion_keys(),
        &promoted.encode(),
    )
}

/// False after a promotion by 0.5.0.
pub(super) fn has_promotion(cluster: &mut Cluster) -> Result<bool> {
    Ok(first_of(cluster, &promotion_keys())?.is_some())
}

/// Leaves the standby of no archive, with its delay. The marks go last, so it is promoted until all is done.
pub(super) fn demote(cluster: &Cluster, promoted: &State) -> Result<()> {
    // An earlier release made none.
    write_promotion(cluster, promoted)?;
    let state = State { delay_seconds: promoted.delay_seconds, ..State::default() };
    let cluster = &mut cluster.barred_by(Unchanged(Some(promoted.clone())));
    write_keys(cluster, &[spare_keys(), vec![state_key()]].concat(), &state.encode())?;
    delete(cluster, &[target_key()])?;
    delete(cluster, &promotion_keys())
}
