//! Orders that name no key.

use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_commands::{Database, type_of};
use tenure_host::{now, timeout};
use tenure_orders::gauge::Charge;
use tenure_orders::{Answer, Listing, Order, PartitionId, Work};
use tenure_resp::Protocol;
use tenure_store::{FeedPage, Length, ScanError};

use crate::changes::{put_key, put_page};
use crate::job::Source;
use crate::owner::{Neighbour, Owner};

const LONGEST_SCAN_BYTES: usize = 2 << 20;
const PAGE_PATIENCE: Duration = Duration::from_secs(2);
pub(crate) const NO_ROOM_FOR_PAGE: Bytes =
    Bytes::from_static(b"-TRYAGAIN the node holds too many replies; nothing was changed\r\n");

impl<N: Neighbour> Owner<N> {
    pub(crate) async fn list(self: Rc<Self>, mut source: Source<N>) {
        let Order { work: Work::Listing(listing), partition, .. } = source.order() else {
            unreachable!("only listings come here")
        };
        let (outcome, spent) = timed(self.answer_listing(*partition, listing)).await;
        source.made_mut().add_time(spent);
        let answer = match outcome {
            Ok(answer) => answer,
            Err(ScanError::NotOwner) => Answer::Returned,
            Err(ScanError::Refused(refusal)) => self.answer_to(&refusal),
        };
        self.answer(source, answer);
    }

    async fn answer_listing(&self, partition: PartitionId, listing: &Listing) -> Result<Answer, ScanError> {
        let most_bytes = match listing {
            Listing::Count | Listing::CountIn(_) | Listing::MapLife => 0,
            Listing::Scan { count, .. } => {
                LONGEST_SCAN_BYTES.min(*count as usize * self.store.limits().key_bytes)
            }
            Listing::Snapshot { .. } => self.max_value_bytes,
            Listing::Feed { .. } => FeedPage::MOST_BYTES,
            Listing::Changes(following) => return self.list_changes(partition, following).await,
        };
        let Some(_room) = self.room_for_page(most_bytes).await else {
            return Ok(Answer::Refused(NO_ROOM_FOR_PAGE));
        };
        self.run_listing(partition, listing).await.map(Answer::Reply)
    }

    /// A listing is no job of the store, so it waits here as a job would there. `None` if that took too long.
    pub(crate) async fn room_for_page(&self, bytes: usize) -> Option<Charge> {
        let wait = async {
            let (room, outlet) = (self.pages.reserve(bytes).await, self.store.outlet());
            if let Some(length) = Length::of(bytes).filter(|&length| outlet.is_shut(length)) {
                outlet.opening(length).await;
            }
            room
        };
        timeout(PAGE_PATIENCE, wait).await
    }

    async fn run_listing(&self, partition: PartitionId, listing: &Listing) -> Result<Bytes, ScanError> {
        let cursor = |next_hash: Option<u32>| next_hash.map_or(-1, i64::from);
        Ok(match *listing {
            Listing::Changes(_) => unreachable!("it finds its own room"),
            Listing::Count => {
                let count = self.store.key_count(partition).await?;
                self.scratch.encode(Protocol::Resp2, |reply| reply.integer(count as i64))
            }
            Listing::CountIn(database) => {
                let room = async || self.pages.reserve(LONGEST_SCAN_BYTES).await;
                let count =
                    self.store.count_keys(partition, |key| Database::of(key).0 == database, room).await?;
                self.scratch.encode(Protocol::Resp2, |reply| {
                    reply.array(1);
                    reply.integer(count as i64);
                })
            }
            Listing::MapLife => {
                let life = self.neighbour.map_life();
                self.scratch.encode(Protocol::Resp2, |reply| reply.integer(life.as_secs() as i64))
            }
            Listing::Scan { from_hash, count, kind } => {
                let (mut keys, next_hash) = self.store.scan(partition, from_hash, count as usize).await?;
                keys.retain(|(_, found)| kind.is_none_or(|kind| kind == type_of(*found)));
                self.scratch.encode(Protocol::Resp2, |reply| {
                    reply.array(3);
                    reply.integer(i64::from(self.layout.slots_of(partition).end - 1));
                    reply.integer(cursor(next_hash));
                    reply.array(keys.len());
                    keys.iter().for_each(|(key, _)| reply.bulk(key));
                })
            }
            Listing::Feed { id, from } => {
                let page = self.store.read_feed(partition, id, from).await?;
                self.scratch.encode(Protocol::Resp2, |reply| {
                    let Some(FeedPage { id, position, is_last, bytes }) = page else { return reply.null() };
                    reply.array(4);
                    [id, position, is_last.into()]
                        .into_iter()
                        .for_each(|number| reply.integer(number.cast_signed()));
                    reply.bulk(bytes);
                })
            }
            Listing::Snapshot { id, from_hash, count, with_cursor } => {
                let page = self.store.read_pinned(partition, id, from_hash, count as usize).await?;
                self.scratch.encode(Protocol::Resp2, |reply| {
                    let Some(page) = page else { return reply.null() };
                    reply.array(2 + usize::from(with_cursor));
                    reply.integer(cursor(page.next_hash));
                    reply.array(page.keys.len() + page.pages.len());
                    page.pages.iter().for_each(|(id, bytes)| put_page(reply, *id, Some(bytes)));
                    page.keys.iter().for_each(|(key, value)| put_key(reply, key, Some(value)));
                    if with_cursor {
                        reply.bulk(page.cursor);
                    }
                })
            }
        })
    }
}

/// With the time that it took of this thread.
async fn timed<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let (mut work, mut spent) = (pin!(work), Duration::ZERO);
    let outcome = poll_fn(|context| {
        let (began, poll) = (now(), work.as_mut().poll(context));
        spent += began.elapsed();
        poll
    })
    .await;
    (outcome, spent)
}
