//! A worker that follows a script. It has the partition crate and no store or control plane above it.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::error::Error;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::sleep;
use tenure_partition::{Partition, Site, Value, Write};
use tenure_pool::{Leases, PartitionId, Pool};

use super::{KEY, SEGMENT_BYTES, SEGMENTS};
use crate::scenario::cluster::Cluster;
use crate::world::{Effect, MachineId, Process, Step, Trap};

const POLL: Duration = Duration::from_millis(1);

pub const BULKY_VALUE: [u8; 900] = [7; 900];
/// With those values, more than one memory node holds.
pub const SPILLED_KEYS: Range<u32> = KEY + 1..KEY + 1 + SEGMENTS * SEGMENT_BYTES / BULKY_VALUE.len() as u32;

pub type Outcome<T = ()> = Result<T, Box<dyn Error>>;

/// How the actors of a drill tell each other how far they have come.
#[derive(Clone, Default)]
pub struct Cues(Rc<RefCell<BTreeSet<&'static str>>>);

impl Cues {
    pub fn give(&self, cue: &'static str) {
        self.0.borrow_mut().insert(cue);
    }

    pub async fn wait(&self, cue: &'static str) {
        while !self.0.borrow().contains(cue) {
            sleep(POLL).await;
        }
    }
}

pub struct Actor {
    pub cluster: Rc<Cluster>,
    pub cues: Cues,
    pub machine: MachineId,
    pub process: Rc<Process>,
    pub pool: Pool,
    pub leases: Leases,
    pub site: Rc<Site>,
}

impl Cluster {
    /// Its machine's number is also its lease word.
    pub async fn actor(self: Rc<Self>, cues: Cues, process: Rc<Process>) -> Result<Actor, String> {
        let (pool, machine) = (self.open_pool().await?, process.machine);
        let leases = Leases::new(pool.clone());
        leases.set_cell(u32::from(machine.0) % pool.layout().cells);
        Ok(Actor {
            cluster: self,
            cues,
            machine,
            process,
            site: Site::new(pool.clone(), leases.clone()),
            pool,
            leases,
        })
    }

    /// Runs `script` on a machine of its own.
    pub async fn cast(
        self: &Rc<Self>,
        cues: &Cues,
        script: impl AsyncFnOnce(Actor) -> Outcome + 'static,
    ) -> Result<(), String> {
        let (cluster, cues, machine) = (self.clone(), cues.clone(), self.new_machine());
        let process = self.new_process("actor", machine);
        let own = process.clone();
        let play = async move { script(cluster.actor(cues, own).await?).await };
        let verdict = Rc::new(RefCell::new(None));
        let reported = verdict.clone();
        process.spawn_thread(&self.world, async move { drop(reported.replace(Some(play.await))) });
        loop {
            match verdict.take() {
                Some(verdict) => return verdict.map_err(|failure| failure.to_string()),
                None if !process.is_alive() => return Err("it died".into()),
                None => sleep(POLL).await,
            }
        }
    }
}

impl Actor {
    pub async fn take_over(&self, id: PartitionId) -> Outcome<Rc<Partition>> {
        Ok(self.site.take_over(id, u32::MAX).await?)
    }

    /// One batch. The records have equal lengths if the values do.
    pub async fn put(
        &self,
        partition: &Rc<Partition>,
        keys: impl IntoIterator<Item = u32>,
        value: &[u8],
    ) -> Result<(), tenure_partition::Error> {
        let value = Value { kind: 0, deadline_ms: None, bytes: Bytes::copy_from_slice(value) };
        let write = |key: [u8; 4]| Write {
            key: key[..].into(),
            hash: self.site.hash(&key),
            value: Some(value.clone()),
        };
        let writes: Vec<_> = keys.into_iter().map(u32::to_le_bytes).map(write).collect();
        partition.append(&writes, Duration::from_secs(1), |_| false).await
    }

    /// Fills the home, so that the log goes on in another memory node.
    pub async fn spill(&self, partition: &Rc<Partition>) -> Outcome {
        self.put_each(partition, SPILLED_KEYS, &BULKY_VALUE).await
    }

    /// One batch a key, with cycles as they fall due.
    pub async fn put_each(&self, partition: &Rc<Partition>, keys: Range<u32>, value: &[u8]) -> Outcome {
        for key in keys {
            self.put(partition, [key], value).await?;
            if partition.tail_urgency().is_due() {
                partition.cycle().await?;
            }
        }
        Ok(())
    }

    pub async fn get(
        &self,
        partition: &Partition,
        key: u32,
    ) -> Result<Option<Bytes>, tenure_partition::Error> {
        let key = key.to_le_bytes();
        Ok(partition.get(&key, self.site.hash(&key)).await?.value.map(|value| value.bytes))
    }

    /// Strikes this actor's steps of a kind, after the first `spared`.
    pub fn arm(&self, step: Step, spared: u64, effect: Effect) {
        self.cluster.world.arm(Trap { machines: vec![self.machine], step, spared, effect });
    }

    pub fn memory_machine(&self, member: usize) -> MachineId {
        self.cluster.memory_nodes()[member].machine
    }
}
