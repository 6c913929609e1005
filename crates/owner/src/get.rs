//! S28: a job is a [brief read](tenure_orders::Get) or an order, and the first can become the second.

use std::rc::{Rc, Weak};

use bytes::Bytes;
use tenure_commands::STRING;
use tenure_host::{Recycled, hooks, prefetch};
use tenure_orders::{Answer, Get, Ordered, Strip};
use tenure_resp::Reply;
use tenure_store::{Access, Entry, Keys, Operation, Outcome, Receipt, Sending, Share};

use crate::caller::{Asker, Caller, CallersGet, Remote};
use crate::job::{OrderJob, Source};
use crate::owner::{Neighbour, Owner};

pub(crate) type GetOf<N> = Recycled<Get<<<N as Neighbour>::Ordered as Ordered>::Reader>>;

pub enum Job<N: Neighbour> {
    Brief(Weak<Owner<N>>, GetOf<N>),
    Callers(Weak<Owner<N>>, CallersGet),
    Whole(OrderJob<N>),
    /// Its owner has gone, and with it whoever would have had the answer.
    Void,
}

impl<N: Neighbour> Owner<N> {
    #[inline(always)]
    pub(crate) fn admit_get(self: &Rc<Self>, get: GetOf<N>) {
        if self.waiting.is_empty() {
            self.store.submit(get.partition, Job::Brief(Rc::downgrade(self), get));
        } else {
            self.admit(self.spell_out(get));
        }
    }

    #[inline(never)]
    fn spell_out(&self, get: GetOf<N>) -> Source<N> {
        hooks::probe("owner: a brief read was spelt out");
        Source::Neighbour(self.neighbour.spell_out(get))
    }

    #[inline(always)]
    pub(crate) fn admit_callers_get(self: &Rc<Self>, get: CallersGet) {
        if self.waiting.is_empty() {
            self.store.submit(get.partition, Job::Callers(Rc::downgrade(self), get));
        } else {
            self.admit(spell_out_callers(get));
        }
    }

    #[inline(always)]
    fn answer_callers_get(&self, mut get: CallersGet) {
        let reply = get.reply.take().expect("one that has no reply is spelt out");
        let charge = get.reader.caller.replies.charge_for(reply.len());
        if get.reader.caller.takes_replies() {
            let Asker { ref caller, id, taken_at, .. } = get.reader;
            self.note_served(caller, id, taken_at, get.served(reply.len()));
            caller.send_reply(id, reply, charge);
        } else {
            drop(charge);
            self.answer(spell_out_callers(get), Answer::Reply(Bytes::copy_from_slice(&reply)));
        }
    }

    #[inline(always)]
    fn echo<R>(&self, get: &Get<R>, caller: Option<&Caller>, entry: Option<Entry<'_>>) -> Option<Strip> {
        let shut_out = caller.map_or(&self.shut_out, |caller| &caller.shut_out);
        if get.reply.is_some() || shut_out.has(get.partition, get.generation) {
            return None;
        }
        let reply = match entry {
            None => self.roll.cut(Reply::null_head(get.protocol), &[], &[]),
            Some(Entry { kind: STRING, value, .. }) => {
                self.roll.cut(Reply::bulk_head(value.len())?, value, b"\r\n")
            }
            Some(_) => return None,
        };
        self.count_lookup(entry.is_some());
        self.count_reply(caller, reply.len());
        Some(reply)
    }
}

#[inline(never)]
pub(crate) fn spell_out_callers<N: Neighbour>(get: CallersGet) -> Source<N> {
    hooks::probe("owner: a caller's brief read was spelt out");
    let (order, Asker { caller, id, taken_at, charge }) = (get.spell_out(), get.into_inner().reader);
    Source::Caller(Box::new(Remote {
        order,
        made: Default::default(),
        id,
        permit: None,
        taken_at,
        caller,
        _charge: charge,
    }))
}

impl<N: Neighbour> Job<N> {
    #[inline(always)]
    fn whole(&self) -> Option<&OrderJob<N>> {
        if let Job::Whole(job) = self { Some(job) } else { None }
    }

    #[inline(never)]
    fn into_whole(mut self) -> Option<OrderJob<N>> {
        self.forget_reply();
        match self {
            Job::Brief(owner, get) => Some(OrderJob { source: owner.upgrade()?.spell_out(get), owner }),
            Job::Callers(owner, get) => Some(OrderJob { source: spell_out_callers(get), owner }),
            Job::Whole(_) | Job::Void => None,
        }
    }
}

impl<N: Neighbour> Operation for Job<N> {
    #[inline(always)]
    fn key_count(&self) -> usize {
        self.whole().map_or(1, OrderJob::key_count)
    }

