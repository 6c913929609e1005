//! S74. Finding a node to follow, however many are silent or out of date.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tenure_host::{Instant, Stream, TLS_REQUIRED, hooks, now, random, sleep, timeout};
use tenure_orders::bulletin::{self, Bulletin, Inquiry};
use tenure_orders::handshake::Callee;
use tenure_orders::link::Reader;
use tenure_orders::login::{self, Login, Purpose};
use tenure_orders::{Failure, NodeId, Routes};

use crate::news::News;

pub const MOST_PATIENCE: Duration = Duration::from_secs(2);
/// The pause before an address is tried again grows by this much for each address, and with each failure.
const RETRY: Duration = Duration::from_millis(2);
const LONGEST_RETRY: Duration = Duration::from_millis(250);
/// A node delays all logins from a machine that keeps giving a wrong password.
const RETRY_OF_LOGIN: Duration = Duration::from_secs(1);
const COMPLAINT_GAP: Duration = Duration::from_secs(10);
/// Others may have those addresses by now, so they are left alone if a live node answers within this long.
const BEFORE_FORMER: Duration = Duration::from_secs(1);
const MOST_FORMER: usize = 128;

pub struct Search {
    news: Rc<News>,
    seeds: Vec<String>,
    /// Of nodes that have died or left, and so may be started there again. The latest is first.
    former: RefCell<Vec<String>>,
    /// Whether the node that is followed said so in its last bulletin.
    pub lacks_most_keepers: Cell<bool>,
    login: Login,
    complained_at: Cell<Option<Instant>>,
}

impl Search {
    pub fn new(news: Rc<News>, seeds: Vec<String>, login: Login) -> Search {
        let (former, lacks_most_keepers, complained_at) = Default::default();
        Search { news, seeds, former, lacks_most_keepers, login, complained_at }
    }

    /// The plan soon forgets the dead, so the gateway has to remember them.
    pub fn note_change(&self, old: &Routes, new: &Routes) {
        let mut seen = BTreeSet::from_iter(new.nodes.iter().filter(|it| it.alive).map(|it| &it.address));
        let former = self.former.take();
        let all = old.nodes.iter().chain(new.nodes.iter()).map(|node| &node.address).chain(&former);
        self.former.replace(all.filter(|&address| seen.insert(address)).take(MOST_FORMER).cloned().collect());
    }

    /// In a random order.
    pub fn former_addresses(&self) -> Vec<String> {
        let mut addresses = self.former.borrow().clone();
        addresses.retain(|address| !self.seeds.contains(address));
        addresses.sort_by_cached_key(|_| random());
        addresses
    }

    /// All others than `except`, in a random order, so that gateways spread over the nodes.
    pub fn addresses(&self, except: &str) -> Vec<String> {
        let routes = self.news.routes.borrow();
        let known = routes.nodes.iter().filter(|node| node.alive).map(|node| &node.address);
        let mut addresses = Vec::from_iter(known.chain(&self.seeds).filter(|&it| it != except).cloned());
        addresses.sort();
        addresses.dedup();
        addresses.sort_by_cached_key(|_| random());
        addresses
    }

    /// The first that accepts a follower. After each `step`, twice as many are being tried. Former nodes come last.
    pub async fn first_to_answer(&self, addresses: Vec<String>, step: Duration) -> (String, Stream) {
        let count = addresses.len() as u32;
        let insist = async |(place, address): (u32, String)| {
            sleep(if hooks::sabotaged("S74.silent") {
                MOST_PATIENCE * (place - 1)
            } else {
                step * place.ilog2()
            })
            .await;
            if place > count {
                sleep(BEFORE_FORMER).await;
            }
            let mut pause = Duration::ZERO;
            loop {
                let failure = match self.dial(&address).await {
                    Ok(stream) => return (address, stream),
                    Err(failure) => failure,
                };
                self.complain(&address, &failure);
                pause = if place > count { LONGEST_RETRY } else { LONGEST_RETRY.min(pause + RETRY * count) };
                let is_login_wrong = matches!(&failure, Failure::Refused(it) if it.starts_with("WRONGPASS"));
                sleep(if is_login_wrong { RETRY_OF_LOGIN } else { pause }).await;
            }
        };
        let addresses = addresses.into_iter().chain(self.former_addresses());
        let mut tries = FuturesUnordered::from_iter((1..).zip(addresses).map(insist));
        tries.next().await.expect("--cluster has an address")
    }

    /// Returns the address if its node has a better plan than the gateway. S315: one keeper is enough to elect a planner, so the
    /// lesser side of a split often has the later term. Terms count only between nodes that are alike in that.
    pub async fn has_better_plan(&self, address: String) -> Option<String> {
        let ask = async {
            let stream = self.dial(&address).await.ok()?;
            stream.write_all(&bulletin::encode(&Inquiry { doubted: Vec::new() })).await.ok()?;
            let body = Reader::new(&stream, || ()).body().await.ok()?;
            let (Bulletin { layout, changes, .. }, sequel) = bulletin::decode_bulletin(&body).ok()?;
            Some((sequel.lacks_most_keepers, changes?.apply(&Routes::default(), layout).ok()?.version))
        };
        let rank = |(lacks_most_keepers, version): (bool, u64)| {
            (!lacks_most_keepers || hooks::sabotaged("S315"), version)
        };
        let offered = rank(timeout(2 * MOST_PATIENCE, ask).await??);
        (offered > rank((self.lacks_most_keepers.get(), self.news.routes.borrow().version)))
            .then_some(address)
    }

    async fn dial(&self, address: &str) -> Result<Stream, Failure> {
        let pool = self.news.layout.get().map_or(0, |(layout, _)| layout.pool_id);
        let dial = login::dial(address, &self.login, Callee { pool, node: NodeId(0) }, Purpose::Bulletins);
        timeout(MOST_PATIENCE, dial).await.ok_or(Failure::Silent)?
    }

    pub fn complain(&self, address: &str, failure: &Failure) {
        if self.news.is_fresh() || self.complained_at.get().is_some_and(|at| at.elapsed() < COMPLAINT_GAP) {
            return;
        }
        self.complained_at.set(Some(now()));
        match failure {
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
}
