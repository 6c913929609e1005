//! S10: drills in which a pool is filled to the last segment, changes hands, and must take deletes.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, select};
use tenure_host::{now, sleep};
use tenure_partition::{Error, Partition, Value, Write};
use tenure_pool::PartitionId;

use super::actor::{Actor, BULKY_VALUE, Cues, Outcome};
use crate::scenario::bad_node::Ailment;
use crate::scenario::cluster::Cluster;
use crate::scenario::promises::SERVICE_DEADLINE;
use crate::world::Death;

pub const LARGE_INDEX_SEGMENTS: u32 = 200;
pub const MANY_PARTITIONS: u32 = 32;
pub const MANY_PARTITIONS_SEGMENTS: u32 = 800;
pub const SCATTERED_SEGMENTS: u32 = 400;
pub const RENEWAL_SEGMENTS: u32 = 300;
/// Puts that have been refused for this long have met a full pool.
const FULL_AFTER: Duration = Duration::from_secs(2);
const TINY_AT_ONCE: u32 = 80;

impl Actor {
    /// Takes every partition, and runs their cycles as a store would while `work` lasts.
    async fn own_all(&self, work: impl AsyncFnOnce(&[Rc<Partition>]) -> Outcome) -> Outcome {
        let ids = 0..self.pool.layout().partitions as PartitionId;
        let owned =
            join_all(ids.map(|id| self.take_over(id))).await.into_iter().collect::<Outcome<Vec<_>>>()?;
        let keep = async |partition: &Rc<Partition>| loop {
            partition.tend();
            if partition.urgency().is_due() {
                _ = partition.cycle().await;
            }
            sleep(Duration::from_millis(50)).await;
        };
        let keeping = async { join_all(owned.iter().map(keep)).await.into_iter().collect() };
        select(pin!(work(&owned)), pin!(keeping)).await.factor_first().0
    }

    fn writes(&self, keys: Range<u32>, value: Option<&'static [u8]>) -> Vec<Write> {
        let value = value.map(|bytes| Value { kind: 0, deadline_ms: None, bytes: Bytes::from_static(bytes) });
        let write =
            |key: [u8; 4]| Write { key: key[..].into(), hash: self.site.hash(&key), value: value.clone() };
        keys.map(u32::to_le_bytes).map(write).collect()
    }

