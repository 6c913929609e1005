//! Promise 4 while links stay bad for far longer than 5 s, and other nodes could serve.

use std::ops::Range;
use std::time::Duration;

use futures_util::future::{try_join, try_join_all};
use tenure_host::sleep;
use tenure_pool::{MemberId, Members};
use tenure_resp::key_slot;

use super::cluster::Cluster;
use super::promises::SERVICE_DEADLINE;
use super::setup::Theme;
use crate::workload::{Client, Habits};
use crate::world::{BadLink, MachineId};

pub const SPAN: Duration = Duration::from_secs(25);
/// Long enough for the fleet to be balanced.
pub const PRELUDE: Duration = Duration::from_secs(2);
pub const KEEPERS: usize = 3;
const PAUSE: Duration = Duration::from_millis(50);
/// What a client learns from a node that is cut off: its notice, or only that the connection was closed.
const TURNED_AWAY: [&str; 4] = ["cut off from the pool", "end of file", "connection reset", "broken pipe"];

#[derive(Clone, Debug, Default, PartialEq)]
struct Side {
    members: Vec<MachineId>,
    fleet: Vec<MachineId>,
}

impl Cluster {
    /// One compute node's links to one memory node, or to all, fail and return.
    pub async fn serves_while_links_flap(&self) -> Result<(), String> {
        let (world, dice) = (&self.world, &self.world.dice);
        sleep(PRELUDE).await;
        let node = dice.pick(&self.compute_nodes()).process.clone();
        let members = self.one_member_or_all();
        let (down_ms, up_ms) =
            (dice.pick(&[20, 100, 300, 500, 500, 1000, 2000]), dice.pick(&[50, 200, 500, 500, 1500]));
        let (is_regular, backs_off) = (dice.one_in(3), !dice.one_in(4));
        world.note(format_args!(
            "FLAPPING: {} and {members:?}, {down_ms} ms down, {up_ms} up, regular {is_regular}, back-off {backs_off}",
            node.name
        ));
        let draw = |most: u64| Duration::from_millis(if is_regular { most } else { dice.between(1..=most) });
        let (mut outages, mut time) = (Vec::<Range<Duration>>::new(), world.now());
        while time < world.now() + SPAN + SERVICE_DEADLINE {
            let end = time + draw(down_ms);
            outages.push(time..end);
            time = end + draw(up_ms);
        }
        for member in members {
            world.network.spoil(
                world,
                node.machine,
                member,
                BadLink { outages: outages.clone(), loss_percent: 0, backs_off },
            );
        }
        self.keeps_serving(self.watched_groups())
            .await
            .map_err(|failure| format!("no service for 5 s while links flapped: {failure}"))
    }

    /// Up to three compute nodes in four lose packets to and from one memory node, or all.
    pub async fn serves_while_packets_are_lost(&self) -> Result<(), String> {
        let (world, dice) = (&self.world, &self.world.dice);
        sleep(PRELUDE).await;
        let mut nodes = Vec::from_iter(self.compute_nodes().iter().map(|node| node.process.machine));
        nodes.rotate_left(dice.below(self.setup.compute_nodes));
        let most = nodes.len() * 3 / 4;
        nodes.truncate(if dice.one_in(3) { 1 + dice.below(most) } else { most });
        let loss_percent = dice.pick(&[5, 15, 15, 25]);
        let members = self.one_member_or_all();
        world.note(format_args!("LOSS: {loss_percent}% between {nodes:?} and {members:?}"));
        for member in members {
            for &node in &nodes {
                let link = BadLink { outages: Vec::new(), loss_percent, backs_off: true };
                world.network.spoil(world, node, member, link);
            }
        }
        self.keeps_serving(self.watched_groups())
            .await
            .map_err(|failure| format!("no service for 5 s while packets were lost: {failure}"))
    }

    /// The network splits, with a keeper of the board and a compute node on each side. Clients reach both.
    pub async fn serves_while_split(&self) -> Result<(), String> {
        let dice = &self.world.dice;
        sleep(PRELUDE).await;
        let (mut members, mut fleet) = self.machines();
        if self.setup.theme == Theme::SharedHome {
            members.truncate(KEEPERS);
        }
        let far = Side {
            members: members.split_off(1 + dice.below(self.setup.members.min(KEEPERS) - 1)),
            fleet: fleet.split_off(1 + dice.below(self.setup.compute_nodes - 1)),
        };
        let sides = [Side { members, fleet }, far];
        self.serves_across(&sides)
            .await
            .map_err(|failure| format!("no service for 5 s during a split: {failure}"))
    }

    /// The network splits up to four ways, and the first side has no keeper. A node may join another side once
    /// the first side's cells have been freed there.
    pub async fn serves_while_a_side_has_no_keeper(&self) -> Result<(), String> {
        let dice = &self.world.dice;
        sleep(PRELUDE).await;
        let (members, fleet) = self.machines();
        let count = dice.pick(&[2, 2, 3, 4]).min(fleet.len());
        let mut sides = vec![Side::default(); count];
        for (index, node) in fleet.into_iter().enumerate() {
            sides[if index < count { index } else { dice.below(count) }].fleet.push(node);
        }
        for (index, member) in members.into_iter().enumerate() {
            let side = match index {
                _ if index + 1 < count => index + 1,
                ..KEEPERS => 1 + dice.below(count - 1),
                // Every side reaches it.
                _ if dice.one_in(4) => continue,
                KEEPERS => 0,
                _ => dice.below(count),
            };
            sides[side].members.push(member);
        }
        let joiner = dice.one_in(2).then(|| self.new_machine());
        sides[1].fleet.extend(joiner);
        let join = async {
            sleep(dice.millis(3000..=10_000)).await;
            joiner.into_iter().for_each(|machine| self.start_compute_node(Some(machine)));
            Ok(())
        };
        let served = try_join(self.serves_across(&sides), join).await;
        served
            .map(drop)
            .map_err(|failure| format!("no service for 5 s while a side had no keeper: {failure}"))
    }

