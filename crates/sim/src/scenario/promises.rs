//! What must hold once the faults have ended. The answers themselves are judged later, with the history.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures_util::future::{try_join, try_join_all};
use tenure_host::{sleep, timeout};
use tenure_partition::SpaceReport;
use tenure_resp::{SLOT_COUNT, key_slot};

use super::cluster::Cluster;
use super::setup::Theme;
use crate::workload::{Action, Client, Family, Habits};
use crate::world::Death;

pub const SERVICE_DEADLINE: Duration = Duration::from_secs(5);
/// For work that has no promised time.
const GENEROUS_DEADLINE: Duration = Duration::from_secs(20);
/// An idle worker reads few segment headers a second.
const SWEEP_DEADLINE: Duration = Duration::from_secs(60);
/// Segments that an owner may hold ready for its log.
const SPARES_PER_PARTITION: u32 = 2;
const ERRAND_CLIENTS: usize = 8;

impl Cluster {
    /// Makes one action succeed on each group.
    async fn on_each(
        &self,
        groups: &[usize],
        within: Duration,
        action: impl Fn(usize) -> Action,
    ) -> Result<(), String> {
        let deadline = self.world.now() + within;
        let errand = async |first: usize| {
            let mut client = Client::new(self.workload.clone(), Habits::default());
            for &group in groups.iter().skip(first).step_by(ERRAND_CLIENTS) {
                client.insist(deadline, || action(group)).await?;
            }
            Ok::<(), String>(())
        };
        try_join_all((0..ERRAND_CLIENTS).map(errand)).await.map(drop)
    }

    pub fn one_in_each_partition(&self, groups: Range<usize>) -> Vec<usize> {
        let width = u32::from(SLOT_COUNT) / self.setup.pool.partitions.unwrap_or(1);
        let partition = |group: usize| u32::from(key_slot(&self.workload.groups[group].key(0))) / width;
        groups.map(|group| (partition(group), group)).collect::<BTreeMap<_, _>>().into_values().collect()
    }

    pub async fn load(&self) -> Result<(), String> {
        let groups: Vec<usize> = (0..self.setup.still_groups().end).rev().collect();
        let loaded = self.on_each(&groups, GENEROUS_DEADLINE, |group| self.workload.write(group, 0)).await;
        loaded.map_err(|failure| format!("a new cluster did not take its keys: {failure}"))
    }

    pub async fn serves_again(&self) -> Result<(), String> {
        let groups = self.one_in_each_partition(0..self.setup.still_groups().end);
        let mut writable = self.one_in_each_partition(0..self.setup.busy_groups);
        writable.retain(|_| self.setup.theme != Theme::FullPool);
        let reads = self.on_each(&groups, SERVICE_DEADLINE, |group| self.workload.read_all(group));
        let writes = self.on_each(&writable, SERVICE_DEADLINE, |group| self.workload.write(group, 0));
        let (began, served) = (self.world.now(), try_join(reads, writes).await);
        self.slowest_recovery.update(|slowest| slowest.max(self.world.now() - began));
        served.map(drop).map_err(|failure| format!("no service within 5 s of the last fault: {failure}"))
    }

    /// S10: deletes work in a full pool, and puts follow by themselves.
    pub async fn takes_writes_again(&self) -> Result<(), String> {
        let ballast: Vec<usize> = self.ballast().collect();
        let deleted = self.on_each(&ballast, GENEROUS_DEADLINE, |group| self.workload.delete(group, 0)).await;
        deleted.map_err(|failure| format!("a full pool refused deletes: {failure}"))?;
        let groups = self.one_in_each_partition(0..self.setup.busy_groups);
        let written = self.on_each(&groups, SERVICE_DEADLINE, |group| self.workload.write(group, 0)).await;
        written.map_err(|failure| format!("puts did not resume: {failure}"))
    }

    /// Every key is read back with nothing but the disks to go on.
    pub async fn survives_a_blackout(&self) -> Result<(), String> {
        self.world.note(format_args!("BLACKOUT"));
        self.compute_nodes().iter().for_each(|node| node.process.kill(&self.world, Death::Kill));
        self.memory_nodes().iter().for_each(|node| node.kill(&self.world, Death::PowerLoss));
        self.calm();
        self.serves_again().await?;
        self.reads_everything().await
    }

    pub async fn reads_everything(&self) -> Result<(), String> {
        let groups: Vec<usize> = (0..self.workload.groups.len()).collect();
        let read = self.on_each(&groups, GENEROUS_DEADLINE, |group| self.workload.read_all(group)).await;
        read.map_err(|failure| format!("a key could not be read back: {failure}"))
    }

    /// Whether damage keeps a memory node from starting, or the pool from opening.
    pub async fn cannot_start(&self) -> bool {
        let opens = matches!(timeout(SERVICE_DEADLINE, self.open_pool()).await, Some(Ok(_)));
        !opens || self.memory_nodes().iter().any(|node| node.has_given_up.get())
    }

    /// Each read ends in a value, or in an error that says what is wrong, unless nodes cannot even start, and log why.
    pub async fn reads_what_is_left(&self) -> Result<(), String> {
        let deadline = self.world.now() + GENEROUS_DEADLINE;
        let is_logged = self.cannot_start().await;
        let read = async |group| {
            let mut client = Client::new(
                self.workload.clone(),
                Habits { patience: SERVICE_DEADLINE, ..Habits::default() },
            );
            client.fetch_map().await;
            while !client.attempt(self.workload.read_all(group)).await {
                let named =
                    ["is damaged", "memory node"].iter().any(|cause| client.last_failure.contains(cause));
                if named || is_logged {
                    break;
                } else if self.world.now() > deadline {
                    return Err(format!("no error named the damage; the last was: {}", client.last_failure));
                }
            }
            Ok(())
        };
        try_join_all((0..self.workload.groups.len()).map(read)).await.map(drop)
    }

    pub async fn stores_afresh(&self) -> Result<(), String> {
        let is_string = |&group: &usize| self.workload.groups[group].family == Family::Strings;
        let groups: Vec<usize> = (0..self.setup.busy_groups).filter(is_string).collect();
        let stored = async {
            self.on_each(&groups, GENEROUS_DEADLINE, |group| self.workload.write(group, 0)).await?;
            self.on_each(&groups, GENEROUS_DEADLINE, |group| self.workload.read(group, 0)).await
        };
        stored.await.map_err(|failure| format!("no service after the loss was accepted: {failure}"))
    }

    pub async fn leaks_no_space(&self) -> Result<(), String> {
        let most_spares = SPARES_PER_PARTITION * self.setup.pool.partitions.unwrap_or(1);
        self.accounts_for_its_space(|space| space.pending.saturating_sub(most_spares)).await
    }

    /// Waits until the pool is sound and `leaked` counts no segments.
    pub async fn accounts_for_its_space(&self, leaked: impl Fn(&SpaceReport) -> u32) -> Result<(), String> {
        let pool = self.open_pool().await?;
        let deadline = self.world.now() + SWEEP_DEADLINE;
        loop {
            let complaint = match tenure_partition::check(&pool).await {
                Ok(report) if !report.problems.is_empty() => {
                    return Err(format!("the pool is unsound: {}", report.problems.join("; ")));
                }
                Ok(report) if report.space.values().all(|space| leaked(space) == 0) => return Ok(()),
                Ok(report) => format!("space leaked: {:?}", report.space),
                Err(error) => format!("the pool could not be checked: {error}"),
            };
            if self.world.now() > deadline {
                return Err(complaint);
            }
            sleep(Duration::from_secs(1)).await;
        }
    }
}
