//! Promise 4 while links stay bad for far longer than 5 s, and other nodes could serve.

use std::ops::Range;
use std::time::Duration;

use futures_util::future::try_join_all;
use tenure_host::sleep;

use super::cluster::Cluster;
use super::promises::SERVICE_DEADLINE;
use super::setup::Theme;
use crate::workload::{Client, Habits};
use crate::world::{BadLink, MachineId};

const SPAN: Duration = Duration::from_secs(25);
/// Long enough for the fleet to be balanced.
const PRELUDE: Duration = Duration::from_secs(2);
const KEEPERS: usize = 3;
const PAUSE: Duration = Duration::from_millis(50);

impl Cluster {
    /// One compute node's links to one memory node, or to all, fail and return.
    pub async fn serves_while_links_flap(&self) -> Result<(), String> {
        let (world, dice) = (&self.world, &self.world.dice);
        sleep(PRELUDE).await;
        let node = dice.pick(&self.compute_nodes()).process.clone();
        let mut members: Vec<_> = self.memory_nodes().iter().map(|member| member.machine).collect();
        if dice.one_in(2) {
            members = vec![dice.pick(&members)];
        }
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
                node.machine,
                member,
                BadLink { outages: outages.clone(), loss_percent: 0, backs_off },
            );
        }
        self.keeps_serving()
            .await
            .map_err(|failure| format!("no service for 5 s while links flapped: {failure}"))
    }

    /// Up to three compute nodes in four lose packets to and from the whole pool.
    pub async fn serves_while_packets_are_lost(&self) -> Result<(), String> {
        let (world, dice) = (&self.world, &self.world.dice);
        sleep(PRELUDE).await;
        let mut nodes = Vec::from_iter(self.compute_nodes().iter().map(|node| node.process.machine));
        nodes.rotate_left(dice.below(self.setup.compute_nodes));
        let most = nodes.len() * 3 / 4;
        nodes.truncate(if dice.one_in(3) { 1 + dice.below(most) } else { most });
        let loss_percent = dice.pick(&[5, 15, 15, 25]);
        world.note(format_args!("LOSS: {loss_percent}% at {nodes:?}"));
        for member in self.memory_nodes().iter() {
            for &node in &nodes {
                let link = BadLink { outages: Vec::new(), loss_percent, backs_off: true };
                world.network.spoil(node, member.machine, link);
            }
        }
        self.keeps_serving()
            .await
            .map_err(|failure| format!("no service for 5 s while packets were lost: {failure}"))
    }

    /// The network splits, with a keeper of the board and a compute node on each side. Clients reach both.
    pub async fn serves_while_split(&self) -> Result<(), String> {
        let (world, dice) = (&self.world, &self.world.dice);
        sleep(PRELUDE).await;
        let divide = |mut machines: Vec<MachineId>, first_side: usize| {
            let second_side = machines.split_off(first_side);
            [machines, second_side]
        };
        let mut members = Vec::from_iter(self.memory_nodes().iter().map(|member| member.machine));
        if self.setup.theme == Theme::SharedHome {
            members.truncate(KEEPERS);
        }
        let mut fleet = Vec::from_iter(self.compute_nodes().iter().map(|node| node.process.machine));
        fleet.rotate_left(dice.below(self.setup.compute_nodes));
        let members = divide(members, 1 + dice.below(self.setup.members.min(KEEPERS) - 1));
        let fleet = divide(fleet, 1 + dice.below(self.setup.compute_nodes - 1));
        let splits_the_fleet = !dice.one_in(4);
        world.note(format_args!("SPLIT: {members:?} and {fleet:?}, among themselves {splits_the_fleet}"));
        for (near, far) in [(0, 1), (1, 0)] {
            let peers = fleet[far].iter().filter(|_| splits_the_fleet);
            for (&node, &other) in members[far]
                .iter()
                .chain(peers)
                .flat_map(|other| fleet[near].iter().map(move |node| (node, other)))
            {
                world.network.cut(world, node, other, SPAN + SERVICE_DEADLINE);
                world.network.cut(world, other, node, SPAN + SERVICE_DEADLINE);
            }
        }
        self.keeps_serving().await.map_err(|failure| format!("no service for 5 s during a split: {failure}"))
    }

    /// Each partition has a client that reads and then writes, again and again.
    async fn keeps_serving(&self) -> Result<(), String> {
        let (world, end) = (&self.world, self.world.now() + SPAN);
        let watch = async |group| {
            let mut client =
                Client::new(self.workload.clone(), Habits { asks_in_turn: true, ..Habits::default() });
            client.fetch_map().await;
            while world.now() < end {
                let began = world.now();
                client.insist(began + SERVICE_DEADLINE, || self.workload.read(group, 0)).await?;
                client.insist(began + SERVICE_DEADLINE, || self.workload.write(group, 0)).await?;
                self.slowest_recovery.update(|slowest| slowest.max(world.now() - began));
                sleep(PAUSE).await;
            }
            Ok(())
        };
        try_join_all(self.one_in_each_partition(0..self.setup.busy_groups).into_iter().map(watch))
            .await
            .map(drop)
    }
}
