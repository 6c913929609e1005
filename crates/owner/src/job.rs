//! An order in the store, which calls back to have it executed and answered.

use std::rc::{Rc, Weak};

use bytes::{Bytes, BytesMut};
use tenure_commands::{Access, STRING};
use tenure_host::{hooks, now, prefetch, spawn};
use tenure_orders::{Answer, Answered, Escorted, Made, Order, Ordered, Work};
use tenure_resp::{Reply, key_slot};
use tenure_store::{BUDGET_BYTES, Entry, Keys, Operation, Outcome, Receipt, Refusal, Sending, Share};

use crate::caller::{Caller, Remote, ShutOut};
use crate::execution::{Progress, execute};
use crate::get::Job;
use crate::keyspace::StoreKeys;
use crate::owner::{Neighbour, Owner};
use crate::posting::published_by;

const LONG_REPLY_BYTES: usize = 8 << 20;
const FORGOTTEN: Bytes =
    Bytes::from_static(b"-UNKNOWN the write's receipt is no longer kept; it may have been applied\r\n");

/// An order, and who gets its answer.
pub enum Source<N: Neighbour> {
    Neighbour(Box<N::Ordered>),
    Caller(Box<Remote>),
}

impl<N: Neighbour> Source<N> {
    #[inline(always)]
    pub fn order(&self) -> &Order {
        match self {
            Source::Neighbour(ordered) => ordered.order(),
            Source::Caller(remote) => &remote.order,
        }
    }

    #[inline(always)]
    fn caller(&self) -> Option<&Caller> {
        if let Source::Caller(remote) = self { Some(&remote.caller) } else { None }
    }

    /// Whether [`Escorted::TOO_LONG`] makes its front send it again.
    #[inline]
    fn carries_reads(&self) -> bool {
        matches!(self.order().work, Work::Escorted(_))
    }

    #[inline]
    fn made(&self) -> &Made {
        match self {
            Source::Neighbour(ordered) => ordered.made(),
            Source::Caller(remote) => &remote.made,
        }
    }

    #[inline]
    pub fn made_mut(&mut self) -> &mut Made {
        match self {
            Source::Neighbour(ordered) => ordered.made_mut(),
            Source::Caller(remote) => &mut remote.made,
        }
    }
}

pub struct OrderJob<N: Neighbour> {
    pub(crate) owner: Weak<Owner<N>>,
    pub(crate) source: Source<N>,
}

impl<N: Neighbour> Owner<N> {
    /// The store runs the orders of each key in the order of these calls.
    #[inline]
    pub(crate) fn submit(self: &Rc<Self>, source: Source<N>) {
        if let Work::Listing(_) = source.order().work {
            return self.start_listing(source);
        } else if let Work::Listening(_) = source.order().work {
            return self.listen(source);
        }
        self.store
            .submit(source.order().partition, Job::Whole(OrderJob { owner: Rc::downgrade(self), source }));
    }

    #[cold]
    fn start_listing(self: &Rc<Self>, source: Source<N>) {
        spawn(self.clone().list(source));
    }

    /// S16: not if it could overtake an order that will be sent again, or its front may have given up on it.
    #[inline(always)]
    pub(crate) fn may_run(&self, source: &Source<N>) -> bool {
        let has_permit = !matches!(source, Source::Caller(remote) if !self.fences.honours(remote));
        has_permit && !self.shut_out_of(source).includes(source.order())
    }

    #[inline]
    fn shut_out_of<'a>(&'a self, source: &'a Source<N>) -> &'a ShutOut {
        match source {
            Source::Neighbour(_) => &self.shut_out,
            Source::Caller(remote) => &remote.caller.shut_out,
        }
    }

    pub(crate) fn answer(&self, source: Source<N>, answer: Answer) {
        self.hand_on(source, answer);
    }

