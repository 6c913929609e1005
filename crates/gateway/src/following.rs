//! Following one node's bulletins, and another's when that one fails.
//!
//! An idle gateway asks once a second whether its node is there. While requests wait it asks at once, since the node that
//! it follows may be the very one whose heir it must hear of.

use std::cell::Cell;
use std::convert::Infallible;
use std::future::{pending, ready};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{Either, select, try_join};
use futures_util::stream::FuturesUnordered;
use tenure_host::{Instant, Stream, hooks, now, sleep, timeout};
use tenure_orders::bulletin::{self, Bulletin};
use tenure_orders::link::Reader;
use tenure_orders::login::Login;
use tenure_orders::{Failure, Routes};

use crate::news::News;
use crate::search::{MOST_PATIENCE, Search};

const IDLE_GAP: Duration = Duration::from_secs(1);
const DOUBTS_GAP: Duration = Duration::from_millis(10);
/// For a node's answer. It grows with each that is too slow, so that a distant or overloaded cluster is followed too.
const LEAST_PATIENCE: Duration = Duration::from_millis(150);
/// The pause after a failure grows by this much with each, up to the longest.
const RETRY: Duration = Duration::from_millis(2);
const LONGEST_RETRY: Duration = Duration::from_millis(100);
/// While doubts last, other nodes are asked for their plans this often: first a few, and then twice as many each time.
const SECOND_OPINIONS_GAP: Duration = Duration::from_millis(500);
const MOST_SECOND_OPINIONS: usize = 16;

struct Follower {
    news: Rc<News>,
    search: Search,
    patience: Cell<Duration>,
    /// Since the last answer.
    failures: Cell<u32>,
    /// The inquiry that awaits its answer: when it was sent, and [`News::wanted`] then.
    asked: Cell<Option<(Instant, u64)>>,
    /// Set by each inquiry that has a doubt.
    has_doubted: Cell<bool>,
}

pub async fn follow(news: Rc<News>, seeds: Vec<String>, login: Login) {
    let (failures, asked, has_doubted) = Default::default();
    let (search, patience) = (Search::new(news.clone(), seeds, login), Cell::new(LEAST_PATIENCE));
    let follower = Follower { news, search, patience, failures, asked, has_doubted };
    let (search, mut addresses) = (&follower.search, follower.search.addresses(""));
    loop {
        let (address, stream) = search.first_to_answer(addresses, follower.patience.get() / 3).await;
        let following = pin!(try_join(follower.listen(&stream), follower.inquire(&stream)));
        addresses = match select(following, pin!(follower.find_better_plan(&address))).await {
            Either::Left((Err(failure), _)) => {
                hooks::probe("gateway: lost the node that it followed");
                search.complain(&address, &failure);
                follower.failures.update(|count| count.saturating_add(1));
                if matches!(failure, Failure::Silent) {
                    follower.patience.update(|patience| MOST_PATIENCE.min(patience * 3 / 2));
                }
                sleep(LONGEST_RETRY.min(RETRY * follower.failures.get())).await;
                [search.addresses(&address), vec![address.clone()]].concat()
            }
            Either::Right((better, _)) => {
                hooks::probe("gateway: left a node whose plan was old");
                // It may be far more distant than the last, which would otherwise answer first again.
                follower.patience.set(MOST_PATIENCE);
                [vec![better.clone()], search.addresses(&better)].concat()
            }
        };
    }
}

impl Follower {
    /// S74. A node that cannot read the plan does not know that its own is old.
    async fn find_better_plan(&self, followed: &str) -> String {
        let (mut questions, mut count) = (FuturesUnordered::new(), 1);
        loop {
            if questions.is_empty() {
                self.news.activity.until(|| self.has_doubted.get() && !hooks::sabotaged("S74.stale")).await;
            }
            self.has_doubted.set(false);
            let first_later = async {
                match questions.by_ref().filter_map(ready).next().await {
                    Some(address) => address,
                    None => pending().await,
                }
            };
            if let Some(address) = timeout(SECOND_OPINIONS_GAP, first_later).await {
                return address;
            } else if self.has_doubted.get() {
                count = MOST_SECOND_OPINIONS.min(2 * count);
                let mut others = Vec::from_iter(self.search.addresses(followed).into_iter().take(count));
                // The lesser side of a split takes all the others for dead.
                if count == MOST_SECOND_OPINIONS || self.search.lacks_most_keepers.get() {
                    others.extend(self.search.former_addresses().into_iter().take(count));
                }
                questions.extend(others.into_iter().map(|address| self.search.has_better_plan(address)));
            } else {
                count = 1;
            }
        }
    }

    async fn inquire(&self, stream: &Stream) -> Result<Infallible, Failure> {
        let news = &self.news;
        loop {
            let asked_at = now();
            self.asked.set(Some((asked_at, news.wanted.get())));
            let inquiry = news.take_doubts();
            self.has_doubted.update(|has_doubted| has_doubted || !inquiry.doubted.is_empty());
            stream.write_all(&bulletin::encode(&(inquiry, news.wants_time()))).await?;
            let answer = news.activity.until(|| self.asked.get().is_none());
            timeout(self.patience.get(), answer).await.ok_or(Failure::Silent)?;
            self.failures.set(0);
            // Opening a connection takes several round trips.
            let needed = (asked_at.elapsed() * 6).max(self.patience.get() * 3 / 4);
            self.patience.set(needed.clamp(LEAST_PATIENCE, MOST_PATIENCE));
            timeout(DOUBTS_GAP, news.activity.until(|| news.wants_time())).await;
            timeout(IDLE_GAP, news.activity.until(|| news.wants_time() || news.has_doubts())).await;
        }
    }

    async fn listen(&self, stream: &Stream) -> Result<Infallible, Failure> {
        let (news, mut reader, mut routes) =
            (&self.news, Reader::new(stream, || ()), Rc::<Routes>::default());
        loop {
            let (Bulletin { layout, max_value_bytes, time_ms, changes }, sequel) =
                bulletin::decode_bulletin(&reader.body().await?)?;
            news.generation.update(|known| known.max(sequel.generation));
            self.search.lacks_most_keepers.set(sequel.lacks_most_keepers);
            let (layout, _) = news.layout.get().unwrap_or((layout, 0));
            if let Some(time_ms) = time_ms
                && let Some((asked_at, wanted)) = self.asked.take()
            {
                news.note_time(time_ms, asked_at, wanted);
            }
            if let Some(changes) = changes {
                routes = changes.apply(&routes, layout)?.into();
                news.layout.set(Some((layout, max_value_bytes as usize)));
                self.search.note_change(&news.routes.replace(routes.clone()), &routes);
                news.routes_changed.notify();
            }
        }
    }
}
