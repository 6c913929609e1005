//! Accepted connections that have not yet shown who they are. When there is no room for the next one, the oldest
//! gives way. A node says who it is at once, so callers that say nothing cannot keep it out.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};

use crate::descriptors::Counted;
use crate::{Instant, Room, Signal, now, room, runtime, timeout};

/// Many round trips, yet short enough that a full queue of the listener's is worked off within a dialler's patience.
const LEAST_STAY: Duration = Duration::from_millis(20);

type Arrival = (Instant, u64);

#[derive(Default)]
struct Callers {
    /// Each with the signal that sends it away.
    by_arrival: RefCell<BTreeMap<Arrival, Rc<Signal>>>,
    departed: Signal,
}

/// For one listener.
pub struct PendingCallers {
    callers: Rc<Callers>,
    capacity: usize,
}

impl PendingCallers {
    pub fn new(capacity: usize) -> PendingCallers {
        PendingCallers { callers: Rc::default(), capacity }
    }

    /// To be awaited before each accept.
    pub async fn make_room(&self) {
        let Callers { by_arrival, departed } = &*self.callers;
        loop {
            let Some((arrival, dismissal)) = self.oldest_if_crowded() else { return };
            let has_left = || departed.until(|| !by_arrival.borrow().contains_key(&arrival));
            if timeout(LEAST_STAY.saturating_sub(arrival.0.elapsed()), has_left()).await.is_none() {
                dismissal.notify();
                has_left().await;
            }
        }
    }

    fn oldest_if_crowded(&self) -> Option<(Arrival, Rc<Signal>)> {
        let callers = self.callers.by_arrival.borrow();
        let (&arrival, dismissal) = callers.first_key_value()?;
        (callers.len() >= self.capacity || room() == Room::Exhausted).then(|| (arrival, dismissal.clone()))
    }

    /// Runs a new connection's `introduction`. After `None` its time is up, or it must give way: close it at once.
    pub fn attend<Work: Future>(
        &self,
        patience: Duration,
        introduction: Work,
    ) -> impl Future<Output = Option<Work::Output>> + use<Work> {
        let (arrival, dismissal) =
            ((now(), runtime::with(|core| core.next_serial())), Rc::<Signal>::default());
        self.callers.by_arrival.borrow_mut().insert(arrival, dismissal.clone());
        let place = Place { callers: self.callers.clone(), arrival, _descriptor: Counted::pending() };
        async move {
            let _place = place;
            match select(pin!(timeout(patience, introduction)), pin!(dismissal.notified())).await {
                Either::Left((output, _)) => output,
                Either::Right(_) => None,
            }
        }
    }
}

struct Place {
    callers: Rc<Callers>,
    arrival: Arrival,
    _descriptor: Counted,
}

impl Drop for Place {
    fn drop(&mut self) {
        self.callers.by_arrival.borrow_mut().remove(&self.arrival);
        self.callers.departed.notify();
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;
    use crate::os::block_on;
    use crate::spawn;

    #[test]
    fn the_oldest_give_way_but_only_after_their_least_stay() {
        let test = async {
            let (pending_callers, dismissed) = (PendingCallers::new(3), Rc::new(RefCell::new(Vec::new())));
            for guest in 0..5 {
                pending_callers.make_room().await;
                let (came, dismissed) = (now(), dismissed.clone());
                let stay = pending_callers.attend(Duration::from_secs(600), pending::<()>());
                spawn(async move {
                    assert!(stay.await.is_none() && came.elapsed() >= LEAST_STAY);
                    dismissed.borrow_mut().push(guest);
                });
            }
            dismissed.take()
        };
        assert_eq!(block_on(test).unwrap(), [0, 1]);
    }
}