    #[inline(always)]
    fn hand_on(&self, mut source: Source<N>, answer: Answer) {
        let counted_bytes = match (&answer, std::mem::take(&mut source.made_mut().counted_bytes)) {
            (Answer::Reply(reply), 0) => self.count_reply(source.caller(), reply.len()),
            (Answer::Reply(_), counted_bytes) => counted_bytes,
            (_, counted_bytes) => {
                self.shut_out_of(&source).add(source.order());
                counted_bytes
            }
        };
        match source {
            Source::Neighbour(ordered) => self.answer_neighbour(Answered { ordered, answer }, counted_bytes),
            Source::Caller(remote) => {
                if let Answer::Reply(reply) = &answer {
                    self.note_served(
                        &remote.caller,
                        remote.id,
                        remote.taken_at,
                        remote.made.served(&remote.order, reply),
                    );
                }
                remote.answer(answer, remote.caller.replies.charge_for(counted_bytes as usize))
            }
        }
    }

    pub(crate) fn answer_to(&self, refusal: &Refusal) -> Answer {
        let reply = self.scratch.error(refusal);
        if matches!(refusal, Refusal::Busy(_)) { Answer::Refused(reply) } else { Answer::Reply(reply) }
    }

    #[inline]
    fn keyspace<'a, 'b>(self: &'a Rc<Self>, keys: &'a mut Keys<'b>) -> StoreKeys<'a, 'b> {
        StoreKeys { keys, max_value_bytes: self.max_value_bytes, boards: &self.boards, counter: self.clone() }
    }

    #[inline]
    fn made(&self, source: &Source<N>, reply: Bytes, long_value: Option<Box<Bytes>>) -> Made {
        if source.carries_reads() && reply == Escorted::TOO_LONG && !hooks::sabotaged("S25.long") {
            self.shut_out_of(source).add(source.order());
        }
        let counted_bytes = self
            .count_reply(source.caller(), reply.len() + long_value.as_ref().map_or(0, |value| value.len()));
        let messages = self.boards.messages.take();
        Made {
            has_succeeded: !reply.starts_with(b"-"),
            reply: Some(reply),
            long_value,
            counted_bytes,
            messages,
            spent_ns: source.made().spent_ns,
        }
    }
}

impl<N: Neighbour> Operation for OrderJob<N> {
    #[inline(always)]
    fn key_count(&self) -> usize {
        self.source.order().work.key_count()
    }

    #[inline(always)]
    fn key(&self, key: usize) -> &[u8] {
        self.source.order().work.key(key)
    }

    #[inline(always)]
    fn access(&self) -> tenure_store::Access {
        match self.source.order().work.access() {
            Access::Read => tenure_store::Access::Read,
            Access::Overwrite => tenure_store::Access::Overwrite,
            Access::Update => tenure_store::Access::Update,
        }
    }

    fn tidy(entry: Entry<'_>, keys: &Keys<'_>) -> Option<tenure_commands::Update> {
        tenure_commands::tidy(entry.kind, entry.value, keys, |ms| keys.has_passed(ms))
            .filter(|_| !tenure_host::hooks::sabotaged("S11.field"))
    }

    fn needs_value(&self, key: usize) -> bool {
        self.source.order().work.needs_value(key)
    }

    #[inline(always)]
    fn session(&self) -> u64 {
        self.source.order().session
    }

    #[inline]
    fn may_reach(&self) -> bool {
        self.source.order().work.has_script()
    }

    fn group(&self) -> u16 {
        self.source.order().slot
    }

    fn group_of(&self, key: usize) -> Option<u16> {
        let work = &self.source.order().work;
        (!work.is_keyless()).then(|| key_slot(work.key(key)))
    }

    #[inline]
    fn prefetch(&self) {
        match &self.source {
            Source::Neighbour(ordered) => prefetch(&**ordered),
            Source::Caller(remote) => prefetch(&**remote),
        }
    }