    fn one_member_or_all(&self) -> Vec<MachineId> {
        let members = Vec::from_iter(self.memory_nodes().iter().map(|member| member.machine));
        if self.world.dice.one_in(2) { vec![self.world.dice.pick(&members)] } else { members }
    }

    /// The memory nodes in order, and the compute nodes from any one on.
    pub fn machines(&self) -> (Vec<MachineId>, Vec<MachineId>) {
        let mut fleet = Vec::from_iter(self.compute_nodes().iter().map(|node| node.process.machine));
        fleet.rotate_left(self.world.dice.below(self.setup.compute_nodes));
        (self.memory_nodes().iter().map(|member| member.machine).collect(), fleet)
    }

    /// Every partition with a majority of its seats in reach of one side must be served.
    async fn serves_across(&self, sides: &[Side]) -> Result<(), String> {
        let dice = &self.world.dice;
        let (splits_the_fleet, pool) = (!dice.one_in(4), self.open_pool().await?);
        self.split(sides, splits_the_fleet);
        let (mut servable, mut gateways) = (Vec::new(), Vec::new());
        for group in self.watched_groups() {
            let seats = pool.seats(pool.partition_of(key_slot(&self.workload.groups[group].key(0))));
            let has_enough = |near: &&Side| {
                let is_beyond = |seat: &&MemberId| {
                    let machine = self.memory_nodes()[usize::from(seat.0)].machine;
                    sides.iter().any(|far| far != *near && far.members.contains(&machine))
                };
                seats.len() - seats.iter().filter(is_beyond).count() >= pool.majority()
            };
            let serving = Vec::from_iter(sides.iter().filter(has_enough));
            servable.extend((!serving.is_empty()).then_some(group));
            if let (true, &[near]) = (dice.one_in(4), &serving[..]) {
                let far = sides.iter().find(|&side| side != near).expect("a split has two sides");
                gateways.push(self.serves_any_key(group, seats, near, far));
            }
        }
        sleep(SPAN * u32::from(servable.is_empty())).await;
        try_join(self.keeps_serving(servable), try_join_all(gateways)).await.map(drop)
    }

    /// The any-key port serves a key on its seats' side, and elsewhere says which memory node is missing.
    async fn serves_any_key(
        &self,
        group: usize,
        seats: Members,
        near: &Side,
        far: &Side,
    ) -> Result<(), String> {
        let client = |side: &Side, patience| {
            let gateway = Some(format!("{}{}", side.fleet[0].ip(), Client::ANY_KEY_PORT));
            Client::new(
                self.workload.clone(),
                Habits { any_key: true, gateway, patience, ..Habits::default() },
            )
        };
        let is_told = async {
            sleep(SERVICE_DEADLINE).await;
            let mut client = client(far, SERVICE_DEADLINE);
            let is_served = client.attempt(self.workload.read(group, 0)).await;
            // A node that has no memory node to serve may turn all its clients away instead.
            let is_turned_away = far.members.is_empty()
                && TURNED_AWAY.iter().any(|notice| client.last_failure.contains(notice));
            let is_named = |seat: &MemberId| client.last_failure.contains(&format!("memory node {seat} "));
            match is_served || is_turned_away || seats.iter().any(is_named) {
                true => Ok(()),
                false => Err(format!("the error named none of {seats:?}: {}", client.last_failure)),
            }
        };
        let served = try_join(self.keeps_answering(client(near, Habits::default().patience), group), is_told);
        served.await.map(drop).map_err(|failure| format!("on the any-key port, {failure}"))
    }

    fn split(&self, sides: &[Side], splits_the_fleet: bool) {
        let world = &self.world;
        world.note(format_args!("SPLIT: {sides:?}, the fleet too {splits_the_fleet}"));
        for near in sides {
            for far in sides.iter().filter(|&far| far != near) {
                for &other in far.members.iter().chain(far.fleet.iter().filter(|_| splits_the_fleet)) {
                    for &node in &near.fleet {
                        world.network.cut(world, node, other, SPAN + SERVICE_DEADLINE);
                        world.network.cut(world, other, node, SPAN + SERVICE_DEADLINE);
                    }
                }
            }
        }
    }

    pub fn watched_groups(&self) -> Vec<usize> {
        self.one_in_each_partition(0..self.setup.busy_groups)
    }

    /// Each partition has a cluster client of its own.
    pub async fn keeps_serving(&self, groups: Vec<usize>) -> Result<(), String> {
        let client = || {
            let trusts_only_maps = self.world.dice.one_in(2);
            Client::new(
                self.workload.clone(),
                Habits { asks_in_turn: true, trusts_only_maps, ..Habits::default() },
            )
        };
        let watches = groups.into_iter().map(|group| self.keeps_answering(client(), group));
        try_join_all(watches).await.map(drop)
    }

    /// The client reads and then writes, again and again.
    async fn keeps_answering(&self, mut client: Client, group: usize) -> Result<(), String> {
        let (world, end) = (&self.world, self.world.now() + SPAN);
        client.fetch_map().await;
        while world.now() < end {
            let began = world.now();
            client.insist(began + SERVICE_DEADLINE, || self.workload.read(group, 0)).await?;
            client.insist(began + SERVICE_DEADLINE, || self.workload.write(group, 0)).await?;
            self.slowest_recovery.update(|slowest| slowest.max(world.now() - began));
            sleep(PAUSE).await;
        }
        Ok(())
    }
}
