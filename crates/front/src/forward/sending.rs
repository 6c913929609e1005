//! What a front sends on a channel: its orders, and its word for the writes that the owner doubts.

use std::convert::Infallible;
use std::time::Duration;

use tenure_host::{Stream, hooks, sleep, timeout, turn_began};
use tenure_orders::link::{PULSE, Writer};
use tenure_orders::wire::{self, Notice, Permit, Witness};
use tenure_orders::{Failure, Sending};

use crate::channel::Channel;
use crate::operation::Operation;
use crate::replies::spell_out;
use crate::routing::{is_given_up, leaves_too_late};
use crate::state::Front;

const IDLE_GAP: Duration = Duration::from_secs(1);
/// So an idle front costs a large fleet no more than a small one.
const IDLE_GAP_PER_CHANNEL: Duration = Duration::from_millis(250);

pub async fn send(front: &Front, channel: &Channel, stream: &Stream) -> Result<Infallible, Failure> {
    // The owner may have no room for orders. It is given up if it falls silent.
    let (mut batch, mut writer) = (Vec::new(), Writer::new(stream, None));
    let put_notices = |writer: &mut Writer<'_>| {
        channel
            .notices
            .borrow_mut()
            .drain(..)
            .for_each(|notice| wire::put_notice(&mut writer.output, &notice));
    };
    put_notices(&mut writer);
    writer.flush(&[]).await?;
    // No write has a permit until the owner has told its state.
    channel.activity.until(|| channel.readings.borrow().latest().arrivals > 0).await;
    loop {
        channel.next_batch(&mut batch).await;
        // Orders that were queued before a pause.
        if channel.is_waiting() && front.has_unjudged_pause() && front.turns_out_replaced().await {
            return Err(Failure::Replaced);
        }
        if channel.has_more_to_acknowledge() {
            channel.tell_taken(0);
        }
        put_notices(&mut writer);
        for id in batch.drain(..) {
            if channel.leave_if_brief(id, &mut writer.output)
                || !channel.arrange_escort(id, |get| spell_out(front, get))
            {
                continue;
            }
            channel.leave(id, |operation, question| {
                let permit = operation.order.writes().then(|| prepare_write(front, channel, operation));
                if permit.is_none() {
                    // It may be a flush's scan.
                    front.sent_writes.note(&operation.order, operation.order.writer());
                }
                let work = question.unwrap_or(&operation.order.work);
                wire::put_order(&mut writer.output, id, &operation.order, work, permit);
            });
            if writer.is_full() {
                writer.flush(&[]).await?;
                put_notices(&mut writer);
            }
        }
        writer.flush(&[]).await?;
    }
}

/// As a write leaves, which may be seconds after it was queued. Numbers it, and says what is known of its client.
#[inline]
fn prepare_write(front: &Front, channel: &Channel, write: &mut Operation) -> Permit {
    write.order.sending.get_or_insert_with(|| Sending {
        sender: channel.numbers.sender,
        number: write.number.insert(channel.numbers.next()).1,
        first_sent_ms: front.backend.time_ms(),
        is_repeat: false,
    });
    if leaves_too_late(front, write) {
        // So it comes back, and is refused in its order.
        return Permit::default();
    }
    let readings = channel.readings.borrow();
    let latest = readings.latest();
    let Some(gone) = write.client().filter(|client| client.may_have_gone() && !write.order.work.is_keyless())
    else {
        // A reading that was heard in this turn may be later than a hang-up that the next will tell of.
        let seen = readings.before(turn_began());
        return Permit { arrivals: latest.arrivals, seen_at: seen.clock, witness: Witness::Watching };
    };
    let seen = if hooks::sabotaged("S22.gone") { latest } else { readings.before(gone.came_after()) };
    write.tries_for_the_gone += 1;
    Permit { arrivals: seen.arrivals, seen_at: seen.clock, witness: Witness::Done }
}

/// S22: says of each doubted write whether its client is still there.
pub async fn vouch(front: &Front, channel: &Channel) -> Result<Infallible, Failure> {
    loop {
        channel.activity.until(|| !channel.doubted.borrow().is_empty()).await;
        let doubted = channel.doubted.take();
        // This machine may have been paused without its clocks counting that.
        if channel.must_check_clock.take() {
            front.check_clock().await;
        }
        // It brings in any hang-up.
        tenure_host::next_turn().await;
        front.note_uncounted_pause();
        // Until then it is not known which clients have given up.
        while front.is_waking() {
            front.waking.judged.notified().await;
        }
        for (id, serial) in doubted {
            let is_there = |write: &Operation| {
                !write.client().is_some_and(|it| it.may_have_gone()) && !is_given_up(front, write)
            };
            let word = channel.with_write(id, |write| Some(write.serial) == serial && is_there(write));
            channel.notify(Notice::Word { is_wanted: word == Some(true) });
        }
    }
}

/// Shows that the front runs, for as long as it awaits answers. The last pulse acknowledges the last receipts.
///
/// An idle channel has one now and then, which the owner answers with a reading. A client that half-closes is refused for
/// any write of its keys since the last.
pub async fn pulse(front: &Front, channel: &Channel) -> Result<Infallible, Failure> {
    loop {
        let gap = IDLE_GAP.max(IDLE_GAP_PER_CHANNEL * front.channels.count() as u32);
        if !channel.is_waiting()
            && timeout(gap, channel.has_begun_to_wait.until(|| channel.is_waiting())).await.is_none()
        {
            channel.tell_taken(0);
            continue;
        }
        sleep(PULSE).await;
        if channel.is_waiting() || channel.has_more_to_acknowledge() {
            channel.tell_taken(0);
        }
    }
}
