//! C26: two members of three are copied, and the copies are recorded as moves. The original goes on, and the clone then meets
//! its third member. No worker of the original may read what the clone has.

use std::rc::Rc;

use tenure_host::sleep;
use tenure_pool::{Pool, set_address};
use tenure_verbs::Secrets;

use super::KEY;
use super::actor::{Actor, Cues, Outcome};
use super::puppet::Puppet;
use super::seats::{NOTICE, read_afresh};
use crate::scenario::bad_node::Ailment;
use crate::scenario::cluster::{Cluster, MemoryNode};
use crate::world::{Death, Effect, Step, Trap};

const COPIED: [usize; 2] = [0, 1];
const SHARED: usize = 2;
/// Enough for the clone's root to be the newer.
const TAKEOVERS: usize = 4;

struct Fork {
    cluster: Rc<Cluster>,
    originals: [Rc<MemoryNode>; 2],
    copies: [Rc<MemoryNode>; 2],
}

impl Fork {
    /// Afterwards the original runs again, and knows nothing of it.
    async fn make(cluster: &Rc<Cluster>, copied: [usize; 2], shared: usize) -> Outcome<Fork> {
        let nodes = cluster.memory_nodes();
        let (originals, copies) =
            (copied.map(|it| nodes[it].clone()), copied.map(|_| cluster.add_memory_node()));
        let fork = Fork { cluster: cluster.clone(), originals, copies };
        let untold = nodes[shared].drive.platters.borrow().clone();
        fork.stop_originals();
        for (original, copy) in fork.originals.iter().zip(&fork.copies) {
            cluster.replace_disk(copy, original.drive.platters.borrow().clone());
        }
        sleep(NOTICE).await;
        let addresses = fork.copies.each_ref().map(|copy| copy.address());
        let operator = Pool::open_now(&addresses, &Secrets::none()).await?;
        for address in &addresses {
            set_address(&operator, address, async || Ok(())).await?;
        }
        drop(operator);
        fork.use_clone(1).await?;
        cluster.replace_disk(&nodes[shared], untold);
        fork.originals.iter().for_each(|node| node.ailment.set(None));
        sleep(NOTICE).await;
        Ok(fork)
    }

    fn stop_originals(&self) {
        self.originals.iter().for_each(|node| self.cluster.afflict(node, Ailment::Dead(Death::Kill)));
    }

    async fn start_worker(&self, reaches_originals: bool) -> Outcome<Puppet> {
        let (world, machine) = (&self.cluster.world, self.cluster.new_machine());
        for original in self.originals.iter().filter(|it| !reaches_originals && it.ailment.get().is_none()) {
            world.network.cut(world, machine, original.machine, 1000 * NOTICE);
        }
        let swap =
            || self.originals.iter().zip(&self.copies).for_each(|(a, b)| self.cluster.swap_places(a, b));
        swap();
        let worker = Puppet::start_on(&self.cluster, machine).await;
        swap();
        Ok(worker?)
    }

    /// It writes no value, so the clone's are old ones. It would stop if it reached the originals (C45).
    async fn use_clone(&self, takeovers: usize) -> Outcome {
        let worker = self.start_worker(false).await?;
        for _ in 0..takeovers {
            // The shared member may show it the original's root, whose log it lacks.
            _ = worker
                .order(async |stage| {
                    let partition = stage.actor.site.take_over(0, u32::MAX).await?;
                    partition.tend();
                    sleep(NOTICE).await;
                    Ok(())
                })
                .await;
        }
        worker.kill();
        Ok(())
    }
}

pub async fn meet_a_clone(cluster: &Rc<Cluster>) -> Outcome {
    if cluster.world.dice.one_in(3) {
        return share_a_seat_with_a_clone(cluster).await;
    }
    Puppet::owner(cluster).await?.kill();
    let absentee = Puppet::start(cluster).await?;
    absentee.cut_from(&[0, 1, SHARED]);
    sleep(NOTICE).await;
    let fork = Fork::make(cluster, COPIED, SHARED).await?;
    let shared = cluster.memory_nodes().swap_remove(SHARED);
    cluster.afflict(&shared, Ailment::Dead(Death::Kill));
    fork.use_clone(TAKEOVERS).await?;
    shared.ailment.set(None);
    sleep(NOTICE).await;
    let owner = Puppet::owner(cluster).await?;
    sleep(2 * NOTICE).await;

    let case = cluster.world.dice.below(4);
    if case < 2 {
        fork.stop_originals();
    }
    fork.use_clone(TAKEOVERS).await?;
    let reader = match case {
        0 => match Puppet::start(cluster).await {
            Ok(newcomer) => newcomer,
            Err(_) => return Ok(()),
        },
        1 | 2 => owner,
        // It is not asked while it sees only what real moves would show it.
        _ => {
            for members in [&[SHARED][..], &COPIED] {
                members.iter().for_each(|&member| absentee.reach(member));
                sleep(20 * NOTICE).await;
            }
            absentee
        }
    };
    for _ in 0..2 {
        _ = (reader.take_over().await, reader.read().await);
    }
    Ok(())
}

