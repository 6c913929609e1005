//! Following one node's bulletins, and another's when that one fails.
//!
//! An idle gateway asks once a second whether its node is there. While requests wait it asks at once, since the node that
//! it follows may be the very one whose heir it must hear of.

use std::cell::Cell;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::try_join;
use tenure_host::{Instant, Stream, TLS_REQUIRED, hooks, now, random_below, sleep, timeout};
use tenure_orders::bulletin::{self, Bulletin};
use tenure_orders::handshake::Callee;
use tenure_orders::link::Reader;
use tenure_orders::login::{self, Login, Purpose};
use tenure_orders::{Failure, NodeId, Routes};

use crate::news::News;

const IDLE_GAP: Duration = Duration::from_secs(1);
const DOUBTS_GAP: Duration = Duration::from_millis(10);
/// For a node's answer. It grows with each that is too slow, so that a distant or overloaded cluster is followed too.
const LEAST_PATIENCE: Duration = Duration::from_millis(150);
const MOST_PATIENCE: Duration = Duration::from_secs(2);
/// The pause after a failure grows by this much with each, up to the longest.
const RETRY: Duration = Duration::from_millis(2);
const LONGEST_RETRY: Duration = Duration::from_millis(100);
/// A node delays all logins from a machine that keeps giving a wrong password.
const RETRY_OF_LOGIN: Duration = Duration::from_secs(1);
const COMPLAINT_GAP: Duration = Duration::from_secs(10);

struct Follower {
    news: Rc<News>,
    login: Login,
    patience: Cell<Duration>,
    /// Since the last answer.
    failures: Cell<u32>,
    /// The inquiry that awaits its answer: when it was sent, and [`News::wanted`] then.
    asked: Cell<Option<(Instant, u64)>>,
}

pub async fn follow(news: Rc<News>, seeds: Vec<String>, login: Login) {
    let (failures, asked) = Default::default();
    let follower = Follower { news, login, patience: Cell::new(LEAST_PATIENCE), failures, asked };
    let (news, mut tried, mut complained_at) = (&follower.news, Vec::new(), None::<Instant>);
    loop {
        // The nodes that it knows come first, so that gateways spread over them.
        let routes = news.routes.borrow().clone();
        let known = routes.nodes.iter().filter(|node| node.alive).map(|node| &node.address);
        let Some(address) = any_but(known, &tried).or_else(|| any_but(seeds.iter(), &tried)) else {
            tried.clear();
            continue;
        };
        let Err(failure) = follower.follow(address).await;
        hooks::probe("gateway: lost the node that it followed");
        if follower.failures.get() == 0 {
            tried.clear();
        }
        tried.push(address.clone());
        follower.failures.update(|count| count.saturating_add(1));
        if matches!(failure, Failure::Silent) {
            follower.patience.update(|patience| MOST_PATIENCE.min(patience * 3 / 2));
        }
        if !news.is_fresh() && complained_at.is_none_or(|at| at.elapsed() >= COMPLAINT_GAP) {
            complained_at = Some(now());
            match &failure {
                Failure::WrongNode => {
                    tracing::warn!(node = address, "waiting for the cluster: this node is of another pool")
                }
                Failure::Refused(error) if error.starts_with("NOAUTH") => {
                    tracing::warn!(
                        node = address,
                        "the cluster requires a password; give --cluster-password-file"
                    )
                }
                Failure::Refused(error) if error == TLS_REQUIRED[1..].trim_end() => {
                    tracing::warn!(node = address, "the cluster requires TLS; give --tls-ca")
                }
                failure => tracing::warn!(node = address, "waiting for the cluster: {failure}"),
            }
        }
        let is_login_wrong = matches!(&failure, Failure::Refused(error) if error.starts_with("WRONGPASS"));
        sleep(if is_login_wrong {
            RETRY_OF_LOGIN
        } else {
            LONGEST_RETRY.min(RETRY * follower.failures.get())
        })
        .await;
    }
}

fn any_but<'a>(addresses: impl Iterator<Item = &'a String>, tried: &[String]) -> Option<&'a String> {
    let others = Vec::from_iter(addresses.filter(|address| !tried.contains(address)));
    others.get(random_below(others.len().max(1) as u64) as usize).copied()
}

impl Follower {
    async fn follow(&self, address: &str) -> Result<Infallible, Failure> {
        let pool = self.news.layout.get().map_or(0, |(layout, _)| layout.pool_id);
        let dial = login::dial(address, &self.login, Callee { pool, node: NodeId(0) }, Purpose::Bulletins);
        let stream = timeout(self.patience.get(), dial).await.ok_or(Failure::Silent)??;
        try_join(self.listen(&stream), self.inquire(&stream)).await.map(|(never, _)| never)
    }

    async fn inquire(&self, stream: &Stream) -> Result<Infallible, Failure> {
        let news = &self.news;
        loop {
            let asked_at = now();
            self.asked.set(Some((asked_at, news.wanted.get())));
            stream.write_all(&bulletin::encode(&news.take_doubts())).await?;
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
            let Bulletin { layout, max_value_bytes, time_ms, changes }: Bulletin =
                bulletin::decode(&reader.body().await?)?;
            let (layout, _) = news.layout.get().unwrap_or((layout, 0));
            if let Some(time_ms) = time_ms
                && let Some((asked_at, wanted)) = self.asked.take()
            {
                news.note_time(time_ms, asked_at, wanted);
            }
            if let Some(changes) = changes {
                routes = changes.apply(&routes, layout)?.into();
                news.layout.set(Some((layout, max_value_bytes as usize)));
                news.routes.replace(routes.clone());
                news.routes_changed.notify();
            }
        }
    }
}
