//! A channel's life: dialling it, giving it up, and what becomes of its unanswered work.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures_util::future::{try_join, try_join3};
use tenure_host::{hooks, now, sleep};
use tenure_orders::handshake::{self, Callee};
use tenure_orders::link::SILENCE_PATIENCE;
use tenure_orders::login::{self, Purpose};
use tenure_orders::{Answer, Answered, Failure, NodeId, Route};

use super::{cut_off, receiving, sending};
use crate::channel::Channel;
use crate::config::Credentials;
use crate::news;
use crate::replies::{settle_forwarded, spell_out};
use crate::state::Front;

/// An owner that owes answers is given up after this long without one, once the routes say that it is dead.
const SILENCE_CHECK: Duration = Duration::from_millis(50);
/// No heir acts on a shorter silence, so a partition that has gone sooner was handed over.
const HEIRS_WAIT: Duration = Duration::from_millis(150);
/// An owner that runs says so twice a second, unless more than a few bytes are still on their way to it.
const STALL: Duration = Duration::from_millis(1200);
const FEW_BYTES: usize = 256 << 10;
const REDIAL_AFTER_BREAK: Duration = Duration::from_millis(20);
const REDIAL_AFTER_WRONG_NODE: Duration = Duration::from_millis(500);
const REDIAL_AFTER_REFUSAL: Duration = Duration::from_secs(2);

/// Carries `channel` until that fails, and returns when the node may be dialled again.
pub async fn dial(front: &Front, channel: &Channel, node: NodeId, address: &str) {
    let mut reached = false;
    let converse = async {
        let callee = Callee { pool: front.layout.pool_id, node };
        let stream = match &front.config.credentials {
            Credentials::Node(secrets) => handshake::dial(address, secrets, callee).await?,
            Credentials::Gateway(login) => login::dial(address, login, callee, Purpose::Orders).await?,
        };
        reached = true;
        let send = try_join3(
            sending::send(front, channel, &stream),
            sending::vouch(front, channel),
            sending::pulse(front, channel),
        );
        let receive = try_join(
            receiving::receive(front, channel, node, &stream),
            receiving::take_answers(front, channel),
        );
        try_join3(receive, send, cut_off::announce(front, channel, node)).await
    };
    let mut silence = Duration::ZERO;
    let Err(failure) = try_join(converse, notice_silence(front, channel, node, &mut silence)).await;
    hooks::probe("front: a channel to another node failed");
    if reached {
        front.counters.channel_failures.add();
        tracing::debug!(peer = address, "a channel has ended: {failure}");
    }
    news::note_break(front, node);
    for (mut operation, has_left) in channel.close(|get| spell_out(front, get)) {
        // Else each try at a node beyond a split would add seconds to the time for which work is held.
        operation.held_since = operation.held_since.or(channel.quiet_since.get());
        front.lanes.with(operation.order.partition, |lane| lane.outage = lane.outage.max(silence));
        let may_have_run = has_left && !hooks::sabotaged("S16.resend");
        settle_forwarded(
            front,
            Answered::new(operation, if may_have_run { Answer::Unknown } else { Answer::Returned }),
        );
    }
    let pause = match failure {
        Failure::Broken(_) if reached => {
            front.backend.note_break(node);
            Duration::ZERO
        }
        // A node that fails the TLS handshake is alive, and misconfigured.
        Failure::Broken(error) if error.kind() != io::ErrorKind::InvalidData => {
            front.backend.suspect(node);
            REDIAL_AFTER_BREAK
        }
        // Usually its restarted successor.
        Failure::WrongNode => {
            tracing::info!(peer = address, "cannot forward to a node: {failure}");
            front.backend.suspect(node);
            REDIAL_AFTER_WRONG_NODE
        }
        Failure::Silent | Failure::Replaced => REDIAL_AFTER_BREAK,
        _ => {
            tracing::warn!(peer = address, "cannot forward to a node: {failure}");
            REDIAL_AFTER_REFUSAL
        }
    };
    sleep(pause).await;
}

async fn notice_silence(
    front: &Front,
    channel: &Channel,
    node: NodeId,
    silence: &mut Duration,
) -> Result<Infallible, Failure> {
    loop {
        channel.has_begun_to_wait.until(|| channel.is_waiting()).await;
        let (began, before) = (now(), channel.answers_received.get());
        channel.quiet_since.update(|since| since.or(Some(began)));
        sleep(SILENCE_CHECK).await;
        let has_not_answered = channel.answers_received.get() == before && !channel.holds_up_answers();
        channel.quiet_since.update(|since| since.filter(|_| has_not_answered));
        // Counted in checks, so that this front's own pause is not held against the other node.
        let is_silent = has_not_answered && channel.heard_at.get() < began;
        *silence = if is_silent { *silence + SILENCE_CHECK } else { Duration::ZERO };
        if is_silent && front.config.is_gateway() && has_a_better_way(front, channel, node, *silence) {
            return Err(Failure::Silent);
        }
        let is_alive = front.placement.routes().is_alive(node);
        if channel.given_up.get() || *silence >= SILENCE_PATIENCE || has_not_answered && !is_alive {
            return Err(Failure::Silent);
        }
    }
}

/// A gateway can send anything again with no error (S21, S25), so it gives a silent channel up sooner than a node does.
/// It learns of heirs only by asking.
fn has_a_better_way(front: &Front, channel: &Channel, node: NodeId, silence: Duration) -> bool {
    let (awaited, routes) = (channel.awaited(), front.routes());
    awaited.iter().for_each(|&(partition, _)| front.backend.doubt(partition));
    let is_elsewhere =
        |route: Route<'_>| route.owner.id != node && route.target.is_none_or(|it| it.id != node);
    silence >= HEIRS_WAIT
        && awaited.iter().any(|&(partition, _)| routes.route(partition).is_some_and(is_elsewhere))
        || silence >= STALL && awaited.iter().map(|(_, bytes)| bytes).sum::<usize>() <= FEW_BYTES
}
