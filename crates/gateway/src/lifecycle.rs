//! A gateway's start, its monitoring port and its graceful end.

use std::cell::OnceCell;
use std::hash::BuildHasher;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, join_all, select};
use rustc_hash::FxBuildHasher;
use tenure_front::{Credentials, Front, Port, accept, follow_routes, metrics, retire_all, turn_all_away};
use tenure_host::monitoring::{self, Monitored};
use tenure_host::{Listener, now, random, sleep, spawn};
use tenure_orders::NodeId;

use crate::config::Config;
use crate::following;
use crate::news::{NO_NEWS, News};

/// Early clients stay in the listener's queue for this long.
const START_PATIENCE: Duration = Duration::from_secs(3);
const STOP_PATIENCE: Duration = Duration::from_secs(15);
const MOST_CLIENTS: usize = 50_000;
const CLIENT_BUFFER_BYTES: usize = 256 << 20;
const WAITING: &str = "waiting for the cluster";

#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {0}: {1}")]
pub struct CannotListen(String, io::Error);

/// Serves until `stop` ends, and its clients have had their answers.
pub async fn run(config: Config, stop: impl Future<Output = ()>) -> Result<(), CannotListen> {
    let bind =
        |address: &String| Listener::bind(address).map_err(|error| CannotListen(address.clone(), error));
    let listeners = config.listen.iter().map(bind).collect::<Result<Vec<_>, _>>()?;
    let (gateway, mut stop) = (Gateway::default(), pin!(stop));
    if let Some(address) = &config.metrics_listen {
        spawn(monitoring::serve(bind(address)?, gateway.clone()));
    }
    let news = &gateway.news;
    spawn(following::follow(news.clone(), config.cluster.clone(), config.login.clone()));
    let turn_away = async {
        sleep(START_PATIENCE).await;
        let notice = || format!("-CLUSTERDOWN this gateway is {WAITING}; its log says why\r\n");
        join_all(listeners.iter().map(|listener| turn_all_away(listener, notice))).await
    };
    let first_news = news.routes_changed.until(|| news.layout.get().is_some());
    if let Either::Right(_) = select(pin!(first_news), select(stop.as_mut(), pin!(turn_away))).await {
        return Ok(());
    }

    let (address, balancer_notice) = (config.listen.join(","), config.balancer_notice);
    let front = gateway.front.get_or_init(|| start_front(config, news));
    tracing::info!(address, "serving");
    let until_unneeded = async {
        stop.await;
        front.leaving.set(true);
        sleep(balancer_notice).await;
    };
    let accepting = listeners.into_iter().map(|listener| accept(front, listener, Port::Gateway));
    // The ports close with this statement.
    select(pin!(until_unneeded), join_all(accepting)).await;
    retire_all(front, now() + STOP_PATIENCE).await;
    tracing::info!(address, "stopped");
    Ok(())
}

fn start_front(config: Config, news: &Rc<News>) -> Rc<Front> {
    let (layout, max_value_bytes) = news.layout.get().expect("a bulletin has come");
    let config = tenure_front::Config {
        // So that its map is the same after a restart.
        id: NodeId(layout.pool_id ^ u128::from(FxBuildHasher.hash_one(&config.listen))),
        advertise: config.advertise.unwrap_or_default(),
        layout,
        max_value_bytes,
        credentials: Credentials::Gateway(config.login),
        passwords: config.passwords,
        admin_passwords: config.admin_passwords,
        acl: config.acl,
        balancer_notice: config.balancer_notice,
        slowlog_threshold: config.slowlog_threshold,
        max_clients: MOST_CLIENTS,
        client_buffer_bytes: CLIENT_BUFFER_BYTES,
        thread: 0,
        threads: 1,
        scripts: Default::default(),
        login_delays: Default::default(),
        login_salt: random(),
    };
    let front = tenure_front::start(config, Default::default(), Rc::default(), news.clone());
    let (informed, news) = (front.clone(), news.clone());
    spawn(async move {
        loop {
            follow_routes(&informed, news.routes.borrow().clone());
            news.routes_changed.until(|| !Rc::ptr_eq(&informed.routes(), &news.routes.borrow())).await;
        }
    });
    front
}

#[derive(Clone, Default)]
struct Gateway {
    news: Rc<News>,
    front: Rc<OnceCell<Rc<Front>>>,
}

impl Monitored for Gateway {
    async fn metrics(&self) -> Result<String, &'static str> {
        Ok(metrics::exposition(vec![metrics::report(self.front.get().ok_or(WAITING)?)]))
    }

    /// Waiting for the cluster is healthy.
    async fn health(&self) -> Result<(), &'static str> {
        Ok(())
    }

    async fn readiness(&self) -> Result<(), &'static str> {
        self.front.get().ok_or(WAITING)?.readiness()?;
        self.news.is_fresh().then_some(()).ok_or(NO_NEWS)
    }
}
