//! Workers with no control plane, which take partitions from each other at whim while they read, write and clean.
//!
//! No answer may depend on the control plane, and its good sense hides most races between owners.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::TryFutureExt;
use futures_util::future::{join, join_all, join5, select, try_join_all};
use tenure_host::{now, sleep, timeout};
use tenure_partition::{Error, Partition, Value, Write};
use tenure_pool::PartitionId;

use super::bad_node::Ailment;
use super::cluster::Cluster;
use super::drills::{Actor, Cues, Outcome};
use super::promises::SERVICE_DEADLINE;
use crate::world::Death;

const PATIENCE: Duration = Duration::from_secs(1);
const TENDING_INTERVAL: Duration = Duration::from_millis(100);

impl Cluster {
    pub async fn hold_a_contest(self: &Rc<Self>) -> Result<(), String> {
        self.make_trouble(self.setup.trouble).await;
        self.calm();
        self.cast(&Cues::default(), Actor::inherit_everything).await?;
        if self.setup.has_two_copies() {
            let node = self.world.dice.pick(&self.members());
            self.afflict(&node, Ailment::Dead(Death::PowerLoss));
        }
        self.cast(&Cues::default(), Actor::read_everything).await
    }
}

async fn clean(partition: &Partition, is_early: bool) -> Result<(), Error> {
    if partition.is_check_due() {
        partition.check_copies().await?;
    }
    if is_early || partition.urgency().is_due() { partition.cycle().await } else { Ok(()) }
}

impl Actor {
    fn partitions(&self) -> impl Iterator<Item = PartitionId> + use<> {
        0..self.cluster.setup.pool.partitions.unwrap_or(1) as PartitionId
    }

    fn groups_of(&self, id: PartitionId) -> Vec<usize> {
        (id.into()..self.cluster.setup.busy_groups).step_by(self.partitions().count()).collect()
    }

    pub async fn contend(self) {
        join_all(self.partitions().map(|id| self.contend_for(id))).await;
    }

    async fn contend_for(&self, id: PartitionId) {
        let (world, site) = (&self.cluster.world, &self.site);
        loop {
            sleep(world.dice.millis(self.cluster.setup.restraint_ms.clone())).await;
            if world.is_calm() {
                continue;
            }
            let receive = async {
                let deadline = now() + world.dice.millis(20..=1000);
                site.prepare_offer(id).await?.receive(deadline, || true).await
            };
            let arrived =
                if world.dice.one_in(3) { receive.await } else { site.take_over(id, u32::MAX).await };
            world.note(format_args!("partition {id} arrives: {:?}", arrived.as_ref().map(drop)));
            if let Ok(partition) = self.undamaged(arrived) {
                self.own(id, &partition).await;
            }
        }
    }

    /// Until it is deposed, or has given the partition away.
    async fn own(&self, id: PartitionId, partition: &Rc<Partition>) {
        let (dice, groups, is_giving) = (&self.cluster.world.dice, self.groups_of(id), Cell::new(false));
        let is_over = || is_giving.get() || partition.is_deposed();
        let goes_on_after = async |pause| {
            sleep(pause).await;
            !is_over()
        };
        let (write_pause, read_pause) = (dice.pick(&[10, 50, 50, 3000]), dice.pick(&[10, 50, 500]));
        let write = async {
            while goes_on_after(dice.millis(1..=write_pause)).await {
                _ = self.write_some(partition, &groups).await;
            }
        };
        let read = async || {
            while goes_on_after(dice.millis(1..=read_pause)).await {
                let group = dice.pick(&groups);
                let cell = dice.below(self.cluster.workload.groups[group].cells);
                timeout(PATIENCE, self.read(partition, group, cell, || !is_giving.get())).await;
            }
        };
        let clean = async {
            while goes_on_after(dice.millis(5..=50)).await {
                if let Err(error) = clean(partition, dice.one_in(30)).await
                    && timeout(PATIENCE, partition.confirm_now()).await == Some(Ok(()))
                {
                    _ = self.undamaged::<()>(Err(error));
                }
            }
        };
        let tend = async {
            while goes_on_after(TENDING_INTERVAL).await {
                partition.tend();
            }
        };
        let await_offer = async {
            while goes_on_after(dice.millis(20..=400)).await {
                let offer = partition.await_offer(now() + dice.millis(1..=50)).await.ok();
                if offer.is_some() || dice.one_in(30) && !self.cluster.world.is_calm() {
                    is_giving.set(true);
                    return Some(offer);
                }
            }
            None
        };
        if let (.., Some(offer)) = join5(write, join(read(), read()), clean, tend, await_offer).await {
            let given = partition.hand_over(offer).await;
            self.cluster.world.note(format_args!("partition {id} is given: {given:?}"));
        }
    }