    #[inline(never)]
    fn echo(&mut self, entry: Option<Entry<'_>>) -> bool {
        if let Some(entry @ Entry { kind: STRING, .. }) = entry
            && matches!(&self.source.order().work, Work::Call(call) if call.is_get())
            && self.source.made().reply.is_none()
            && let Some(owner) = self.owner.upgrade().filter(|owner| owner.may_run(&self.source))
            && let Some(reply) = owner.scratch.bulk(entry.value)
        {
            let counted_bytes = owner.count_reply(self.source.caller(), reply.len());
            let made = self.source.made_mut();
            (made.counted_bytes, made.has_succeeded) = (counted_bytes, true);
            made.reply = Some(reply);
            owner.count_lookup(true);
            return true;
        }
        false
    }

    fn execute(&mut self, keys: &mut Keys<'_>) {
        let messages_so_far = self.source.made_mut().messages.take();
        self.forget_reply();
        let (source, progress) = (&self.source, keys.resume());
        let Some(owner) = self.owner.upgrade() else { return keys.undo() };
        let (order, mut long_value, began) = (source.order(), None, owner.neighbour.wants_costs().then(now));
        if !owner.may_run(source) {
            owner.shut_out_of(source).add(order);
            return keys.undo();
        }
        if progress.is_none() && !order.writes() && matches!(order.work, Work::Call(_) | Work::Question(_)) {
            (0..order.work.key_count()).for_each(|key| owner.count_lookup(keys.get(key).is_some()));
        }
        let is_abandoned = match source {
            Source::Neighbour(ordered) => ordered.is_abandoned(),
            Source::Caller(remote) => !remote.caller.is_open(),
        };
        let reply = if is_abandoned && !order.writes() {
            Bytes::new()
        } else if let Some((STRING, value)) = keys.share()
            && matches!((source, &order.work), (Source::Neighbour(_), Work::Call(call)) if call.is_get())
        {
            owner
                .scratch
                .encode(order.protocol, |reply| reply.bulk_header(long_value.insert(Box::new(value)).len()))
        } else if let Some(progress) = progress {
            owner.boards.messages.replace(messages_so_far);
            resume(order, &mut owner.keyspace(keys), progress)
        } else {
            let mut stopped = None;
            let reply = owner.scratch.encode(order.protocol, |reply| {
                stopped = execute(&order.work, &mut owner.keyspace(keys), reply, None);
            });
            match stopped {
                None => reply,
                Some(progress) => suspend(keys, progress, reply.into()),
            }
        };
        *self.source.made_mut() = owner.made(source, reply, long_value);
        began.inspect(|began| self.source.made_mut().add_time(began.elapsed()));
    }

    #[inline(always)]
    fn share(&self) -> Option<&Rc<Share>> {
        Some(&self.source.caller()?.replies.share)
    }

    fn reply_bytes(&self) -> usize {
        self.source.made().counted_bytes as usize
    }

    #[inline(always)]
    fn forget_reply(&mut self) {
        if self.source.made().reply.is_none() {
            return;
        }
        let Made { counted_bytes, spent_ns, .. } = std::mem::take(self.source.made_mut());
        self.source.made_mut().spent_ns = spent_ns;
        if counted_bytes > 0 {
            self.owner
                .upgrade()
                .inspect(|owner| owner.release_reply(self.source.caller(), counted_bytes as usize));
        }
    }

    #[inline(always)]
    fn sending(&self) -> Option<Sending> {
        let order = self.source.order();
        // A tool's own sender wins, since the tool may send the write again by another way.
        if let Work::Call(call) = &order.work
            && let Some([sender, number, first_sent_ms, answered_below, repeats]) = call.sending()
        {
            return Some(Sending {
                sender,
                number,
                first_sent_ms,
                answered_below,
                is_repeat: repeats > 0 || order.is_repeat(),
            });
        }
        let tenure_orders::Sending { sender, number, first_sent_ms, is_repeat } = order.sending?;
        Some(Sending { sender, number, first_sent_ms, is_repeat, answered_below: 0 })
    }

