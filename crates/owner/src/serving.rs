//! Carrying a caller's channel.

use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use tenure_host::{Instant, Recycled, Stream, hooks, latest_reading, now, sleep, spawn};
use tenure_orders::gauge::Size;
use tenure_orders::link::{PULSE, Reader, SILENCE_PATIENCE, Writer};
use tenure_orders::wire::{self, Head, Malformed, Notice, Permit, ToFront, ToOwner};
use tenure_orders::{Answer, Failure, OPERATION_BYTES, Order, PartitionId};
use tenure_store::{Length, Standing};

use crate::caller::{Asker, Caller, CallersGet, Remote};
use crate::gateways::Trust;
use crate::get::spell_out_callers;
use crate::job::Source;
use crate::origins::Origins;
use crate::owner::{Neighbour, Owner};

/// Orders may wait their turn for any time, so their front hears this often that the owner runs.
pub(crate) const REASSURANCE: Duration = Duration::from_millis(500);
/// A caller that has stopped, and keeps others waiting, is given up after this long.
pub(crate) const CROWDED_PATIENCE: Duration = Duration::from_millis(500);
/// The store takes this many orders together, between two looks at the clock.
const LONGEST_RUN: usize = 32;

impl<N: Neighbour> Owner<N> {
    /// For a caller that has passed the handshake. Returns when it is gone, or has been `turned_out`.
    pub async fn serve(
        self: &Rc<Self>,
        stream: &Stream,
        trust: Trust,
        version: u16,
        turned_out: impl Future<Output = Failure>,
    ) {
        let origins = Origins::new(stream, trust, version);
        let caller = Rc::new(Caller::new(origins, self.replies.add_caller(), self.outgoing_bytes.clone()));
        let (read, write) = (pin!(self.read(&caller, stream, trust)), pin!(self.write(&caller, stream)));
        let carry = async { select(write, read).await.factor_first().0 };
        let ended = async {
            let Err(failure) = select(pin!(carry), pin!(self.notice_stop(&caller))).await.factor_first().0;
            failure
        };
        let failure = select(pin!(turned_out), pin!(ended)).await.factor_first().0;
        tracing::debug!("a node that forwarded to this one is gone: {failure}");
        self.boards.forget(&caller);
        caller.close();
        self.waiting.changed.notify();
    }