    #[inline(always)]
    fn key(&self, key: usize) -> &[u8] {
        match self {
            Job::Brief(_, get) => &get.key,
            Job::Callers(_, get) => &get.key,
            Job::Whole(job) => job.key(key),
            Job::Void => &[],
        }
    }

    #[inline(always)]
    fn access(&self) -> Access {
        self.whole().map_or(Access::Read, OrderJob::access)
    }

    fn tidy(entry: Entry<'_>, keys: &Keys<'_>) -> Option<tenure_commands::Update> {
        OrderJob::<N>::tidy(entry, keys)
    }

    fn needs_value(&self, key: usize) -> bool {
        self.whole().is_none_or(|job| job.needs_value(key))
    }

    #[inline(always)]
    fn session(&self) -> u64 {
        match self {
            Job::Brief(_, get) => get.session,
            Job::Callers(_, get) => get.session,
            _ => self.whole().map_or(0, OrderJob::session),
        }
    }

    #[inline(always)]
    fn may_reach(&self) -> bool {
        self.whole().is_some_and(OrderJob::may_reach)
    }

    fn group(&self) -> u16 {
        match self {
            Job::Brief(_, get) => get.slot,
            Job::Callers(_, get) => get.slot,
            _ => self.whole().map_or(0, OrderJob::group),
        }
    }

    fn group_of(&self, key: usize) -> Option<u16> {
        self.whole()?.group_of(key)
    }

    #[inline(always)]
    fn prefetch(&self) {
        match self {
            Job::Brief(_, get) => prefetch(&**get),
            Job::Callers(_, get) => prefetch(&**get),
            Job::Whole(job) => job.prefetch(),
            Job::Void => {}
        }
    }

    #[inline(always)]
    fn echo(&mut self, entry: Option<Entry<'_>>) -> bool {
        let (reply, place) = match self {
            Job::Brief(owner, get) => {
                (owner.upgrade().and_then(|it| it.echo(get, None, entry)), &mut get.reply)
            }
            Job::Callers(owner, get) => {
                (owner.upgrade().and_then(|it| it.echo(get, Some(&get.reader.caller), entry)), &mut get.reply)
            }
            Job::Whole(job) => return job.echo(entry),
            Job::Void => return false,
        };
        reply.map(|reply| *place = Some(reply)).is_some()
    }

    fn execute(&mut self, keys: &mut Keys<'_>) {
        if let Job::Brief(..) | Job::Callers(..) = self {
            *self = std::mem::replace(self, Job::Void).into_whole().map_or(Job::Void, Job::Whole);
        }
        if let Job::Whole(job) = self { job.execute(keys) } else { keys.undo() }
    }

    #[inline(always)]
    fn share(&self) -> Option<&Rc<Share>> {
        match self {
            Job::Callers(_, get) => Some(&get.reader.caller.replies.share),
            _ => self.whole()?.share(),
        }
    }

    fn reply_bytes(&self) -> usize {
        match self {
            Job::Brief(_, get) => get.reply.as_deref().map_or(0, <[u8]>::len),
            Job::Callers(_, get) => get.reply.as_deref().map_or(0, <[u8]>::len),
            _ => self.whole().map_or(0, OrderJob::reply_bytes),
        }
    }

    #[inline(always)]
    fn forget_reply(&mut self) {
        let (owner, reply, caller) = match self {
            Job::Brief(owner, get) => (owner, get.reply.take(), None),
            Job::Callers(owner, get) => (owner, get.reply.take(), Some(&*get.reader.caller)),
            Job::Whole(job) => return job.forget_reply(),
            Job::Void => return,
        };
        if let Some(reply) = reply {
            owner.upgrade().inspect(|owner| owner.release_reply(caller, reply.len()));
        }
    }

    #[inline(always)]
    fn sending(&self) -> Option<Sending> {
        self.whole()?.sending()
    }

    fn reply(&self) -> Option<&Bytes> {
        self.whole()?.reply()
    }

    fn reply_if_refused(&self) -> Option<&'static [u8]> {
        self.whole()?.reply_if_refused()
    }

    fn replay(&mut self, receipt: Receipt) {
        let Job::Whole(job) = self else { unreachable!("a read has no receipt") };
        job.replay(receipt);
    }

    #[inline(always)]
    fn finish(self, outcome: Outcome) {
        match self {
            Job::Brief(owner, get) if get.reply.is_some() && matches!(outcome, Outcome::Done) => {
                if let Some(owner) = owner.upgrade() {
                    owner.answer_get(get);
                }
            }
            Job::Callers(owner, get) if get.reply.is_some() && matches!(outcome, Outcome::Done) => {
                if let Some(owner) = owner.upgrade() {
                    owner.answer_callers_get(get);
                }
            }
            Job::Whole(job) => job.finish(outcome),
            other => other.into_whole().into_iter().for_each(|job| job.finish(outcome.clone())),
        }
    }
}
