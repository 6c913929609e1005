//! A holder of real partitions that serves no requests, and whose load the test dictates.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tenure_control::{Holder, Intent, NodeId};
use tenure_host::{Instant, now, sleep_until};
use tenure_partition::{Error, Partition, Site};
use tenure_pool::Pool;

use super::fleet::PARTITIONS;

/// Requests and pool work a second, by partition.
pub type Loads = Rc<RefCell<BTreeMap<u16, [u32; 2]>>>;

/// A partition, and when it arrived.
type Holding = (Rc<Partition>, Instant);

#[derive(Clone)]
pub struct Shelf {
    site: Rc<Site>,
    loads: Loads,
    held: Rc<RefCell<BTreeMap<u16, Holding>>>,
    /// What its clients send between one tick and the next.
    pub slot_requests: Rc<RefCell<Vec<(u16, u32)>>>,
    pub out_of_reach: Rc<RefCell<BTreeSet<NodeId>>>,
    /// It offers to take nothing before then.
    pub receives_from: Rc<Cell<Instant>>,
    /// It takes nothing over before then.
    pub inherits_from: Rc<Cell<Instant>>,
    /// It takes these for its own whatever it is told, like an owner that has not learnt of its heir.
    pub leftovers: Rc<RefCell<BTreeSet<u16>>>,
}

impl Shelf {
    pub fn new(site: Rc<Site>, loads: Loads) -> Shelf {
        Shelf {
            site,
            loads,
            held: Rc::default(),
            slot_requests: Rc::default(),
            out_of_reach: Rc::default(),
            receives_from: Rc::default(),
            inherits_from: Rc::default(),
            leftovers: Rc::default(),
        }
    }

    fn counts(&self, id: u16) -> [u64; 2] {
        let seconds = self.get(id).map_or(0.0, |(_, since)| since.elapsed().as_secs_f64());
        let rates = self.loads.borrow().get(&id).copied().unwrap_or_default();
        rates.map(|rate| (seconds * f64::from(rate)) as u64)
    }

    fn get(&self, id: u16) -> Result<Holding, Error> {
        let held = self.held.borrow().get(&id).cloned();
        held.filter(|(partition, _)| !partition.is_deposed()).ok_or(Error::Deposed)
    }
}

impl Holder for Shelf {
    type Error = Error;

    fn holds(&self, id: u16) -> bool {
        self.get(id).is_ok() || self.leftovers.borrow().contains(&id)
    }

    fn held(&self) -> Vec<u16> {
        (0..PARTITIONS).filter(|&id| self.holds(id)).collect()
    }

    fn stuck(&self) -> Vec<u16> {
        Vec::new()
    }

    fn requests(&self, id: u16) -> u64 {
        self.counts(id)[0]
    }

    fn pool_work(&self, id: u16) -> u64 {
        self.counts(id)[1]
    }

    fn take_slot_requests(&self) -> Vec<(u16, u32)> {
        self.slot_requests.borrow().clone()
    }

    async fn greet(&self, _: &Pool, node: NodeId, _: &str) -> Result<(), String> {
        if self.out_of_reach.borrow().contains(&node) { Err("the link is cut".into()) } else { Ok(()) }
    }

    fn let_go(&self, id: u16) {
        self.held.borrow_mut().remove(&id);
    }

    async fn could_serve(&self, id: u16) -> bool {
        self.site.could_serve(id).await
    }

    async fn take_over(&self, id: u16, seen_epoch: u32) -> Result<(), Error> {
        sleep_until(self.inherits_from.get()).await;
        let partition = self.site.take_over(id, seen_epoch).await?;
        self.held.borrow_mut().insert(id, (partition, now()));
        Ok(())
    }

    async fn receive(&self, id: u16, patience: Duration, intent: impl Fn() -> Intent) -> Result<u64, Error> {
        sleep_until(self.receives_from.get()).await;
        let offering = self.site.prepare_offer(id).await?;
        let bytes = offering.bytes_read() as u64;
        let partition = offering.receive(now() + patience, intent).await?;
        self.held.borrow_mut().insert(id, (partition, now()));
        Ok(bytes)
    }

    async fn hand_over(&self, id: u16, patience: Duration) -> Result<(), Error> {
        let (partition, _) = self.get(id)?;
        let receiver = partition.await_offer(now() + patience).await?;
        self.held.borrow_mut().remove(&id);
        partition.hand_over(Some(receiver)).await
    }

    async fn release(&self, id: u16) -> Result<(), Error> {
        let (partition, _) = self.get(id)?;
        self.held.borrow_mut().remove(&id);
        partition.hand_over(None).await
    }
}
