//! Posting a saved order's messages. S94: its answer waits for that, which holds back whoever makes them too quickly.

use std::rc::Rc;

use bytes::Bytes;
use tenure_commands::Message;
use tenure_host::spawn;
use tenure_orders::news::Post;
use tenure_orders::{Answer, Messages, Order, Work};
use tenure_resp::{Protocol, Request, key_slot, parse_integer};

use crate::board::Board;
use crate::job::Source;
use crate::owner::{Neighbour, Owner};

/// The request of an order that only delivers a message.
pub fn published_by(order: &Order) -> Option<&Request> {
    match &order.work {
        Work::Call(call) if call.command().name == "tenure.publish" => Some(call.request()),
        _ => None,
    }
}

impl<N: Neighbour> Owner<N> {
    #[cold]
    pub(crate) fn post_and_answer(self: Rc<Self>, source: Source<N>, messages: Box<Messages>, reply: Bytes) {
        let Some(board) = self.boards.of(source.order().partition) else {
            return self.answer(source, Answer::Reply(reply));
        };
        board.in_turn(async move |board| {
            if source.order().is_repeat() && !messages.to_post.is_empty() {
                board.end_feeds_carried_over();
            }
            let (knew_all, mut count) = (board.knows_its_listeners(), None);
            let heard_here = board.heard_by_neighbour.get();
            for message in messages.to_post {
                let stand_ins =
                    message.is_sharded.then(|| self.neighbour.stand_ins(key_slot(&message.channel)));
                count = Some(board.post(Post { message, stand_ins }).await).filter(|_| knew_all);
            }
            let is_heard_here = board.heard_by_neighbour.get() > heard_here;
            let by_name = reply.strip_prefix(b":").and_then(|digits| parse_integer(digits.trim_ascii()));
            match (published_by(source.order()).zip(by_name), count) {
                (None, _) => self.answer_poster(source, reply, is_heard_here),
                (Some(_), Some(count)) => self.answer_publisher(source, count, is_heard_here),
                (Some((request, by_name)), None) => {
                    let message = Message::of(request);
                    let count = async move |board: Rc<Board>| {
                        // Those whom a receipt has counted may have been disconnected since.
                        let count = board.count(&message).await.max(by_name as usize);
                        self.answer_publisher(source, count, is_heard_here);
                    };
                    // So that the usual chore stays small.
                    Box::pin(board.when_known(count)).await;
                }
            }
        });
    }

    fn answer_publisher(self: Rc<Self>, source: Source<N>, count: usize, is_heard_here: bool) {
        let reply = self.scratch.encode(Protocol::Resp2, |reply| reply.count(count));
        self.answer_poster(source, reply, is_heard_here);
    }

    fn answer_poster(self: Rc<Self>, source: Source<N>, reply: Bytes, is_heard_here: bool) {
        if !is_heard_here {
            return self.answer(source, Answer::Reply(reply));
        }
        spawn(async move {
            self.neighbour.room_for_news().await;
            self.answer(source, Answer::Reply(reply));
        });
    }
}
