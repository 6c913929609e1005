//! S25: answering reads whose own answers were lost, from that of the write that carried them.

use bytes::Bytes;
use tenure_host::hooks;
use tenure_orders::{Answer, Trailer};

use super::operations::conclude;
use crate::escort::{Cover, Outcome};
use crate::operation::Operation;
use crate::state::Front;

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
        Answer::Reply(reply) if !reply.starts_with(b"-") => Trailer::split_off(reply, covers.len()),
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
