//! A hot key as the run at full size met it: many clients, round trips of over 10 ms, and a few starved machines (B630).

use std::time::Duration;

use tenure_host::{sleep, spawn};

use super::stage::{CALLERS, Stage};
use super::{FEWEST_NODES, MOST_NODES};
use crate::world::{Clock, MachineId, Process};

/// Of each caller, about as at full size.
const HOT_RATE_OF_A_CALLER: u32 = 800;
/// What a machine adds to each packet, at the most. It changes with each spell.
const DISTANCE: Duration = Duration::from_millis(8);
const SPELL: Duration = Duration::from_millis(100);
/// One spell in this many holds up every packet until its end.
const STALL_ODDS: usize = 30;
/// One compute node in this many is starved, and its packets take [`STARVATION`] times as long.
const STARVED_ODDS: usize = 6;
const STARVATION: u32 = 4;

impl Stage {
    pub async fn heat_one_key(&self, hot_rate: u32) {
        let (cluster, crowd) = (&self.cluster, &self.crowd);
        let usual_rate = self.evening.requests_per_second(MOST_NODES, self.evening.load);
        let callers = CALLERS.max((hot_rate / HOT_RATE_OF_A_CALLER) as usize);
        crowd.requests_per_second.update(|rate| rate * CALLERS as f64 / callers as f64);
        for machine in (CALLERS..callers).map(|_| cluster.new_machine()) {
            let caller = Process::new(format!("caller{}", machine.0), machine, Clock::default());
            caller.spawn_thread(&cluster.world, crowd.clone().call());
        }
        self.start_nodes(MOST_NODES - FEWEST_NODES);
        self.watch("growth", 3..=12).await;

        cluster.memory_nodes().iter().for_each(|node| self.wander(node.machine, 1));
        for (number, node) in (1..).zip(cluster.compute_nodes()) {
            self.wander(node.process.machine, if number % STARVED_ODDS == 0 { STARVATION } else { 1 });
        }
        crowd.requests_per_second.set(usual_rate / callers as f64);
        self.watch("cool", 2..=2).await;
        let rate = usual_rate + f64::from(hot_rate);
        crowd.requests_per_second.set(rate / callers as f64);
        crowd.hot_share.set(f64::from(hot_rate) / rate);
        self.watch("flare", 4..=4).await;
        self.watch("hot", self.evening.peak_seconds..=self.evening.peak_seconds).await;
    }

    /// Until the load ends.
    fn wander(&self, machine: MachineId, slowness: u32) {
        let (world, crowd) = (self.cluster.world.clone(), self.crowd.clone());
        spawn(async move {
            while crowd.requests_per_second.get() > 0.0 {
                let distance = slowness * DISTANCE.mul_f64(world.dice.fraction());
                world
                    .network
                    .move_away(machine, if world.dice.one_in(STALL_ODDS) { SPELL } else { distance });
                sleep(SPELL).await;
            }
            world.network.move_away(machine, Duration::ZERO);
        });
    }
}
