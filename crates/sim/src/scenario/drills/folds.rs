//! C21: members of a crowded pool are away in turn, while far more is written than there is room for.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::{sleep, spawn, timeout};
use tenure_partition::{Partition, check, repair, survey};

use super::actor::{Actor, Cues, Outcome};
use super::{SEGMENT_BYTES, SEGMENTS};
use crate::scenario::bad_node::Ailment;
use crate::scenario::cluster::Cluster;
use crate::workload::STILL_PREFIX;
use crate::world::Death;

const VALUE_BYTES: usize = 108;
const RECORD_BYTES: u32 = 128;
/// Over two fifths of a member. Were no garbage reclaimed beside the absent member, they would take twice that.
const KEYS: u32 = SEGMENTS * SEGMENT_BYTES / RECORD_BYTES * 42 / 100;
/// One key in this many is written only once, so that no segment dies by itself.
const STILL: u32 = 8;
const OUTAGES: u8 = 3;
const TICK: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(30);

/// The journals show where each value that is written once has been.
fn value_of(key: u32, round: u8) -> Vec<u8> {
    let is_still = key.is_multiple_of(STILL);
    let mut value = [if is_still { STILL_PREFIX.as_bytes() } else { &[] }, &key.to_le_bytes()].concat();
    value.resize(VALUE_BYTES, if is_still { 0 } else { round });
    value
}

pub async fn write_through_outages(cluster: &Rc<Cluster>) -> Outcome {
    let (dice, nodes, pool) = (&cluster.world.dice, cluster.memory_nodes(), cluster.open_pool().await?);
    cluster.is_fleet_stopped.set(true);
    for round in 0..=OUTAGES {
        cluster.cast(&Cues::default(), async move |owner| own_for_a_round(owner, round).await).await?;
        cluster.workload.journals.values_may_move.set(false);
        let report = check(&pool).await?;
        if !report.is_sound(2) {
            return Err(format!("after round {round}: {report:?}").into());
        }
    }
    cluster.afflict(&nodes[dice.below(nodes.len())], Ailment::Dead(Death::Kill));
    let read = async |heir: Actor| read_all(&heir, &*heir.take_over(0).await?, OUTAGES).await;
    Ok(cluster.cast(&Cues::default(), read).await?)
}

/// Each round but the first has an outage. After the last, a member goes back to its disk from before that.
async fn own_for_a_round(owner: Actor, round: u8) -> Outcome {
    let (cluster, partition) = (&owner.cluster, owner.take_over(0).await?);
    let [away, forgetful] = [(); 2].map(|()| cluster.world.dice.pick(&cluster.memory_nodes()));
    spawn(keep_up(partition.clone()));
    await_wholeness(&owner).await?;
    let old_disk = forgetful.drive.platters.borrow().clone();
    if round > 0 {
        cluster.afflict(&away, Ailment::Dead(Death::Kill));
    }
    // A step that is coprime with the keys' number, so that garbage is spread thinly.
    let keys = (0..KEYS).map(|number| if round == 0 { number } else { number * 7919 % KEYS });
    for key in keys.filter(|key| round == 0 || !key.is_multiple_of(STILL)) {
        let put = async {
            while owner.put(&partition, [key], &value_of(key, round)).await.is_err() {
                sleep(TICK).await;
            }
        };
        timeout(PATIENCE, put).await.ok_or(format!("round {round} found no room for key {key}"))?;
    }
    read_all(&owner, &partition, round).await?;
    cluster.cure(&away);
    await_wholeness(&owner).await?;
    if round == OUTAGES {
        cluster.workload.journals.values_may_move.set(true);
        cluster.replace_disk(&forgetful, old_disk);
        sleep(PATIENCE / 10).await;
        repair(&owner.pool, &|_| {}).await?;
    }
    partition.abandon();
    Ok(())
}

async fn keep_up(partition: Rc<Partition>) {
    while !partition.is_deposed() {
        partition.tend();
        if partition.is_check_due() {
            _ = partition.check_copies().await;
        }
        if partition.urgency().is_due() {
            _ = partition.cycle().await;
        }
        sleep(TICK).await;
    }
}

async fn await_wholeness(owner: &Actor) -> Outcome {
    let wait = async {
        while !survey(&owner.pool).await.is_whole() {
            sleep(10 * TICK).await;
        }
    };
    Ok(timeout(PATIENCE, wait).await.ok_or("the pool never became whole")?)
}

async fn read_all(reader: &Actor, partition: &Partition, round: u8) -> Outcome {
    for key in 0..KEYS {
        let found = reader.get(partition, key).await?;
        if found.as_deref() != Some(&value_of(key, round)) {
            return Err(format!("after round {round}, key {key} has {found:?}").into());
        }
    }
    Ok(())
}
