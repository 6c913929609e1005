//! Finding out that a feed has gone deaf. An owner that is frozen or cut off ends none, and may not know that it is replaced.
//!
//! S75: a feed is believed only while its partition answers reads, which the pool must confirm. Each second one feed of each
//! node is **doubted**: a read goes first, and then its owner is asked whether the feed is open. If that takes until the next
//! round, all of that node's feeds are doubted.

use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select;
use tenure_host::{now, sleep, sleep_until};
use tenure_orders::news::{Kind, Topic};
use tenure_orders::{Transaction, Work};

use super::events::ask_for_events;
use super::{Confirmations, set_topic};
use crate::routing::ask;
use crate::state::Front;
use crate::state::feeds::{Feed, State};

const ROUND: Duration = Duration::from_secs(1);
/// A busy owner refuses at once, which is no reason to disconnect its subscribers.
const PROOF_PATIENCE: Duration = Duration::from_secs(2);
const PROOF_PAUSE: Duration = Duration::from_millis(100);

/// The read names no key, so no key's damage or long command holds it up.
pub(super) async fn prove_ownership(front: &Rc<Front>, slot: u16) -> Result<(), Bytes> {
    let began = now();
    loop {
        let read = Work::Transaction(Transaction::new(Vec::new(), Vec::new()).into());
        match ask(front, slot, read).await {
            Err(_) if began.elapsed() < PROOF_PATIENCE => sleep(PROOF_PAUSE).await,
            answer => return answer.map(drop),
        }
    }
}

pub(super) async fn look_after_feeds(front: Rc<Front>) {
    let (mut round_at, mut round) = (now(), 0);
    loop {
        front.topics_changed.until(|| !front.feeds.borrow().is_empty()).await;
        select(pin!(front.routes_changed().notified()), sleep_until(round_at)).await;
        let routes = front.routes();
        for feed in front.feeds.borrow().values() {
            if let State::Open { node: Some(node), .. } = feed.state.get()
                && routes.route(feed.partition).is_none_or(|route| route.owner.id != node || route.failed)
            {
                feed.check();
            }
        }
        ask_for_events(&front);
        if now() >= round_at {
            (round_at, round) = (now() + ROUND, round + 1);
            doubt_feeds(&front, round);
            for name in front.waiters.forget_idle() {
                set_topic(&front, &Topic { kind: Kind::Key, name }, 0, &mut Confirmations::default());
            }
            front.feeds.borrow().values().for_each(|feed| stand_in_for_news(&front, feed));
        }
    }
}

fn doubt_feeds(front: &Front, round: usize) {
    let (feeds, mut by_node) = (front.feeds.borrow(), BTreeMap::<_, Vec<_>>::new());
    for feed in feeds.values() {
        if let State::Open { node, .. } = feed.state.get() {
            by_node.entry(node).or_default().push(feed);
        }
    }
    for feeds in by_node.values() {
        if feeds.iter().any(|feed| feed.doubted.get().is_some()) {
            feeds.iter().for_each(|feed| _ = feed.doubt());
        } else {
            feeds[round % feeds.len()].doubt();
        }
    }
}

/// S34: a key of which no news can come counts as changed in each round.
fn stand_in_for_news(front: &Front, feed: &Feed) {
    if !matches!(feed.state.get(), State::Open { .. }) {
        let first_key = Topic { kind: Kind::Key, name: Bytes::new() };
        feed.topics.borrow().range(first_key..).for_each(|(key, _)| front.waiters.note_change(&key.name));
    }
    if !feed.refused_keys.borrow().is_empty() {
        feed.unsent.borrow_mut().extend(feed.refused_keys.take());
        feed.check();
    }
}