    /// One batch, which deletes if there is no `value`.
    async fn insist(
        &self,
        partition: &Rc<Partition>,
        (keys, value): (Range<u32>, Option<&'static [u8]>),
        patience: Duration,
    ) -> Result<(), Error> {
        let (writes, deadline) = (self.writes(keys, value), now() + patience);
        loop {
            match partition.append(&writes, patience, |_| false).await {
                Err(_) if now() < deadline => sleep(Duration::from_millis(50)).await,
                outcome => return outcome,
            }
        }
    }

    /// Returns how many keys it took.
    async fn fill(&self, partition: &Rc<Partition>, at_once: u32, value: &'static [u8]) -> u32 {
        let mut keys = 0;
        while self.insist(partition, (keys..keys + at_once, Some(value)), FULL_AFTER).await.is_ok() {
            keys += at_once;
        }
        keys
    }

    async fn shrink(&self, partition: &Rc<Partition>, key: u32, value: &'static [u8]) -> Outcome {
        let (writes, deadline) = (self.writes(key..key + 1, Some(value)), now() + SERVICE_DEADLINE);
        while let Err(error) = partition.append_as(false, &writes, SERVICE_DEADLINE, |_| false).await {
            if now() >= deadline {
                return Err(format!("a full pool refused to shrink {key}: {error}").into());
            }
            sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    }

    async fn delete(&self, partition: &Rc<Partition>, keys: Range<u32>) -> Outcome {
        let deleted = self.insist(partition, (keys.clone(), None), SERVICE_DEADLINE).await;
        Ok(deleted.map_err(|error| format!("a full pool refused to delete {keys:?}: {error}"))?)
    }
}

fn lose_a_node(cluster: &Cluster) {
    let node = cluster.world.dice.pick(&cluster.memory_nodes());
    cluster.afflict(&node, Ailment::Dead(Death::Kill));
}

/// One partition has nearly all the keys, and its index is several times the usual reserve. The others take what it leaves.
pub async fn large_index(cluster: &Rc<Cluster>) -> Result<(), String> {
    let keys = Rc::new(RefCell::new(0));
    let stored = keys.clone();
    let fill = async move |owner: Actor| {
        let filling = async |owned: &[Rc<Partition>]| {
            stored.replace(owner.fill(&owned[0], TINY_AT_ONCE, b"v").await);
            join_all(owned[1..].iter().map(|partition| owner.fill(partition, 1, &BULKY_VALUE))).await;
            Ok(())
        };
        owner.own_all(filling).await
    };
    cluster.cast(&Cues::default(), fill).await?;
    let keys = keys.take();
    if keys < 50 * LARGE_INDEX_SEGMENTS {
        return Err(format!("the pool took only {keys} keys"));
    }
    if cluster.setup.has_two_copies() && cluster.world.dice.one_in(2) {
        lose_a_node(cluster);
    }
    let empty = async move |heir: Actor| {
        let emptying = async |owned: &[Rc<Partition>]| {
            for first in (0..keys).step_by(TINY_AT_ONCE as usize) {
                heir.delete(&owned[0], first..first + TINY_AT_ONCE).await?;
            }
            Ok(heir.insist(&owned[0], (0..40, Some(&BULKY_VALUE)), SERVICE_DEADLINE).await?)
        };
        heir.own_all(emptying).await
    };
    cluster.cast(&Cues::default(), empty).await
}

/// A memory node dies, and each partition deletes too little to free a segment.
pub async fn many_small_deletes(owner: Actor) -> Outcome {
    let work = async |owned: &[Rc<Partition>]| {
        join_all(owned.iter().map(|partition| owner.fill(partition, 4, &BULKY_VALUE))).await;
        lose_a_node(&owner.cluster);
        let straddles =
            || owner.cluster.world.hooks.probes().get("cycle: an index outgrew its open segment").copied();
        let before = straddles();
        for key in [0, 10, 20, 30] {
            let deletes = owned.iter().map(|partition| owner.delete(partition, key..key + 1));
            join_all(deletes).await.into_iter().collect::<Outcome>()?;
            sleep(Duration::from_secs(1)).await;
        }
        match straddles() == before {
            true => Ok(()),
            false => Err(String::from("an index that did not grow kept a further segment").into()),
        }
    };
    owner.own_all(work).await
}

/// T10: values shrink a little, one in each segment, until they have taken the reserve's room several times over.
pub async fn scattered_shrinking(cluster: &Rc<Cluster>) -> Result<(), String> {
    const VALUE: [u8; 700] = [7; 700];
    const SHRUNK_BY_EACH_OWNER: u32 = 600;
    /// As many as a segment holds.
    const STRIDE: u32 = 45;
    let keys = Rc::new(Cell::new(0));
    for first in [0, SHRUNK_BY_EACH_OWNER] {
        let keys = keys.clone();
        let shrink = async move |owner: Actor| {
            let work = async |owned: &[Rc<Partition>]| {
                if first == 0 {
                    keys.set(owner.fill(&owned[0], 20, &VALUE).await);
                }
                for key in (first..first + SHRUNK_BY_EACH_OWNER).map(|step| step * STRIDE % keys.get()) {
                    owner.shrink(&owned[0], key, &VALUE[8..]).await?;
                }
                Ok(())
            };
            owner.own_all(work).await
        };
        cluster.cast(&Cues::default(), shrink).await?;
    }
    Ok(())
}

/// S182: a deadline makes each record a sixth longer, so deadlines for all would take the reserve many times over.
pub async fn renewals(cluster: &Rc<Cluster>) -> Result<(), String> {
    const VALUE: [u8; 72] = [7; 72];
    const AT_ONCE: u32 = 10;
    const MOST_REFUSALS: u32 = 20;
    let keys = Rc::new(RefCell::new(Vec::new()));
    let stored = keys.clone();
    let renew = async move |owner: Actor| {
        let renew_until_refused = async |partition: &Rc<Partition>, keys: u32| {
            let (mut renewed, mut refusals) = (0, 0);
            while renewed < keys && refusals < MOST_REFUSALS {
                let mut writes = owner.writes(renewed..renewed + AT_ONCE, Some(&VALUE));
                writes
                    .iter_mut()
                    .flat_map(|write| &mut write.value)
                    .for_each(|it| it.deadline_ms = Some(u64::MAX / 2));
                if partition.append_renewals(&writes, SERVICE_DEADLINE, |_| true).await.is_err() {
                    refusals += 1;
                    sleep(Duration::from_millis(300)).await;
                } else {
                    renewed += AT_ONCE;
                }
                // A delete borrows a segment, which later renewals must not simply fill.
                owner.delete(partition, keys..keys + 1).await?;
            }
            Outcome::Ok(renewed)
        };
        let work = async |owned: &[Rc<Partition>]| {
            let keys = join_all(owned.iter().map(|partition| owner.fill(partition, AT_ONCE, &VALUE))).await;
            let renewing =
                owned.iter().zip(&keys).map(|(partition, &keys)| renew_until_refused(partition, keys));
            let renewed: u32 = join_all(renewing).await.into_iter().sum::<Outcome<u32>>()?;
            stored.replace(keys);
            match renewed {
                ..100 => Err(format!("a full pool took only {renewed} renewals").into()),
                _ => Ok(()),
            }
        };
        owner.own_all(work).await
    };
    cluster.cast(&Cues::default(), renew).await?;
    if cluster.setup.has_two_copies() && cluster.world.dice.one_in(2) {
        lose_a_node(cluster);
    }
    let empty = async move |heir: Actor| {
        let empty_one = async |partition: &Rc<Partition>, keys: u32| {
            for first in (0..keys).step_by(TINY_AT_ONCE as usize) {
                heir.delete(partition, first..first + TINY_AT_ONCE).await?;
            }
            Ok(())
        };
        let work = async |owned: &[Rc<Partition>]| {
            let emptying = owned.iter().zip(keys.take()).map(|(partition, keys)| empty_one(partition, keys));
            join_all(emptying).await.into_iter().collect::<Outcome>()?;
            Ok(heir.insist(&owned[0], (0..40, Some(&BULKY_VALUE)), SERVICE_DEADLINE).await?)
        };
        heir.own_all(work).await
    };
    cluster.cast(&Cues::default(), empty).await
}
