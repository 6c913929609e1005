//! S25: answering reads whose own answers were lost, from that of the write that carried them.

use bytes::Bytes;
use tenure_host::hooks;
use tenure_orders::{Answer, Trailer};

use super::operations::conclude;
use crate::escort::{Cover, Outcome};
use crate::operation::Operation;
use crate::state::Front;
use crate::state::lanes::Way;

pub fn answer_from_cover(front: &Front, read: Box<Operation>, cover: &Cover) {
    hooks::probe("gateway: a lost read waited for the write that carried it");
    let answer = match &mut *cover.borrow_mut() {
        Outcome::Open(reads) => return reads.push(read),
        Outcome::Ended(answer) => answer.clone(),
        Outcome::Void => unreachable!("that is no cover"),
    };
    conclude(front, read, answer);
}

/// For a write's final answer, which is left with its own reply.
#[cold]
pub(super) fn end_covers(front: &Front, covers: &[Cover], answer: &mut Answer) {
    let replies = match answer {
        Answer::Reply(reply) => Trailer::split_off(reply, covers.len()),
        _ => None,
    };
    let mut replies = replies.into_iter().flatten();
    for cover in covers {
        let answer =
            replies.next().filter(|reply: &Bytes| !reply.is_empty()).map_or(Answer::Unknown, Answer::Reply);
        if let Outcome::Open(reads) = cover.replace(Outcome::Ended(answer.clone())) {
            reads.into_iter().for_each(|read| conclude(front, read, answer.clone()));
        }
    }
}

/// For a write that got [`TOO_LONG`](tenure_orders::Escorted::TOO_LONG). That is the reply to every sending of its number
/// (S18), so it starts afresh.
#[cold]
pub(super) fn note_long_reads(front: &Front, write: &mut Operation) {
    hooks::probe("front: a write's reads were too long to carry");
    write.order.sending = None;
    if let Way::Through(channel) = front.lanes.with(write.order.partition, |lane| lane.way.clone()) {
        channel.note_long_reads(&write.order, front.lanes.next_serial());
    }
}

/// For a write that has come back, and has never run. Nor has any behind it, so its reads can be run again.
pub(super) fn void_covers(front: &Front, write: &mut Operation) {
    for cover in write.take_covers() {
        let Outcome::Open(reads) = cover.replace(Outcome::Void) else {
            unreachable!("only its write ends it")
        };
        reads.into_iter().for_each(|read| front.lanes.stall(write.order.partition, Some(read)));
    }
}
