//! C20: what an operator has asked for that outlasts the command. Each keeper's [notice](crate::notice) has a copy, and
//! every field only rises, so copies merge in any order.

mod ledger;

use std::time::Duration;

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::{AdminError, Pool, checksum};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Orders {
    /// The numbers of the last repair that was ordered, and of the last that ended or was cancelled.
    begun: u32,
    ended: u32,
    /// The standing order's revision, and its seconds or zero for none.
    standing: (u32, u32),
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct StoredOrders {
    fields: [U32; 4],
    /// Earlier formats had other things here.
    checksum: U64,
}

impl StoredOrders {
    pub fn get(&self) -> Orders {
        let [begun, ended, revision, seconds] = self.fields.map(U32::get);
        let is_sealed = self.checksum.get() == checksum(self.fields.as_bytes());
        if is_sealed { Orders { begun, ended, standing: (revision, seconds) } } else { Orders::default() }
    }

    pub fn raise_to(&mut self, orders: Orders) {
        let Orders { begun, ended, standing: (revision, seconds) } = self.get().merged(orders);
        self.fields = [begun, ended, revision, seconds].map(U32::new);
        self.checksum = checksum(self.fields.as_bytes()).into();
    }
}

impl Orders {
    pub const OUT_OF_REACH: &str = "no repair can go on: too few of the memory nodes that keep orders answer";

    /// The number of the repair that has yet to end. A reading of that number or more began after it was ordered.
    pub fn open_repair(&self) -> Option<u64> {
        (self.begun > self.ended).then_some(self.begun.into())
    }

    /// How long a member may be away before it is declared lost.
    pub fn repair_after(&self) -> Option<Duration> {
        (self.standing.1 > 0).then(|| Duration::from_secs(self.standing.1.into()))
    }

    fn merged(self, other: Orders) -> Orders {
        Orders {
            begun: self.begun.max(other.begun),
            ended: self.ended.max(other.ended),
            standing: self.standing.max(other.standing),
        }
    }
}

impl Pool {
    /// `None` if too few keepers answer to be sure of the latest.
    pub async fn orders(&self) -> Option<Orders> {
        Some(self.read_orders().await?.0)
    }

    /// The same, and gives them to any keeper that is new or was away.
    pub async fn spread_orders(&self) -> Option<Orders> {
        let (orders, are_agreed) = self.read_orders().await?;
        if !are_agreed {
            self.post(|notice, _| notice.orders.raise_to(orders)).await;
        }
        Some(orders)
    }

    async fn read_orders(&self) -> Option<(Orders, bool)> {
        let copies = Vec::from_iter(self.read_notices().await.iter().map(|notice| notice.orders.get()));
        let orders =
            copies.iter().copied().reduce(Orders::merged).filter(|_| copies.len() >= self.majority())?;
        Some((orders, copies.iter().all(|&copy| copy == orders)))
    }

    /// Returns its number.
    pub async fn order_repair(&self) -> Result<u64, AdminError> {
        let reading = self.last_reading_request().await as u32;
        let begin = |orders: &mut Orders| orders.begun = reading.max(orders.begun).saturating_add(1);
        Ok(self.amend_orders(begin).await?.begun.into())
    }

    /// Ends the repair of this number, or else the latest, and all before it.
    pub async fn end_repair(&self, number: Option<u64>) -> Result<(), AdminError> {
        self.amend_orders(|orders| orders.ended = number.map_or(orders.begun, |it| it as u32)).await.map(drop)
    }

    /// Gives, replaces or withdraws the standing order. Its time is rounded up to whole seconds.
    pub async fn order_repair_after(&self, patience: Option<Duration>) -> Result<(), AdminError> {
        let seconds = patience.map_or(0, |it| (it.as_secs_f64().ceil() as u32).max(1));
        self.amend_orders(|orders| orders.standing = (orders.standing.0 + 1, seconds)).await.map(drop)
    }

    async fn amend_orders(&self, change: impl FnOnce(&mut Orders)) -> Result<Orders, AdminError> {
        let too_few = || {
            let keepers =
                Vec::from_iter(self.keepers().iter().map(|keeper| keeper.id.to_string())).join(", ");
            AdminError::Invalid(format!(
                "orders are kept on memory nodes {keepers}, and too few of those answer"
            ))
        };
        let mut orders = self.orders().await.ok_or_else(too_few)?;
        change(&mut orders);
        let posted = self.post(|notice, _| notice.orders.raise_to(orders)).await;
        (posted >= self.majority()).then_some(orders).ok_or_else(too_few)
    }
}