    pub fn undamaged<T>(&self, outcome: Result<T, Error>) -> Result<T, Error> {
        if let Err(damage @ Error::Damaged { .. }) = &outcome {
            self.cluster.world.fail(format_args!("an error with no cause: {damage}"));
        }
        outcome
    }

    /// One batch.
    pub async fn write_some(&self, partition: &Rc<Partition>, groups: &[usize]) -> Result<(), Error> {
        let (workload, dice) = (&self.cluster.workload, &self.cluster.world.dice);
        let (mut pending, mut writes) = (Vec::new(), Vec::new());
        for &group in groups.iter().skip(dice.below(groups.len())).take(dice.pick(&[1, 1, 3])) {
            let (begun, values) = workload.begin_writes(group);
            pending.push(begun);
            writes.extend(values.into_iter().map(|(cell, bytes)| {
                let key = workload.groups[group].key(cell);
                let value = bytes.map(|bytes| Value { kind: 0, deadline_ms: None, bytes: bytes.into() });
                Write { key: key[..].into(), hash: self.site.hash(&key), value }
            }));
        }
        let outcome = self.undamaged(partition.append(&writes, PATIENCE, |_| false).await);
        for begun in pending.into_iter().filter(|_| self.process.is_alive()) {
            match outcome {
                Ok(()) => begun.saved(),
                Err(Error::InDoubt) => {}
                Err(_) => begun.refused(),
            }
        }
        outcome
    }

    pub async fn read(
        &self,
        partition: &Partition,
        group: usize,
        cell: usize,
        may_answer: impl Fn() -> bool,
    ) -> Result<(), Error> {
        let (workload, called) = (&self.cluster.workload, self.cluster.world.now());
        let key = workload.groups[group].key(cell);
        let (confirmed, found) =
            join(partition.confirm_now(), partition.get(&key, self.site.hash(&key))).await;
        let value = confirmed.and_then(|()| self.undamaged(found))?.value;
        if may_answer() {
            workload.note_read(group, cell, called, value.as_ref().map(|value| &value.bytes[..]));
        }
        Ok(())
    }

    /// Takes the partition, writes to it, and reads every key, however often it is deposed by what was left in flight.
    async fn inherit(&self, id: PartitionId, writes: bool) -> Result<Rc<Partition>, String> {
        let (world, groups) = (&self.cluster.world, self.groups_of(id));
        let deadline = world.now() + SERVICE_DEADLINE;
        let attempt = async || {
            let partition = self.undamaged(self.site.take_over(id, u32::MAX).await)?;
            for &group in &groups {
                for cell in 0..self.cluster.workload.groups[group].cells {
                    self.read(&partition, group, cell, || true).await?;
                }
            }
            if writes {
                partition.cycle().await?;
                self.write_some(&partition, &groups).await?;
            }
            Ok::<_, Error>(partition)
        };
        loop {
            match attempt().await {
                Ok(partition) => return Ok(partition),
                Err(error) if world.now() > deadline => {
                    return Err(format!("partition {id} could not be served after the last fault: {error}"));
                }
                Err(error) => world.note(format_args!("partition {id} is not served yet: {error}")),
            }
            sleep(TENDING_INTERVAL).await;
        }
    }

    async fn inherit_everything(self) -> Outcome {
        self.cluster
            .compute_nodes()
            .iter()
            .for_each(|rival| rival.process.kill(&self.cluster.world, Death::Kill));
        let owned = join_all(self.partitions().map(|id| self.inherit(id, true))).await;
        let owned = owned.into_iter().collect::<Result<Vec<_>, _>>()?;
        let keep = async |(id, mut partition): (PartitionId, Rc<Partition>)| loop {
            sleep(TENDING_INTERVAL).await;
            partition.tend();
            _ = clean(&partition, false).await;
            if partition.is_deposed() {
                partition = self.inherit(id, false).await?;
            }
        };
        let mend = async {
            self.cluster.ends_its_declaration().await;
            if self.cluster.needs_repair() {
                self.cluster.repairs().await?;
            }
            self.cluster.trusts_every_seat().await?;
            self.cluster.leaks_no_space().await
        };
        let keeping = try_join_all(self.partitions().zip(owned).map(keep)).map_ok(|_: Vec<()>| ());
        Ok(select(pin!(keeping), pin!(mend)).await.factor_first().0?)
    }

    async fn read_everything(self) -> Outcome {
        let owned = join_all(self.partitions().map(|id| self.inherit(id, false))).await;
        Ok(owned.into_iter().try_for_each(|owned| owned.map(drop))?)
    }
}
