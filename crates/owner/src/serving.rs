//! Carrying a caller's channel.

use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use tenure_host::{Instant, Stream, now, sleep, spawn};
use tenure_orders::gauge::Charge;
use tenure_orders::link::{PULSE, Reader, SILENCE_PATIENCE, Writer};
use tenure_orders::wire::{self, Notice, ToFront, ToOwner};
use tenure_orders::{Answer, Failure, OPERATION_BYTES, Order};
use tenure_store::{Length, Standing};

use crate::caller::{Caller, Remote};
use crate::gateways::Trust;
use crate::job::Source;
use crate::owner::{Neighbour, Owner};

/// Orders may wait their turn for any time, so their front hears this often that the owner runs.
const REASSURANCE: Duration = Duration::from_millis(500);
/// A caller whose replies keep others waiting is given up after this long without a pulse.
const CROWDED_PATIENCE: Duration = Duration::from_millis(500);

impl<N: Neighbour> Owner<N> {
    /// For a caller that has passed the handshake. Returns when it is gone.
    pub async fn serve(self: &Rc<Self>, stream: &Stream, trust: Trust) {
        let caller = Rc::new(Caller::new(self.outgoing_bytes.clone()));
        let (read, write) = (pin!(self.read(&caller, stream, trust)), pin!(self.write(&caller, stream)));
        let carry = async { select(write, read).await.factor_first().0 };
        let Err(failure) = select(pin!(carry), pin!(self.notice_stop(&caller))).await.factor_first().0;
        tracing::debug!("a node that forwarded to this one is gone: {failure}");
        self.boards.forget(&caller);
        caller.close();
        self.waiting.changed.notify();
    }

    async fn write(&self, caller: &Caller, stream: &Stream) -> Result<Infallible, Failure> {
        let (mut batch, mut writer) = (Vec::new(), Writer::new(stream, Some(SILENCE_PATIENCE)));
        loop {
            caller.next_batch(&mut batch).await;
            let state = ToFront::State { clock: now(), arrivals: self.fences.arrivals() };
            for message in std::iter::once(state).chain(batch.drain(..)) {
                let rest = wire::put_to_front(&mut writer.output, &message);
                if writer.is_full() || !rest.is_empty() {
                    writer.flush(rest).await?;
                }
                caller.note_written(&message);
            }
            writer.flush(&[]).await?;
        }
    }

    async fn read(
        self: &Rc<Self>,
        caller: &Rc<Caller>,
        stream: &Stream,
        trust: Trust,
    ) -> Result<Infallible, Failure> {
        let (mut reader, mut reassured_at) =
            (Reader::new(stream, || caller.credit.note_bytes()), Instant::default());
        loop {
            let head = reader.head().await?;
            trust.check_length(head)?;
            let bytes = head.bytes + OPERATION_BYTES;
            let _room = if head.is_order() { Some(self.make_room(caller, bytes).await) } else { None };
            let message = match trust {
                Trust::Node => wire::decode_to_owner(reader.body().await?, self.layout)?,
                Trust::Gateway => self.read_with_care(caller, &mut reader, head).await?,
            };
            if self.receiving.seems_over() {
                self.receiving.next().await;
            }
            match message {
                ToOwner::Order { id, order, permit } => {
                    let _charge = self.orders.take(bytes + order.work.bookkeeping_bytes());
                    self.take(
                        trust,
                        Remote {
                            order,
                            made: Default::default(),
                            id,
                            permit,
                            caller: caller.clone(),
                            _charge,
                        },
                    );
                }
                ToOwner::Notice(Notice::Opening { front, number, sender }) => {
                    caller.rank.get_or_init(|| self.fences.open(front, number));
                    caller.sender.set(sender);
                    caller.tell_state();
                }
                ToOwner::Notice(Notice::Taken { bytes, answered_below }) => {
                    self.store.acknowledge(caller.sender.get(), answered_below);
                    caller.move_window(|window| window.note_taken(bytes as usize));
                    // As a reply to a pulse, it shows that the link works both ways.
                    if reassured_at.elapsed() >= REASSURANCE {
                        reassured_at = now();
                        caller.tell_state();
                    }
                }
                ToOwner::Notice(Notice::Word { is_wanted }) => {
                    caller.credit.note_word(is_wanted);
                    self.waiting.changed.notify();
                }
                ToOwner::Notice(Notice::Events(wanted)) => self.want_events(wanted),
                ToOwner::Notice(Notice::Replaced { plan_version }) => {
                    self.neighbour.note_replaced(plan_version)
                }
            }
            caller.activity.until(|| !caller.is_backed_up()).await;
        }
    }

    /// An owner passes on nothing of a node's, so forwarding cannot loop.
    #[inline]
    fn take(self: &Rc<Self>, trust: Trust, remote: Remote) {
        let is_served =
            matches!(self.store.standing(remote.order.partition), Standing::Serving | Standing::Leaving);
        if trust == Trust::Gateway {
            self.neighbour.note_request(&remote.order);
            if !is_served && remote.order.session == Order::RELAYED {
                return spawn(self.clone().relay(remote));
            }
        }
        let source = Source::Caller(Box::new(remote));
        if is_served && self.may_run(&source) {
            self.admit(source)
        } else {
            self.answer(source, Answer::Returned)
        }
    }

    /// Before an order is read on.
    async fn make_room(&self, caller: &Caller, bytes: usize) -> Charge {
        if let Some(room) = self.orders.try_reserve(bytes) {
            return room;
        }
        // The orders that have the room may be waiting for this channel's answers to leave.
        caller.move_window(|window| window.is_lifted = true);
        let Either::Left((room, _)) =
            select(pin!(self.orders.reserve(bytes)), pin!(keep_reassuring(caller))).await;
        caller.move_window(|window| window.is_lifted = false);
        room
    }

    /// Replies for a node that has stopped would keep the store's outlet shut for everyone.
    async fn notice_stop(&self, caller: &Caller) -> Result<Infallible, Failure> {
        let (outlet, mut missed) = (self.store.outlet(), 0);
        loop {
            caller.activity.until(|| caller.holds_replies()).await;
            let before = now();
            sleep(PULSE).await;
            // Counted in pulses, so that this node's own pause is not held against the other.
            let is_listening = !caller.window.borrow().is_lifted && !caller.is_backed_up();
            let is_missed = is_listening && caller.holds_replies() && !caller.credit.has_heard_since(before);
            missed = if is_missed { missed + 1 } else { 0 };
            let is_in_the_way = outlet.is_shut(Length::Long) || outlet.is_shut(Length::Short);
            if PULSE * missed >= if is_in_the_way { CROWDED_PATIENCE } else { SILENCE_PATIENCE } {
                return Err(Failure::NotReading);
            }
        }
    }
}

/// While nothing is read, and so no pulse is heard.
async fn keep_reassuring(caller: &Caller) -> Infallible {
    loop {
        sleep(REASSURANCE).await;
        caller.tell_state();
    }
}
