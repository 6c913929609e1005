//! Nodes that stop again and again, each time too briefly to be taken for dead or to lag.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use tenure_control::{State, View};
use tenure_host::sleep;

use crate::scenario::ailing_fleet::owns_any;
use crate::scenario::bad_links::PRELUDE;
use crate::scenario::cluster::Cluster;
use crate::scenario::promises::SERVICE_DEADLINE;
use crate::scenario::setup::Setup;
use crate::workload::{Client, Habits};
use crate::world::Process;

const STOP: Duration = Duration::from_millis(50);

/// A steady network, and enough requests that the fleet is not idle.
pub fn apply(setup: &mut Setup) {
    (setup.compute_nodes, setup.most_threads, setup.busy_groups) = (3, 1, 32);
    (setup.pool.partitions, setup.fill_percent) = (Some(8), 5);
    setup.member_bytes += 512 * u64::from(super::SEGMENT_BYTES);
    (setup.clients, setup.pause_ms, setup.reads_percents) = (24, 30..=50, &[98]);
    (setup.weather.latency_ns, setup.weather.spike_odds) = (setup.weather.latency_ns.min(200_000), 10_000);
    setup.disk_latency = setup.disk_latency.min(Duration::from_micros(500));
}

impl Cluster {
    pub async fn avoids_slow_nodes(self: &Rc<Self>) -> Result<(), String> {
        self.load().await?;
        let shift = Rc::new(Cell::new(true));
        (0..self.setup.clients).for_each(|_| self.start_client(shift.clone()));
        sleep(PRELUDE).await;
        self.avoids_a_slow_worker().await?;
        self.avoids_a_slow_member().await?;
        shift.set(false);
        while Rc::strong_count(&shift) > 1 {
            sleep(STOP).await;
        }
        Ok(())
    }

    /// M4: first every compute node stutters, then only one, and then none.
    async fn avoids_a_slow_worker(&self) -> Result<(), String> {
        let all = Vec::from_iter(self.compute_nodes().iter().map(|node| node.process.clone()));
        let blames_any = |view: &View| view.workers().any(|worker| worker.state == State::Slow);
        if self.while_stuttering(&all, self.plan_comes_to(SERVICE_DEADLINE, blames_any)).await? {
            return Err("a worker was blamed for what struck all".into());
        }
        sleep(PRELUDE).await;
        let victim = self.world.dice.pick(&all);
        let machine = victim.machine;
        let loses_its_keys = self.plan_comes_to(SERVICE_DEADLINE, |view| !owns_any(view, machine));
        if !self.while_stuttering(&[victim], loses_its_keys).await? {
            return Err("a slow worker kept keys for 5 s".into());
        }
        let returns = self.plan_comes_to(2 * SERVICE_DEADLINE, |view| owns_any(view, machine)).await?;
        if returns { Ok(()) } else { Err("a worker got no keys once it was prompt again".into()) }
    }

    /// M5: soon after a memory node begins to stutter, requests no longer wait for it.
    async fn avoids_a_slow_member(&self) -> Result<(), String> {
        let (world, node) = (&self.world, self.world.dice.pick(&self.memory_nodes()));
        let victim = Vec::from_iter(node.process.borrow().clone());
        let count_waits = async {
            sleep(SERVICE_DEADLINE).await;
            let (mut client, mut waits) = (Client::new(self.workload.clone(), Habits::default()), 0);
            for group in self.watched_groups().into_iter().cycle().take(100) {
                sleep(world.dice.millis(0..=20)).await;
                let began = world.now();
                client.insist(began + SERVICE_DEADLINE, || self.workload.read(group, 0)).await?;
                client.insist(began + SERVICE_DEADLINE, || self.workload.write(group, 0)).await?;
                waits += usize::from(world.now() - began > STOP * 2 / 3);
            }
            Ok::<_, String>(waits)
        };
        match self.while_stuttering(&victim, count_waits).await? {
            ..=2 => Ok(()),
            waits => Err(format!("{waits} requests of 100 waited for a slow memory node")),
        }
    }

    async fn while_stuttering<T>(&self, processes: &[Rc<Process>], work: impl Future<Output = T>) -> T {
        let stutter = async {
            loop {
                for process in processes {
                    process.freeze(&self.world, STOP);
                    sleep(2 * STOP / processes.len() as u32).await;
                }
            }
        };
        select(pin!(work), pin!(stutter)).await.factor_first().0
    }
}
