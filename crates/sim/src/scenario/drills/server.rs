//! A worker that has a store, with no control plane or protocol above it, and is told what to do.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{LocalBoxFuture, join};
use tenure_host::{sleep, spawn};
use tenure_pool::{Leases, PartitionId};
use tenure_store::{Giver, Operation, Options, PageRoom, Store};

use super::LATE;
use crate::scenario::cluster::Cluster;
use crate::world::{Death, Process};

pub const POLL: Duration = Duration::from_micros(200);

type Order<O> = Box<dyn FnOnce(Store<O>) -> LocalBoxFuture<'static, ()>>;

pub struct Server<O> {
    cluster: Rc<Cluster>,
    pub process: Rc<Process>,
    orders: Rc<RefCell<Vec<Order<O>>>>,
}

impl<O: Operation> Giver for Server<O> {
    async fn briefing(&self, id: PartitionId, room: PageRoom) -> Option<Bytes> {
        self.order(async move |store| store.briefing(id, room)).await.ok()?.map(Bytes::from)
    }

    fn lateness(&self) -> Duration {
        Duration::ZERO
    }

    async fn tell_of_offer(&self, id: PartitionId) {
        _ = self.order(async move |store| store.hear_of_offer(id).await).await;
    }
}

impl<O: Operation> Server<O> {
    pub fn start(cluster: &Rc<Cluster>) -> Server<O> {
        let process = cluster.new_process("server", cluster.new_machine());
        let server = Server { cluster: cluster.clone(), process: process.clone(), orders: Rc::default() };
        let (own, orders, machine) = (cluster.clone(), server.orders.clone(), process.machine);
        process.spawn_thread(&cluster.world, async move {
            let Ok(pool) = own.open_pool().await else { return };
            let leases = Leases::new(pool.clone());
            leases.set_cell(u32::from(machine.0) % pool.layout().cells);
            let options =
                Options { cache_bytes: own.setup.cache_bytes, cache_policy: own.setup.cache_policy };
            let store = Store::new(pool, leases, options);
            loop {
                orders.take().into_iter().for_each(|order| spawn(order(store.clone())));
                sleep(POLL).await;
            }
        });
        server
    }

    /// One that has taken the partition over.
    pub async fn heir(cluster: &Rc<Cluster>) -> Result<Server<O>, String> {
        let heir = Server::start(cluster);
        heir.order(async |store| store.take_over(0, u32::MAX).await)
            .await?
            .map_err(|error| error.to_string())?;
        Ok(heir)
    }

    /// The next owner, by a handover or after a crash.
    pub async fn succeed(&self) -> Result<Server<O>, String> {
        if self.cluster.world.dice.one_in(2) {
            let receiver = Server::start(&self.cluster);
            if self.hands_over_to(&receiver).await {
                return Ok(receiver);
            }
            receiver.kill();
        }
        self.kill();
        Server::heir(&self.cluster).await
    }

    /// Most receivers have a line to their giver.
    pub async fn hands_over_to(&self, receiver: &Server<O>) -> bool {
        let Server { cluster, process, orders } = self;
        let giver = Server { cluster: cluster.clone(), process: process.clone(), orders: orders.clone() };
        let giver = (!cluster.world.dice.one_in(4)).then_some(giver);
        let received =
            receiver.order(async move |store| store.receive_from(giver.as_ref(), 0, LATE, || true).await);
        let given = self.order(async |store| store.hand_over(0, LATE).await);
        matches!(join(received, given).await, (Ok(Ok(_)), _))
    }

    /// Orders begin in the order that they are given, and go on if they are not waited for.
    pub fn order<T: 'static, Work: AsyncFnOnce(Store<O>) -> T + 'static>(
        &self,
        work: Work,
    ) -> impl Future<Output = Result<T, String>> + use<O, T, Work> {
        let outcome = Rc::new(RefCell::new(None));
        let (reported, process) = (outcome.clone(), self.process.clone());
        let order = move |store| async move { drop(reported.replace(Some(work(store).await))) }.boxed_local();
        self.orders.borrow_mut().push(Box::new(order));
        async move {
            while outcome.borrow().is_none() && process.is_alive() {
                sleep(POLL).await;
            }
            outcome.take().ok_or_else(|| "a server died".into())
        }
    }

    pub fn kill(&self) {
        self.process.kill(&self.cluster.world, Death::Kill);
    }
}
