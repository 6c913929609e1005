//! An actor that is told what to do step by step, so that one script can direct several. Its reads and writes are all
//! of one key, and join the history that is checked at the end.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use tenure_host::{now, sleep, spawn, timeout};
use tenure_partition::{Error, Partition};
use tenure_pool::MemberId;

use super::LATE;
use super::actor::{Actor, Cues};
use crate::scenario::cluster::Cluster;
use crate::world::{Death, Effect, MachineId, Process, Step, Trap};

const POLL: Duration = Duration::from_micros(200);
const FOR_EVER: Duration = Duration::from_secs(1000);
const GROUP: usize = 0;

pub struct Stage {
    pub actor: Actor,
    partition: RefCell<Option<Rc<Partition>>>,
}

impl Stage {
    pub fn partition(&self) -> Result<Rc<Partition>, Error> {
        self.partition.borrow().clone().ok_or(Error::Deposed)
    }

    pub fn hold(&self, arrived: Result<Rc<Partition>, Error>) -> Result<(), Error> {
        self.partition.replace(Some(self.actor.undamaged(arrived)?));
        Ok(())
    }
}

type Order = Box<dyn FnOnce(Rc<Stage>) -> LocalBoxFuture<'static, ()>>;

pub struct Puppet {
    cluster: Rc<Cluster>,
    pub process: Rc<Process>,
    orders: Rc<RefCell<Vec<Order>>>,
}

impl Puppet {
    pub async fn start(cluster: &Rc<Cluster>) -> Result<Puppet, Error> {
        Puppet::start_on(cluster, cluster.new_machine()).await
    }

    pub async fn start_on(cluster: &Rc<Cluster>, machine: MachineId) -> Result<Puppet, Error> {
        let process = cluster.new_process("actor", machine);
        let puppet = Puppet { cluster: cluster.clone(), process: process.clone(), orders: Rc::default() };
        let (actor, orders) =
            (cluster.clone().actor(Cues::default(), process.clone()), puppet.orders.clone());
        process.spawn_thread(&cluster.world, async move {
            let Ok(actor) = actor.await else { return };
            let stage = Rc::new(Stage { actor, partition: RefCell::default() });
            loop {
                orders.take().into_iter().for_each(|order| spawn(order(stage.clone())));
                sleep(POLL).await;
            }
        });
        puppet.order(async |_| Ok(())).await.map(|()| puppet)
    }

    /// One that owns the partition, and has written to it.
    pub async fn owner(cluster: &Rc<Cluster>) -> Result<Puppet, Error> {
        let owner = Puppet::start(cluster).await?;
        owner.take_over().await?;
        owner.write().await?;
        owner.read().await.map(|()| owner)
    }

    /// The work begins at once, and goes on if it is not waited for, or takes too long.
    pub fn order<Work: AsyncFnOnce(Rc<Stage>) -> Result<(), Error> + 'static>(
        &self,
        work: Work,
    ) -> impl Future<Output = Result<(), Error>> + use<Work> {
        let outcome = Rc::new(RefCell::new(None));
        let reported = outcome.clone();
        let order = move |stage| async move { drop(reported.replace(Some(work(stage).await))) }.boxed_local();
        self.orders.borrow_mut().push(Box::new(order));
        async move {
            let wait = async {
                while outcome.borrow().is_none() {
                    sleep(POLL).await;
                }
            };
            timeout(2 * LATE, wait).await;
            outcome.take().unwrap_or(Err(Error::TimedOut("an actor")))
        }
    }

    pub fn take_over(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        self.order(async |stage| stage.hold(stage.actor.site.take_over(0, u32::MAX).await))
    }

    pub async fn tend(&self) -> Result<(), Error> {
        self.order(async |stage| stage.partition().map(|partition| partition.tend())).await
    }

    /// So that its promise there needs no claim first.
    pub async fn hold_lease(&self, member: u16) -> Result<(), Error> {
        self.order(async move |stage| Ok(stage.actor.leases.hold(MemberId(member)).await.map(drop)?)).await
    }

    pub fn receive(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        self.order(async |stage| {
            let offering = stage.actor.site.prepare_offer(0).await?;
            stage.hold(offering.receive(now() + LATE, || true).await)
        })
    }

    pub async fn receive_from(&self, giver: &Puppet) -> Result<(), Error> {
        let received = self.receive();
        let given = giver.order(async |stage| {
            let partition = stage.partition()?;
            let offer = partition.await_offer(now() + LATE).await?;
            // M3: the receiver has yet to read this.
            stage.actor.write_some(&partition, &[GROUP]).await?;
            partition.hand_over(Some(offer)).await
        });
        given.await.and(received.await)
    }

    pub fn write(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        self.order(async |stage| stage.actor.write_some(&stage.partition()?, &[GROUP]).await)
    }

    /// Of the cell that every write changes.
    pub fn read(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        let cell = self.cluster.workload.groups[GROUP].cells - 1;
        self.order(async move |stage| stage.actor.read(&*stage.partition()?, GROUP, cell, || true).await)
    }

    /// What it sends to these members is held until [`Puppet::reach`], or a calm.
    pub fn cut_from(&self, members: &[usize]) {
        members.iter().for_each(|&member| self.cut_for(member, FOR_EVER));
    }

    /// For new connections.
    pub fn reach(&self, member: usize) {
        self.cut_for(member, Duration::ZERO);
    }

    pub fn cut_for(&self, member: usize, span: Duration) {
        let (world, node) = (&self.cluster.world, self.cluster.memory_nodes().swap_remove(member));
        world.network.cut(world, self.process.machine, node.machine, span);
    }

    pub fn kill(&self) {
        self.process.kill(&self.cluster.world, Death::Kill);
    }

    pub fn die_at(&self, probe: &'static str) {
        self.arm(Step::Probe(probe), Effect::Die(Death::Kill));
    }

    pub fn arm(&self, step: Step, effect: Effect) {
        self.cluster.world.arm(Trap { machines: vec![self.process.machine], step, spared: 0, effect });
    }
}
