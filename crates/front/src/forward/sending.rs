//! What a front sends on a channel: its orders, and its word for the writes that the owner doubts.

use std::convert::Infallible;

use tenure_host::{Stream, sleep};
use tenure_orders::link::{PULSE, Writer};
use tenure_orders::wire::{self, Notice, Permit};
use tenure_orders::{Failure, Sending};

use crate::channel::Channel;
use crate::client::BEFORE_ANY_TIME_OUT;
use crate::operation::Operation;
use crate::replies::spell_out;
use crate::routing::is_given_up;
use crate::state::Front;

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
    channel.activity.until(|| channel.arrivals.get() > 0).await;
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
    if is_given_up(front, write) {
        // So it comes back, and is refused in its order.
        return Permit::default();
    }
    // S22: the client's time-out may run from the start of its pipeline, however late this write was taken.
    let taken = write.timing.began();
    let began = write.client().map_or(taken, |client| client.lateness.pipeline_began().min(taken));
    let (age, seen_at) = (began.elapsed(), channel.clock.get());
    Permit {
        arrivals: channel.arrivals.get(),
        seen_at,
        young_until: seen_at + BEFORE_ANY_TIME_OUT.saturating_sub(age),
    }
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
            let word =
                channel.with_write(id, |write| Some(write.serial) == serial && !is_given_up(front, write));
            channel.notify(Notice::Word { is_wanted: word == Some(true) });
        }
    }
}

/// Shows that the front runs, for as long as it awaits answers. The last pulse acknowledges the last receipts.
pub async fn pulse(channel: &Channel) -> Result<Infallible, Failure> {
    loop {
        channel.has_begun_to_wait.until(|| channel.is_waiting()).await;
        sleep(PULSE).await;
        if channel.is_waiting() || channel.has_more_to_acknowledge() {
            channel.tell_taken(0);
        }
    }
}
