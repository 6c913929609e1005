//! What comes to a front on a channel. It reads answers only as its clients make room.

use std::convert::Infallible;
use std::time::Duration;

use smallvec::SmallVec;
use tenure_host::{Stream, latest_reading, now, prefetch, timeout};
use tenure_orders::gauge::Charge;
use tenure_orders::link::{Reader, WINDOW_BYTES, long_bytes};
use tenure_orders::wire::{self, Head, Notice, ToFront};
use tenure_orders::{Answer, Answered, FREE_REPLY_BYTES, Failure, NodeId, PartitionId, Strip};

use crate::channel::{Channel, Reading};
use crate::news::hear;
use crate::operation::BriefRead;
use crate::replies::{settle_forwarded, settle_gets, spell_out};
use crate::state::Front;

/// An answer waits for room for no longer, so that its owner does not give this front up.
const ANSWERS_PATIENCE: Duration = Duration::from_secs(2);
const LONGEST_RUN: usize = 64;

pub async fn receive(
    front: &Front,
    channel: &Channel,
    node: NodeId,
    stream: &Stream,
) -> Result<Infallible, Failure> {
    let (mut reader, time_slice) =
        (Reader::new(stream, || channel.heard_at.set(now())), &front.channels.receiving);
    let mut gets = Vec::new();
    loop {
        let head = reader.head().await?;
        if time_slice.seems_over() {
            time_slice.next().await;
        }
        if take_run(front, channel, &mut reader, &mut gets) {
            continue;
        }
        let _room =
            if head.reply_bytes() > FREE_REPLY_BYTES { make_room(front, channel, head).await } else { None };
        let message = wire::decode_to_front(reader.body().await?)?;
        match message {
            ToFront::Answer { id, answer } => {
                let spell_out = |get| spell_out(front, get);
                channel.take_answered(id, answer, spell_out, |operation, answer| {
                    channel.pace.note_answer(operation.timing.began());
                    if !matches!(answer, Answer::Reply(_)) {
                        note_return(front, node, operation.order.partition, &answer);
                    }
                    settle_forwarded(front, Answered::new(operation, answer))
                });
                if long_bytes(head.reply_bytes()) > 0 {
                    channel.untaken_bytes.update(|bytes| bytes + head.reply_bytes());
                    channel.activity.notify();
                }
            }
            ToFront::Reply { .. } => unreachable!("it is decoded as an answer"),
            ToFront::State { clock, arrivals } => {
                let readings = &mut *channel.readings.borrow_mut();
                if readings.latest().arrivals == 0 {
                    channel.activity.notify();
                }
                readings.add(Reading { heard_at: latest_reading(), clock, arrivals });
            }
            ToFront::News(news) => hear(front, Some(node), *news),
            ToFront::Whose { id } => channel.notify(Notice::Client(channel.client_of(id).map(Box::new))),
            ToFront::Doubt { id, is_quick } => {
                channel.must_check_clock.update(|must| must || !is_quick);
                front.counters.doubted_writes.add();
                channel.doubted.borrow_mut().push((id, channel.with_write(id, |write| write.serial)));
                channel.activity.notify();
            }
        }
    }
}

/// S28: settles the brief reads whose replies are next, if those need not wait for room. False if there are none.
#[inline(never)]
fn take_run(
    front: &Front,
    channel: &Channel,
    reader: &mut Reader<'_, impl Fn()>,
    gets: &mut Vec<BriefRead>,
) -> bool {
    let (mut rest, mut places) = (reader.at_hand(), SmallVec::<[_; LONGEST_RUN]>::new());
    while gets.len() < LONGEST_RUN
        && front.clients.flight.has_room_for_answer(false)
        && let Some((id, reply, after)) = wire::split_reply(rest)
        && let Some(get) = channel.take_get(id)
    {
        prefetch(&*get);
        gets.push(get);
        let end = reader.at_hand().len() - after.len();
        places.push(end - reply.len()..end);
        rest = after;
    }
    let Some(last) = places.last() else { return false };
    let all = Strip::from(reader.take(last.end));
    gets.iter_mut().zip(places).for_each(|(get, place)| get.reply = Some(all.part(place)));
    channel.pace.note_answer(gets[gets.len() / 2].reader.timing.began());
    settle_gets(front, gets);
    true
}

/// S44: a try that the partition's owner gave up was an outage. One that a deposed owner gave up was not, and after a
/// pause the routes may not yet show which it was.
#[cold]
fn note_return(front: &Front, node: NodeId, partition: PartitionId, answer: &Answer) {
    front.counters.returned.add();
    if matches!(answer, Answer::Refused(_) | Answer::Unknown)
        && front.routes().route(partition).is_none_or(|route| route.owner.id == node)
        && front.clients.pauses.just_ended(now()).is_none()
    {
        front.lanes.with(partition, |lane| lane.outage = Duration::MAX);
    }
}

/// Before an answer is read on.
async fn make_room(front: &Front, channel: &Channel, head: Head) -> Option<Charge> {
    let (flight, is_long) = (&front.clients.flight, long_bytes(head.reply_bytes()) > 0);
    let was_asked_for = is_long && channel.untaken_bytes.get() < WINDOW_BYTES;
    let is_welcome = || was_asked_for || flight.has_room_for_answer(is_long);
    if is_welcome()
        && let Some(room) = flight.answers.try_reserve(head.bytes)
    {
        return Some(room);
    }
    let wait = async {
        flight.drained.until(is_welcome).await;
        flight.answers.reserve(head.bytes).await
    };
    channel.is_held_up.set(true);
    let room = timeout(ANSWERS_PATIENCE, wait).await;
    channel.is_held_up.set(false);
    room
}

/// Asks for more long answers when the clients have room.
pub async fn take_answers(front: &Front, channel: &Channel) -> Result<Infallible, Failure> {
    let flight = &front.clients.flight;
    loop {
        channel.activity.until(|| channel.untaken_bytes.get() > 0).await;
        timeout(ANSWERS_PATIENCE, flight.drained.until(|| flight.has_room_for_answer(true))).await;
        channel.tell_taken(channel.untaken_bytes.take());
    }
}
