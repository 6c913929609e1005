//! S119: counting a channel's subscribers for a script that is running, wherever the channel's partition is served.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::LocalBoxFuture;
use tenure_commands::Message;
use tenure_host::{Signal, sleep, spawn, timeout};
use tenure_orders::PartitionId;
use tenure_orders::news::Listening;
use tenure_resp::{Value, key_slot};

use crate::board::Board;
use crate::owner::{Neighbour, Owner};

/// A shorter wait in vain may only mean that the script had little time left.
const OUTAGE: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(100);

pub trait Counter {
    fn count(self: Rc<Self>, message: Message, patience: Duration) -> LocalBoxFuture<'static, Option<usize>>;
}

#[derive(Default)]
struct Question {
    answer: Cell<Option<usize>>,
    answered: Signal,
}

impl Question {
    fn settle(&self, count: usize) {
        self.answer.set(Some(count));
        self.answered.notify();
    }

    async fn answer(&self) -> Option<usize> {
        self.answered.until(|| self.answer.get().is_some()).await;
        self.answer.get()
    }
}

impl<N: Neighbour> Counter for Owner<N> {
    /// No script waits for a partition that has let one wait in vain, until it has answered. So a long outage holds no keys.
    fn count(self: Rc<Self>, message: Message, patience: Duration) -> LocalBoxFuture<'static, Option<usize>> {
        Box::pin(async move {
            let partition = self.layout.partition_of(key_slot(&message.channel));
            if self.boards.overdue.borrow().contains(&partition) {
                return None;
            }
            let question = Rc::new(Question::default());
            spawn(self.clone().ask(
                partition,
                Message { payload: Bytes::new(), ..message },
                question.clone(),
            ));
            let answer = timeout(patience, question.answer()).await;
            if answer.is_none() && patience >= OUTAGE && self.boards.overdue.borrow_mut().insert(partition) {
                spawn(async move {
                    question.answer().await;
                    self.boards.overdue.borrow_mut().remove(&partition);
                });
            }
            answer.flatten()
        })
    }
}

impl<N: Neighbour> Owner<N> {
    async fn ask(self: Rc<Self>, partition: PartitionId, message: Message, question: Rc<Question>) {
        loop {
            // Not through the neighbour, whose lane may be waiting for this very script.
            if let Some(board) = self.boards.of(partition) {
                let count = async move |board: Rc<Board>| question.settle(board.count(&message).await);
                return board.in_turn(async |board| board.when_known(count).await);
            }
            match self.neighbour.tell_owner(partition, Listening::Audience(message.clone())).await {
                Some(counts) => {
                    let count = counts.as_array().and_then(<[Value]>::last).and_then(Value::as_integer);
                    return question.settle(count.unwrap_or(0) as usize);
                }
                None if Rc::strong_count(&question) > 1 => sleep(PAUSE).await,
                None => return,
            }
        }
    }
}
