//! S161: a command that gathers owners' replies holds them in its thread's budget.
//!
//! Nobody knows how long a reply is until it has come. So a command begins at once, and takes room as replies come. If there
//! is none, it drops them all, waits in turn for as much as it seems to need, and begins again. Nobody waits for room
//! while holding any, so there is no deadlock. Each [`Size`] has its own queue, so small commands wait for no large ones.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, select};
use tenure_host::{hooks, timeout};
use tenure_orders::gauge::{Charge, Size};

use crate::fate::Fate;
use crate::flight::MOST_GATHERED_BYTES;
use crate::routing::STALE;
use crate::state::Front;

/// What a gathered string takes besides its bytes.
pub const ITEM_BYTES: usize = 2 * size_of::<Bytes>();
/// A finished reply waits no longer for clients to read theirs, since other replies may keep taking its turn.
const DRAIN_PATIENCE: Duration = Duration::from_secs(2);
const TOO_LARGE: Bytes = Bytes::from_static(b"-ERR a reply from several slots is limited to 64 MiB\r\n");
/// No client is told this.
const NO_ROOM: Bytes = Bytes::from_static(b"-ERR there is no room\r\n");
const BEHIND_AN_OUTAGE: Bytes = Bytes::from_static(
    b"-TRYAGAIN it waited for memory behind a command whose keys are out of reach; nothing was changed\r\n",
);

/// What one attempt at a command holds.
pub struct Room<'a> {
    front: &'a Front,
    charge: RefCell<Option<Charge>>,
    /// Part of the connections' buffers.
    held_bytes: Cell<usize>,
    /// With those that found no room.
    seen_bytes: Cell<usize>,
    expected_bytes: Cell<usize>,
}

impl Room<'_> {
    /// Call it as soon as a reply has come. After an error, drop that reply and end the attempt with the error.
    pub fn add(&self, bytes: usize) -> Result<(), Bytes> {
        let (had_room, all) = (self.check().is_ok(), self.seen_bytes.get() + bytes);
        self.seen_bytes.set(all);
        if had_room && all <= MOST_GATHERED_BYTES && self.cover(all) {
            self.hold(all);
        }
        self.check()
    }

    /// The error that [`Self::add`] gives by now, if any.
    pub fn check(&self) -> Result<(), Bytes> {
        match self.seen_bytes.get() {
            seen if seen == self.held_bytes.get() => Ok(()),
            ..=MOST_GATHERED_BYTES => Err(NO_ROOM),
            _ => Err(TOO_LARGE),
        }
    }

    /// For a part of what was added that has been dropped.
    pub fn give_back(&self, bytes: usize) -> Result<(), Bytes> {
        self.check()?;
        self.seen_bytes.update(|seen| seen - bytes);
        self.hold(self.seen_bytes.get());
        Ok(())
    }

    /// How much to wait for, should this attempt find no room.
    pub fn expect(&self, bytes: usize) {
        self.expected_bytes.set(bytes);
    }

    pub fn seen_bytes(&self) -> usize {
        self.seen_bytes.get()
    }

    fn cover(&self, bytes: usize) -> bool {
        let mut charge = self.charge.borrow_mut();
        match &mut *charge {
            Some(charge) if charge.size() >= Size::of(bytes) => charge.try_grow_to(bytes),
            _ => self.front.clients.flight.gathered.try_reserve(bytes).map(|it| *charge = Some(it)).is_some(),
        }
    }

    fn hold(&self, bytes: usize) {
        self.front.clients.charged_bytes.update(|all| all + bytes - self.held_bytes.replace(bytes));
    }

    /// It at least doubles each time, so a command begins again only a few times.
    async fn wait(&self, waited_for_bytes: usize) -> Result<usize, Bytes> {
        hooks::probe("front: a command waited for room to gather replies");
        let likely = self.seen_bytes.take().max(self.expected_bytes.take());
        let bytes = (likely + likely / 8).max(2 * waited_for_bytes).min(MOST_GATHERED_BYTES);
        self.hold(0);
        let flight = &self.front.clients.flight;
        let outage = flight.gathering_refused[Size::of(bytes) as usize].notified();
        match select(pin!(outage), pin!(flight.gathered.exchange(self.charge.take(), bytes))).await {
            Either::Left(_) => return Err(BEHIND_AN_OUTAGE),
            Either::Right((charge, _)) => self.charge.replace(Some(charge)),
        };
        Ok(bytes)
    }

    async fn finish<T>(&self, outcome: Result<T, Bytes>) -> Result<T, Bytes> {
        let flight = &self.front.clients.flight;
        match (&outcome, self.charge.borrow().as_ref()) {
            // Otherwise each that waits would sit out the outage in its turn. A client that has gone shows no outage.
            (Err(error), Some(charge)) if Fate::of(error) == Fate::Refused && *error != STALE => {
                flight.gathering_refused[charge.size() as usize].notify()
            }
            _ => {}
        }
        let may_leave = || Size::of(self.held_bytes.get()) < Size::Large || flight.has_room_for_answer(true);
        if outcome.is_ok() && !may_leave() {
            timeout(DRAIN_PATIENCE, flight.drained.until(may_leave)).await;
        }
        outcome
    }
}

impl Drop for Room<'_> {
    fn drop(&mut self) {
        self.hold(0);
    }
}

/// Runs `attempt` until it has had room. It must be safe to repeat, and must keep nothing once it has failed.
pub async fn gather<T>(
    front: &Front,
    mut attempt: impl AsyncFnMut(&Room<'_>) -> Result<T, Bytes>,
) -> Result<T, Bytes> {
    let (charge, held_bytes, seen_bytes, expected_bytes) = Default::default();
    let (room, mut waited_for_bytes) = (Room { front, charge, held_bytes, seen_bytes, expected_bytes }, 0);
    loop {
        match attempt(&room).await {
            Err(error) if error == NO_ROOM => waited_for_bytes = room.wait(waited_for_bytes).await?,
            outcome => return room.finish(outcome).await,
        }
    }
}
