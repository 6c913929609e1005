//! Applying work to its keys, in slices if it is long.

use bytes::BytesMut;
use tenure_commands::{
    Call, Database, Keyspace, Messenger, Sequence, Stopped, answer_time, has_expired_fields,
};
use tenure_host::hooks;
use tenure_orders::news::postscript;
use tenure_orders::{Escorted, Question, Step, Trailer, Transaction, Work};
use tenure_resp::{Reply, Request, key_slot};
use tenure_scripts::Run;

use crate::keyspace::{StoreKeys, seed};

/// S140: a transaction that has a step left when its reply is longer than this is undone.
const TRANSACTION_REPLY_BYTES: usize = 64 << 20;
/// A read that escorts a write is given up after this many slices, so that it cannot spend the write's budget.
const ESCORT_SLICES: u32 = 12;
const REPLY_TOO_LONG: &str =
    "ERR the transaction's reply is larger than the limit of 64 MiB; nothing was changed";

/// How far an execution that takes several slices has come.
#[derive(Default)]
pub struct Progress {
    /// Between slices.
    pub reply: BytesMut,
    sequence: Sequence,
    script: Option<Box<Run>>,
    step: usize,
    first_key: usize,
    /// Where the step's own reply starts.
    step_start: usize,
    escort: Option<Box<Escort>>,
}

impl Progress {
    /// The error, if it has stopped for good. All that it did must then be undone.
    fn overrun(&self) -> Option<&str> {
        if self.step_start > TRANSACTION_REPLY_BYTES {
            Some(REPLY_TOO_LONG)
        } else {
            self.script.as_ref()?.overrun()
        }
    }
}

/// The same, for [`Escorted`] work.
#[derive(Default)]
struct Escort {
    trailer: Trailer,
    read: Sequence,
    slices_of_read: u32,
    write: Option<Box<Progress>>,
}

/// Returns how far it came, if it had to stop. To go on, call it with that and the same reply.
#[inline]
pub fn execute(
    work: &Work,
    keys: &mut StoreKeys,
    reply: &mut Reply<'_>,
    progress: Option<Box<Progress>>,
) -> Option<Box<Progress>> {
    match work {
        Work::Escorted(escorted) => return execute_escorted(escorted, keys, reply, progress),
        // Only a sequence makes events.
        Work::Call(call) if call.is_light() && keys.boards.events().are_none() => call.execute(keys, reply),
        Work::Call(call) => {
            return in_slices(keys, reply, progress, |keys, reply, progress| {
                progress.sequence.run_alone(call, keys, reply)
            });
        }
        Work::Transaction(transaction) => {
            return in_slices(keys, reply, progress, |keys, reply, progress| {
                run_transaction(transaction, keys, reply, progress)
            });
        }
        Work::Eval(eval) => {
            return in_slices(keys, reply, progress, |keys, reply, progress| {
                progress.script.get_or_insert_default().run(eval, keys, 0, seed, reply)
            });
        }
        Work::Question(question) => {
            let version = keys.keys.version(0);
            reply.raw(&[Question::VERSIONED]);
            reply.raw(&version.to_le_bytes());
            if question.known != Some(version) || keys.get(0).is_none() {
                question.get.execute(keys, reply);
            }
        }
        Work::Versions(watch) => {
            reply.bulk(
                (0..watch.key_count())
                    .flat_map(|key| keys.keys.version(key).to_le_bytes())
                    .collect::<Vec<_>>(),
            );
            let last = watch.key_count() - 1;
            if Database::is_way_key(watch.key(last)) && !hooks::sabotaged("S320") {
                keys.keys.watch_by_way(key_slot(watch.key(last)), last);
            }
        }
        Work::Listing(_) | Work::Listening(_) => {
            unreachable!("work that has no key is not given to the store")
        }
    }
    None
}

