//! Sending bulletins to the gateways that follow this node.

use std::cell::RefCell;
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use tenure_control::Control;
use tenure_front::Front;
use tenure_host::{Stream, TimeSlice, sleep, timeout};
use tenure_orders::bulletin::{self, Bulletin, CLOCK_PATIENCE, Changes, Inquiry, Sequel};
use tenure_orders::link::{Reader, SILENCE_PATIENCE};
use tenure_orders::wire::Malformed;
use tenure_orders::{Failure, Routes};
use tenure_pool::Pool;
use tenure_store::Clock;

/// Between two bulletins to one follower. It bounds what that can cost.
const LEAST_GAP: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Followers {
    /// The changes between two routes. Most followers need the same.
    latest: RefCell<Option<([Rc<Routes>; 2], Changes)>>,
    /// What a new follower has.
    nothing: Rc<Routes>,
    time_slice: TimeSlice,
}

/// A node whose routes may be old has no followers, so that they go to another.
pub fn check_fitness(front: &Front, control: &Control) -> Result<(), Failure> {
    let is_fit =
        !front.leaving.get() && !control.has_fallen_silent() && front.routes().is_alive(front.config.id);
    is_fit.then_some(()).ok_or_else(|| {
        Failure::Refused("CLUSTERDOWN this node is joining, leaving or cut off from the pool".into())
    })
}

impl Followers {
    pub async fn serve(
        &self,
        front: &Front,
        control: &Control,
        pool: &Pool,
        clock: &Clock,
        stream: &Stream,
    ) -> Result<Infallible, Failure> {
        let (mut reader, mut told, layout) =
            (Reader::new(stream, || ()), self.nothing.clone(), front.config.layout);
        front.heat.has_given_a_map.set(true);
        // Nothing may follow the handshake unasked.
        let mut inquiry = Some(read_inquiry(&mut reader).await?);
        loop {
            // S293: this node may have stood still with the gateway.
            if matches!(inquiry, Some((_, true))) {
                _ = clock.confirmed_time(CLOCK_PATIENCE).await;
            }
            if self.time_slice.is_over() {
                self.time_slice.next().await;
            }
            check_fitness(front, control)?;
            let doubted = inquiry.iter().flat_map(|(inquiry, _)| &inquiry.doubted);
            doubted
                .filter(|&&partition| partition < layout.partitions)
                .for_each(|&partition| control.doubt(partition));
            let before = std::mem::replace(&mut told, front.routes());
            let bytes = self.with_changes([before, told.clone()], |changes| {
                let (max_value_bytes, time_ms) =
                    (front.config.max_value_bytes as u32, inquiry.take().map(|_| clock.time().latest_ms));
                let sequel = Sequel {
                    generation: pool.generation(),
                    lacks_most_keepers: control.lacks_most_keepers(),
                };
                bulletin::encode(&(Bulletin { layout, max_value_bytes, time_ms, changes }, sequel))
            });
            timeout(SILENCE_PATIENCE, stream.write_all(&bytes)).await.ok_or(Failure::NotReading)??;
            drop(bytes);
            sleep(LEAST_GAP).await;
            let change = front.routes_changed().until(|| !Rc::ptr_eq(&told, &front.routes()));
            if let Either::Left((next, _)) = select(pin!(read_inquiry(&mut reader)), pin!(change)).await {
                inquiry = Some(next?);
            }
        }
    }

    fn with_changes<T>(&self, pair: [Rc<Routes>; 2], look: impl FnOnce(Option<&Changes>) -> T) -> T {
        if Rc::ptr_eq(&pair[0], &pair[1]) {
            return look(None);
        }
        let mut latest = self.latest.borrow_mut();
        latest.take_if(|(known, _)| known.each_ref().map(Rc::as_ptr) != pair.each_ref().map(Rc::as_ptr));
        look(Some(&latest.get_or_insert_with(|| (pair.clone(), Changes::between(&pair[0], &pair[1]))).1))
    }
}

async fn read_inquiry(reader: &mut Reader<'_, impl Fn()>) -> Result<(Inquiry, bool), Failure> {
    if reader.head().await?.bytes > Inquiry::MOST_BYTES {
        return Err(Malformed.into());
    }
    Ok(bulletin::decode_inquiry(&reader.body().await?)?)
}
