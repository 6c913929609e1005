//! A drill of S210 to S212, on a process with three members that are in no pool. A client's links to them share one
//! connection, and whatever befalls one member or link must leave the others alone.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join, join_all, select, try_join_all};
use tenure_host::{Listener, Mailbox, sleep, timeout};
use tenure_memory::{Entrance, Lobby, Options, Ports};
use tenure_verbs::{Link, Secrets, Traffic};

use super::actor::Outcome;
use crate::scenario::cluster::Cluster;
use crate::scenario::setup::Setup;
use crate::world::{Drive, Mounted, Process};

const MEMBERS: usize = 3;
const ROUNDS: usize = 30;
/// Longer than a link stays in silence.
const HANG: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(300);

pub fn apply(setup: &mut Setup) {
    setup.provoked = vec!["link: no credit", "port: a read meets a change"];
}

struct Member {
    address: String,
    drive: Rc<Drive>,
    /// Asks it to end its boot. The process goes on, as when a disk is dismissed.
    dismissal: Mailbox<()>,
    boots: Cell<u32>,
}

impl Member {
    async fn run(self: Rc<Self>, lobby: Lobby, size: u64) {
        loop {
            let (options, disk) = (Options { size, ..Options::default() }, Mounted(self.drive.clone()));
            let boot = tenure_memory::serve(Entrance::Lobby(lobby.clone()), disk, options);
            select(pin!(self.dismissal.receive(&mut Vec::new())), pin!(boot)).await;
            self.boots.update(|boots| boots + 1);
        }
    }
}

fn count_in(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("a count is read whole"))
}

fn step(link: &Link, from: u64) -> impl Future<Output = Result<bool, tenure_verbs::LinkLost>> + use<> {
    link.cas(0, 8, &from.to_le_bytes(), Bytes::copy_from_slice(&(from + 1).to_le_bytes()))
}

/// Counts up by a chain of swaps, and reads the count all the while.
async fn count_up(cluster: &Cluster, link: &Link) -> Outcome {
    let (first, is_done) = (count_in(&link.read(0, 8).await?), Cell::new(false));
    let swaps = async {
        let outcomes = join_all((first..first + 40).map(|from| step(link, from))).await;
        is_done.set(true);
        outcomes.into_iter().collect::<Result<Vec<bool>, _>>()
    };
    let reads = async {
        let mut reads = Vec::new();
        while !is_done.get() && reads.len() < 400 {
            reads.extend((0..8).map(|_| link.read(0, 8)));
            sleep(cluster.setup.disk_latency * cluster.world.dice.below(4) as u32 / 8).await;
        }
        try_join_all(reads).await
    };
    let (swaps, reads) = join(swaps, reads).await;
    if swaps?.contains(&false) {
        return Err("a link's mutations applied out of order, or beside an earlier link's".into());
    }
    let counts = reads?.into_iter().map(|bytes| count_in(&bytes));
    if counts.is_sorted() { Ok(()) } else { Err("a read found less than an earlier one".into()) }
}

/// Leaves the link closed, or working.
async fn disturb(cluster: &Cluster, process: &Process, member: &Member, link: &Link) -> Outcome {
    let world = &cluster.world;
    match world.dice.below(3) {
        0 => {
            let first = count_in(&link.read(0, 8).await?);
            (first..first + 40).for_each(|from| drop((step(link, from), link.read(0, 8))));
            sleep(cluster.setup.disk_latency * world.dice.below(3) as u32 / 2).await;
            link.close();
        }
        1 => {
            // So that the port thread has a read before it has heard of the boot's end.
            process.freeze_last_thread(world, PAUSE);
            let boots = member.boots.get();
            member.dismissal.postbox().send([()]);
            while member.boots.get() == boots {
                sleep(Duration::from_millis(1)).await;
            }
            if link.read(0, 8).await.is_ok() {
                return Err("a boot that has ended answered a read".into());
            }
        }
        _ => {
            member.drive.stalled_until.set(world.now() + HANG);
            count_up(cluster, link).await?;
        }
    }
    Ok(())
}

pub async fn share_a_connection(cluster: &Rc<Cluster>) -> Outcome {
    let (world, machine, (ports, lobbies)) = (&cluster.world, cluster.new_machine(), Ports::new(MEMBERS));
    let process = cluster.new_process("memory", machine);
    let start = |(lobby, port): (Lobby, u16)| {
        let drive = Drive::new(world.clone(), cluster.blank_platters(), cluster.setup.disk_latency, |_| {});
        let (address, drive) = (format!("{}:{port}", machine.ip()), Rc::new(drive));
        let member = Rc::new(Member { address, drive, dismissal: Mailbox::default(), boots: Cell::new(0) });
        process.spawn_thread(world, member.clone().run(lobby, cluster.setup.member_bytes));
        member
    };
    let members = Vec::from_iter(lobbies.into_iter().zip(6000..).map(start));
    let addresses = Vec::from_iter(members.iter().map(|member| member.address.clone()));
    process.spawn_thread(world, async move {
        let listeners = addresses.iter().map(|address| Listener::bind(address).expect("the port is free"));
        ports.serve(listeners.collect(), Secrets::none()).await
    });
    let (traffic, secrets, mut links) = (Rc::<Traffic>::default(), Secrets::none(), Vec::new());
    for member in &members {
        links.push(loop {
            sleep(PAUSE).await;
            if let Ok(link) = Link::connect_in_lane(&member.address, &secrets, traffic.clone(), 0).await {
                break link;
            }
        });
    }
    world.set_calm(false);
    for _ in 0..ROUNDS {
        let victim = world.dice.below(MEMBERS);
        let others = links.iter().enumerate().filter(|&(index, _)| index != victim);
        let others = timeout(HANG, try_join_all(others.map(|(_, link)| count_up(cluster, link))));
        let (disturbed, others) =
            join(disturb(cluster, &process, &members[victim], &links[victim]), others).await;
        disturbed?;
        others.ok_or("one member held its siblings up")??;
        while links[victim].is_lost() {
            if let Ok(link) = links[victim].reconnect(&members[victim].address, &secrets).await {
                links[victim] = link;
            }
        }
        // The swap waits for whatever the earlier link has had accepted.
        links[victim].cas(8, 1, &[], Bytes::new()).await?;
    }
    Ok(())
}