/// C45, C46: a clone's heir takes the shared seat, ends the log by the copy there, and dies around its first root. The original's owner
/// has gone on without that member.
async fn share_a_seat_with_a_clone(cluster: &Rc<Cluster>) -> Outcome {
    // The first seat gets an heir's root before that admits the boots of the others.
    let (copied, shared, dice) = ([1, 2], 0, &cluster.world.dice);
    Puppet::owner(cluster).await?.kill();
    let fork = Fork::make(cluster, copied, shared).await?;
    let (owner, heir) = (Puppet::owner(cluster).await?, Puppet::start(cluster).await?);
    for member in 0..3 {
        heir.hold_lease(member).await?;
    }
    sleep(2 * NOTICE).await;
    owner.cut_from(&[shared]);
    owner.write().await?;

    let reaches_originals = dice.one_in(3);
    if let Ok(stranger) = fork.start_worker(reaches_originals).await {
        // Its first use of the shared member waits for the former addresses.
        _ = stranger.hold_lease(shared as u16).await;
        sleep(NOTICE).await;
        let (machines, effect) = (vec![stranger.process.machine], Effect::Die(Death::Kill));
        cluster.world.arm(Trap {
            machines,
            step: Step::SendRootSwap,
            spared: 3 + dice.below(6) as u64,
            effect,
        });
        _ = stranger.order(async |stage| stage.actor.site.take_over(0, u32::MAX).await.map(drop)).await;
        sleep(5 * NOTICE).await;
        stranger.kill();
    }
    owner.kill();
    heir.cut_from(&copied[..1]);
    let outcome = heir.take_over().await.and(heir.read().await);
    // A clone that could tell has left the original alone. Otherwise an error will do.
    Ok(if reaches_originals { outcome } else { Ok(()) }?)
}

/// All three are copied and no move is recorded. The original comes back while a worker tries to serve the copy.
pub async fn meet_a_plain_copy(cluster: &Rc<Cluster>) -> Outcome {
    Puppet::owner(cluster).await?.kill();
    let originals = cluster.memory_nodes();
    let stranger = write_to_copies(cluster, &originals).await?;
    for original in &originals {
        sleep(cluster.world.dice.millis(0..=1500)).await;
        original.ailment.set(None);
    }
    insist_on_no_trace_of(cluster, &stranger).await
}

/// C48: the original takes a write after it was copied. A worker is given the copies, and cannot reach it.
pub async fn read_an_outdated_copy(cluster: &Rc<Cluster>) -> Outcome {
    Puppet::owner(cluster).await?.kill();
    let fork = Vec::from_iter(cluster.memory_nodes().into_iter().map(|it| (it, cluster.add_memory_node())));
    let (world, machine) = (&cluster.world, cluster.new_machine());
    for (original, copy) in &fork {
        cluster.replace_disk(copy, original.drive.platters.borrow().clone());
        world.network.cut(world, machine, original.machine, 1000 * NOTICE);
    }
    let owner = Puppet::owner(cluster).await?;
    owner.write().await?;
    let swap = || fork.iter().for_each(|(original, copy)| cluster.swap_places(original, copy));
    swap();
    let stranger = Puppet::start_on(cluster, machine).await;
    swap();
    let stranger = stranger?;
    _ = (stranger.take_over().await, stranger.read().await);
    read_afresh(cluster, &[&owner, &stranger]).await
}

/// C34: a worker is given copies of two members beside the third itself, while their originals are down.
pub async fn mix_copies_with_the_original(cluster: &Rc<Cluster>) -> Outcome {
    Puppet::owner(cluster).await?.kill();
    let originals = Vec::from_iter(COPIED.map(|member| cluster.memory_nodes().swap_remove(member)));
    let stranger = write_to_copies(cluster, &originals).await?;
    sleep(10 * NOTICE).await;
    stranger.kill();
    originals.iter().for_each(|original| original.ailment.set(None));
    insist_on_no_trace_of(cluster, &stranger).await
}

/// Stops the originals, and returns a worker that is given copies in their place.
async fn write_to_copies(cluster: &Rc<Cluster>, originals: &[Rc<MemoryNode>]) -> Outcome<Puppet> {
    let copies = Vec::from_iter(originals.iter().map(|_| cluster.add_memory_node()));
    let swap = || originals.iter().zip(&copies).for_each(|(one, other)| cluster.swap_places(one, other));
    for (original, copy) in originals.iter().zip(&copies) {
        cluster.afflict(original, Ailment::Dead(Death::Kill));
        cluster.replace_disk(copy, original.drive.platters.borrow().clone());
    }
    sleep(NOTICE).await;
    swap();
    let stranger = Puppet::start(cluster).await?;
    swap();
    drop(stranger.order(async |stage| {
        loop {
            if let Ok(partition) = stage.actor.site.take_over(0, u32::MAX).await {
                while !partition.is_deposed() {
                    _ = stage.actor.put(&partition, [KEY], b"the copy's").await;
                    partition.tend();
                    sleep(NOTICE).await;
                }
            }
            sleep(NOTICE).await;
        }
    }));
    Ok(stranger)
}

async fn insist_on_no_trace_of(cluster: &Rc<Cluster>, stranger: &Puppet) -> Outcome {
    sleep(10 * NOTICE).await;
    read_afresh(cluster, &[stranger]).await?;
    let read = async |reader: Actor| match reader.get(&*reader.take_over(0).await?, KEY).await? {
        Some(_) => Err("the original has a write that was made to its copy".into()),
        None => Ok(()),
    };
    Ok(cluster.cast(&Cues::default(), read).await?)
}