    async fn write(&self, caller: &Caller, stream: &Stream) -> Result<Infallible, Failure> {
        let is_heard = || caller.credit.is_heard();
        let (mut batch, mut writer) = (Vec::new(), Writer::new(stream, Some(&is_heard)));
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
            (Reader::new(stream, || caller.credit.note_bytes(now())), Instant::default());
        loop {
            caller.activity.until(|| !caller.is_backed_up()).await;
            let head = reader.head().await?;
            if self.receiving.is_over() {
                self.receiving.next().await;
            }
            if self.store.together(|| self.take_run(caller, &mut reader, trust))? {
                continue;
            }
            trust.check_length(head)?;
            let (body, _room) = self.read_body(caller, &mut reader, head, trust).await?;
            match self.decode(caller, body, trust)? {
                ToOwner::Order { id, order, permit } => self.take(caller, trust, head, (id, order, permit)),
                ToOwner::Unsound { id } => caller.reject(id),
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
                    if let Some(again) = caller.credit.note_word(is_wanted, now()) {
                        caller.push(again);
                    }
                    self.waiting.changed.notify();
                }
                ToOwner::Notice(Notice::Client(client)) => caller.origins.note_answer(client),
                ToOwner::Notice(Notice::Events(wanted)) => self.want_events(wanted),
                ToOwner::Notice(Notice::Replaced { plan_version }) => {
                    self.neighbour.note_replaced(plan_version)
                }
            }
        }
    }

    /// Takes the light orders that are next, if they are whole and need not wait for room. False if there are none.
    #[inline(never)]
    fn take_run(
        self: &Rc<Self>,
        caller: &Rc<Caller>,
        reader: &mut Reader<'_, impl Fn()>,
        trust: Trust,
    ) -> Result<bool, Malformed> {
        let mut taken = 0;
        while taken < LONGEST_RUN
            && !self.orders.is_full(Size::Tiny)
            && !hooks::provoke("owner: end a run of orders")
        {
            taken += 1;
            let asker = |id| Asker {
                caller: caller.clone(),
                id,
                taken_at: latest_reading(),
                charge: self.orders.take(OPERATION_BYTES),
            };
            if let Some((get, rest)) = wire::split_get(reader.at_hand(), self.layout, asker) {
                reader.skip(reader.at_hand().len() - rest.len());
                self.take_get(trust, Recycled::with(|| get));
            } else if let Some(head) = wire::peek(reader.at_hand())
                && head.is_call()
                && Size::of(head.bytes + OPERATION_BYTES) == Size::Tiny
                && let Some(body) = reader.body_at_hand()?
            {
                let (id, order, permit) = match self.decode(caller, body, trust)? {
                    ToOwner::Order { id, order, permit } => (id, order, permit),
                    ToOwner::Unsound { id } => {
                        caller.reject(id);
                        continue;
                    }
                    ToOwner::Notice(_) => unreachable!("its head is a call's"),
                };
                let is_light = order.work.key_count() == 1;
                self.take(caller, trust, head, (id, order, permit));
                if !is_light {
                    break;
                }
            } else {
                return Ok(taken > 1);
            }
        }
        Ok(taken > 0)
    }

    /// S24: a key of another partition is merely not found.
    #[inline(always)]
    fn take_get(self: &Rc<Self>, trust: Trust, get: CallersGet) {
        if trust == Trust::Gateway {
            self.neighbour.note_request(get.slot, Some(&get.key), true);
        }
        if self.is_served(get.partition) && !get.reader.caller.shut_out.has(get.partition, get.generation) {
            self.admit_callers_get(get);
        } else {
            self.answer(spell_out_callers(get), Answer::Returned);
        }
    }

    #[inline]
    pub fn is_served(&self, partition: PartitionId) -> bool {
        matches!(self.store.standing(partition), Standing::Serving | Standing::Leaving)
    }

    /// An owner passes on nothing of a node's, so forwarding cannot loop.
    #[inline(always)]
    fn take(
        self: &Rc<Self>,
        caller: &Rc<Caller>,
        trust: Trust,
        head: Head,
        (id, order, permit): (u32, Order, Option<Permit>),
    ) {
        let _charge = self.orders.take(head.bytes + OPERATION_BYTES + order.work.bookkeeping_bytes());
        let remote = Box::new(Remote {
            order,
            made: Default::default(),
            id,
            permit,
            taken_at: latest_reading(),
            caller: caller.clone(),
            _charge,
        });
        let (is_served, Order { work, slot, .. }) = (self.is_served(remote.order.partition), &remote.order);
        if trust == Trust::Gateway {
            let key = (work.key_count() > 0 && !work.is_keyless()).then(|| work.key(0));
            self.neighbour.note_request(*slot, key, !remote.order.writes());
            if !is_served && remote.order.session == Order::RELAYED {
                return spawn(self.clone().relay(*remote));
            }
        }
        let (is_overtaken, source) = (is_served && self.is_overtaken(&remote), Source::Caller(remote));
        if is_overtaken {
            self.answer(source, Answer::Overtaken)
        } else if is_served && self.may_run(&source) {
            self.admit(source)
        } else {
            self.answer(source, Answer::Returned)
        }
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
            let is_in_the_way = outlet.is_shut(Length::Long)
                || outlet.is_shut(Length::Short)
                || caller.replies.share.holds_up_keys();
            if PULSE * missed >= if is_in_the_way { CROWDED_PATIENCE } else { SILENCE_PATIENCE } {
                return Err(Failure::NotReading);
            }
        }
    }
}
