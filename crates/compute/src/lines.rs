//! Both ends of the [lines](tenure_orders::moving) between receivers and givers.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::future::{Either, select};
use tenure_control::NodeId;
use tenure_host::{Instant, Signal, Stream, TimeSlice, hooks, now, sleep, spawn};
use tenure_orders::link::{Reader, Writer};
use tenure_orders::moving::{Question, put_answer, take_answer};
use tenure_orders::wire::Malformed;
use tenure_orders::{Failure, PartitionId, handshake};
use tenure_pool::Pool;
use tenure_store::{Giver, Operation, PageRoom, Store};

use crate::common::{Setup, callee};

/// A line that no move uses is closed after at most this long, and one that has failed is not dialled again for as long.
const LINGER: Duration = Duration::from_secs(1);
/// A giver makes no more briefings while this much waits to be sent.
const MOST_UNSENT_BYTES: usize = 1 << 20;

#[derive(Default)]
struct Outbox {
    bytes: RefCell<BytesMut>,
    changed: Signal,
}

impl Outbox {
    fn post(&self, put: impl FnOnce(&mut BytesMut)) {
        put(&mut self.bytes.borrow_mut());
        self.changed.notify();
    }

    /// Sends what is posted, beside `reading`.
    async fn carry(
        &self,
        stream: &Stream,
        reading: impl Future<Output = Result<Infallible, Failure>>,
    ) -> Failure {
        let writing = async {
            let mut writer = Writer::new(stream, Some(&|| false));
            loop {
                self.changed.until(|| !self.bytes.borrow().is_empty()).await;
                writer.output = self.bytes.take();
                self.changed.notify();
                writer.flush(&[]).await?;
            }
        };
        let Err(failure) = select(pin!(writing), pin!(reading)).await.factor_first().0;
        failure
    }
}

/// A giver's end. Returns when the receiver is gone.
pub async fn serve<O: Operation>(store: Store<O>, stream: &Stream) {
    let (outbox, mut reader, time_slice) =
        (Rc::new(Outbox::default()), Reader::new(stream, || ()), TimeSlice::default());
    let reading = async {
        loop {
            if reader.head().await?.bytes > Question::MOST_BYTES {
                return Err(Malformed.into());
            }
            match Question::take(reader.body().await?)? {
                (id, partition, Question::Briefing { share, most_bytes }) => {
                    outbox.changed.until(|| outbox.bytes.borrow().len() < MOST_UNSENT_BYTES).await;
                    if time_slice.is_over() {
                        time_slice.next().await;
                    }
                    let briefing = store.briefing(partition, PageRoom { share, most_bytes });
                    if hooks::provoke("compute: a briefing is late") {
                        sleep(Duration::from_millis(tenure_host::random_below(100))).await;
                    }
                    outbox.post(|output| put_answer(id, &briefing.unwrap_or_default(), output));
                }
                (id, partition, Question::Offered) => {
                    let (store, outbox) = (store.clone(), outbox.clone());
                    spawn(async move {
                        store.hear_of_offer(partition).await;
                        outbox.post(|output| put_answer(id, &[], output));
                    });
                }
            }
        }
    };
    let failure = outbox.carry(stream, reading).await;
    tracing::debug!("a receiver's line has ended: {failure}");
}

/// A receiver's ends.
#[derive(Default)]
pub struct Lines(RefCell<BTreeMap<NodeId, Rc<Line>>>);

#[derive(Default)]
pub struct Line {
    outbox: Outbox,
    last_id: Cell<u32>,
    unanswered: RefCell<BTreeMap<u32, Asked>>,
    has_ended: Cell<bool>,
    answered: Signal,
}

struct Asked {
    question: Question,
    at: Instant,
    answer: Rc<OnceCell<Bytes>>,
}

impl Lines {
    pub fn to(self: &Rc<Self>, setup: &Rc<Setup>, pool: &Pool, node: NodeId, address: &str) -> Rc<Line> {
        let open = || {
            let (lines, line, setup) = (self.clone(), Rc::new(Line::default()), setup.clone());
            let (carried, callee, address) = (line.clone(), callee(pool, node), address.to_owned());
            spawn(async move {
                let carrying = async {
                    match handshake::dial_line(&address, setup.config.peer_secrets(), callee).await {
                        Ok(stream) => carried.outbox.carry(&stream, carried.read(&stream)).await,
                        Err(failure) => failure,
                    }
                };
                let unused = async {
                    // This task and the map have it.
                    while Rc::strong_count(&carried) > 2 {
                        sleep(LINGER).await;
                    }
                };
                if let Either::Left((failure, _)) = select(pin!(carrying), pin!(unused)).await {
                    tracing::debug!(address, "moves from a node go through the pool: {failure}");
                    carried.has_ended.set(true);
                    carried.answered.notify();
                    sleep(LINGER).await;
                }
                lines.0.borrow_mut().remove(&node);
            });
            line
        };
        self.0.borrow_mut().entry(node).or_insert_with(open).clone()
    }
}

impl Line {
    async fn read(&self, stream: &Stream) -> Result<Infallible, Failure> {
        let mut reader = Reader::new(stream, || ());
        loop {
            let (id, bytes) = take_answer(reader.body().await?)?;
            self.unanswered.borrow_mut().remove(&id).ok_or(Malformed)?.answer.get_or_init(|| bytes);
            self.answered.notify();
        }
    }

    async fn ask(&self, partition: PartitionId, question: Question) -> Option<Bytes> {
        let (id, answer) = (self.last_id.get().wrapping_add(1), Rc::new(OnceCell::new()));
        self.last_id.set(id);
        self.unanswered.borrow_mut().insert(id, Asked { question, at: now(), answer: answer.clone() });
        self.outbox.post(|output| question.put(id, partition, output));
        self.answered.until(|| answer.get().is_some() || self.has_ended.get()).await;
        answer.get().cloned()
    }
}

impl Giver for Line {
    async fn briefing(&self, id: PartitionId, PageRoom { share, most_bytes }: PageRoom) -> Option<Bytes> {
        self.ask(id, Question::Briefing { share, most_bytes }).await
    }

    fn lateness(&self) -> Duration {
        let unanswered = self.unanswered.borrow();
        let oldest = unanswered.values().find(|it| matches!(it.question, Question::Briefing { .. }));
        oldest.map_or(Duration::ZERO, |asked| asked.at.elapsed())
    }

    async fn tell_of_offer(&self, id: PartitionId) {
        self.ask(id, Question::Offered).await;
    }
}