    fn reply(&self) -> Option<&Bytes> {
        static TOO_LONG_RECEIPT: Bytes = Bytes::from_static(Escorted::TOO_LONG_RECEIPT);
        let reply = self.source.made().reply.as_ref()?;
        Some(if reply == Escorted::TOO_LONG && self.source.carries_reads() {
            &TOO_LONG_RECEIPT
        } else {
            reply
        })
    }

    /// S25: the cause may be a read's, so the write is tried again alone.
    fn reply_if_refused(&self) -> Option<&'static [u8]> {
        self.source.carries_reads().then_some(Escorted::TOO_LONG)
    }

    fn replay(&mut self, receipt: Receipt) {
        self.forget_reply();
        let Some(owner) = self.owner.upgrade() else { return };
        let reply = match receipt {
            Receipt::Reply(reply) if self.source.carries_reads() && reply == Escorted::TOO_LONG_RECEIPT => {
                Escorted::TOO_LONG.into()
            }
            Receipt::Reply(reply) => reply,
            Receipt::Refusal(text) => owner.scratch.error(text),
            Receipt::Forgotten => FORGOTTEN,
        };
        *self.source.made_mut() = owner.made(&self.source, reply, None);
        if published_by(self.source.order()).is_some() {
            // S93: it has nothing to post, but is counted.
            self.source.made_mut().messages = Some(Box::default());
        }
    }

    #[inline(never)]
    fn finish(mut self, outcome: Outcome) {
        let Some(owner) = self.owner.upgrade() else { return };
        match self.source.made_mut().reply.take_if(|_| matches!(outcome, Outcome::Done)) {
            Some(reply) => {
                if let Some(messages) = self.source.made_mut().messages.take() {
                    return owner.post_and_answer(self.source, messages, reply);
                }
                owner.hand_on(self.source, Answer::Reply(reply))
            }
            None => self.finish_without_reply(&owner, outcome),
        }
    }
}

impl<N: Neighbour> OrderJob<N> {
    #[cold]
    fn finish_without_reply(mut self, owner: &Owner<N>, outcome: Outcome) {
        let answer = match outcome {
            Outcome::Done | Outcome::NotOwner => Answer::Returned,
            Outcome::Refused(refusal) => owner.answer_to(&refusal),
            Outcome::Unknown => {
                // S117: it may yet be saved, and its events are lost with it.
                let has_messages =
                    self.source.made_mut().messages.as_ref().is_some_and(|it| !it.to_post.is_empty());
                if has_messages && let Some(board) = owner.boards.of(self.source.order().partition) {
                    board.in_turn(async |board| board.end_feeds_of_events().await);
                }
                Answer::Unknown
            }
        };
        self.forget_reply();
        owner.answer(self.source, answer);
    }
}

/// Runs a later slice of an execution, whose reply has left the scratch buffer.
#[cold]
fn resume(order: &Order, keys: &mut StoreKeys, mut progress: Box<Progress>) -> Bytes {
    let mut output = std::mem::take(&mut progress.reply);
    if output.len() > LONG_REPLY_BYTES && output.capacity() < BUDGET_BYTES {
        // Growing later would copy it all in one step. Pages that stay untouched cost nothing.
        output.reserve(BUDGET_BYTES - output.len());
    }
    let reply = &mut Reply::new(&mut output, order.protocol);
    match execute(&order.work, keys, reply, Some(progress)) {
        None => Vec::from(output).into_boxed_slice().into(),
        Some(progress) => suspend(keys.keys, progress, output),
    }
}

/// Returns a stand-in for the reply, which a later execution replaces.
#[cold]
fn suspend(keys: &mut Keys<'_>, mut progress: Box<Progress>, reply: BytesMut) -> Bytes {
    progress.reply = reply;
    keys.suspend(progress);
    Bytes::new()
}