#[inline(never)]
fn execute_escorted(
    escorted: &Escorted,
    keys: &mut StoreKeys,
    reply: &mut Reply<'_>,
    progress: Option<Box<Progress>>,
) -> Option<Box<Progress>> {
    let mut escort = progress.and_then(|progress| progress.escort).unwrap_or_default();
    let stop = |escort| Some(Box::new(Progress { escort: Some(escort), ..Progress::default() }));
    while let Some(read) = escorted.reads.get(escort.trailer.count()) {
        let first_key = escorted.first_key_of(escort.trailer.count());
        let replies = &mut Reply::new(&mut escort.trailer.replies, reply.protocol());
        let is_whole = escort.read.run(read, keys, first_key, replies).is_ok();
        escort.slices_of_read += 1;
        let is_too_long = escort.trailer.is_too_long()
            || !is_whole && escort.slices_of_read == ESCORT_SLICES
            || hooks::provoke("owner: find a write's reads too long");
        if is_too_long {
            reply.raw(Escorted::TOO_LONG);
            return None;
        } else if !is_whole {
            return stop(escort);
        }
        escort.trailer.end_reply();
        (escort.read, escort.slices_of_read) = Default::default();
    }
    escort.write = execute(&escorted.write, keys, reply, escort.write.take());
    if escort.write.is_some() {
        return stop(escort);
    }
    reply.raw(&escort.trailer.into_bytes());
    None
}

fn run_transaction(
    transaction: &Transaction,
    keys: &mut StoreKeys,
    reply: &mut Reply<'_>,
    progress: &mut Progress,
) -> Result<(), Stopped> {
    let Progress { sequence, script, step: done, first_key, step_start, .. } = progress;
    if reply.position() == 0 {
        if transaction
            .watched
            .iter()
            .enumerate()
            .any(|(key, (_, version))| keys.keys.version(key) != *version)
        {
            reply.null_array();
            return Ok(());
        }
        // S11: a field's expiry spoils a watch, as a key's does. Any command on the hash stores it, so a retry can succeed.
        if let Some(key) = (0..transaction.watched.len()).find(|&key| has_expired_fields(keys, key)) {
            let count = Request::from_arguments(&[&b"HLEN"[..], &transaction.watched[key].0]);
            let (count, mut unused) = (Call::new(count).expect("HLEN takes any key"), BytesMut::new());
            sequence.run(&count, keys, key, &mut Reply::new(&mut unused, reply.protocol()))?;
            reply.null_array();
            return Ok(());
        }
        reply.array(transaction.steps.len());
        (*first_key, *step_start) = (transaction.watched.len(), reply.position());
    }
    for step in &transaction.steps[*done..] {
        if *step_start > TRANSACTION_REPLY_BYTES {
            return Err(Stopped);
        }
        match step {
            Step::Answered(encoded) => reply.raw(encoded),
            Step::Time => answer_time(keys.next_us(), reply),
            Step::Call(call) => {
                sequence.run(call, keys, *first_key, reply)?;
                *first_key += call.key_count();
            }
            Step::Eval(eval) => {
                script.get_or_insert_default().run(eval, keys, *first_key, seed, reply)?;
                *first_key += eval.call.key_count();
                if let Some(messages) = keys.boards.messages.borrow_mut().as_mut() {
                    messages.steps.resize(messages.to_pass_back.len(), *done as u32);
                }
            }
        }
        (*done, *step_start) = (*done + 1, reply.position());
    }
    Ok(())
}

#[inline(never)]
fn in_slices(
    keys: &mut StoreKeys,
    reply: &mut Reply<'_>,
    progress: Option<Box<Progress>>,
    slice: impl FnOnce(&mut StoreKeys, &mut Reply<'_>, &mut Progress) -> Result<(), Stopped>,
) -> Option<Box<Progress>> {
    let mut progress = progress.map_or_else(Progress::default, |progress| *progress);
    if slice(keys, reply, &mut progress).is_ok() {
        if let Some(messages) =
            keys.boards.messages.borrow().as_ref().filter(|it| !it.to_pass_back.is_empty())
        {
            reply.raw(&postscript(&messages.to_pass_back, &messages.steps));
        }
        return None;
    }
    if let Some(error) = progress.overrun() {
        keys.keys.undo();
        keys.boards.messages.take();
        reply.rewind(0);
        reply.error(error);
        return None;
    }
    Some(Box::new(progress))
}
