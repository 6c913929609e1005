//! One execution of a script, which does what the script asks for at each of its [pauses](crate::pause).

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry::{Occupied, Vacant};
use std::sync::Arc;
use std::task::Poll;

use bytes::{Buf, Bytes, BytesMut};
use tenure_commands::{
    Access, Call, Database, Entry, Keyspace, Message, Messenger, Pages, Rejection, Sequence, ServerCommand,
    Stopped, Update, names_a_limit,
};
use tenure_resp::{Protocol, Reply, Request, key_slot};
use tenure_users::{Check, Denial, Rights};

use crate::Eval;
use crate::heap::MAX_LIVE_BYTES;
use crate::pause::{Need, Pause};
use crate::script::{Outcome, Script};

/// Among more keys than this, one is found through an index.
const FEW_KEYS: usize = 16;
const COPIED_AT_ONCE: usize = 1 << 20;

#[derive(Default)]
pub struct Run {
    script: Option<Script>,
    /// What the script held at its last pause.
    held_bytes: usize,
    /// S91: a command whose check takes several steps.
    checking: Option<(Check, Call, Protocol)>,
    /// The command that it waits for.
    command: Option<(Call, Protocol)>,
    /// The same, if that publishes.
    message: Option<Message>,
    drops_reply: bool,
    /// S119: of each channel's subscribers, by whether it is sharded.
    counts: BTreeMap<(bool, Bytes), usize>,
    /// That command's reply so far, or at the end the script's.
    output: BytesMut,
    has_returned: bool,
    /// S140: one of its commands has failed for a limit.
    has_met_limit: bool,
    /// The error for which it is to be undone.
    overrun: Option<String>,
    rights: Option<Arc<Rights>>,
    /// Only its first denial is logged.
    was_denied: bool,
    /// `TIME` stands still within a script.
    time_us: OnceCell<u64>,
    sequence: Sequence,
    /// The keyspace's number for each key of that command, as far as they have been found. S99: an absent one may have none.
    command_keys: Vec<Option<usize>>,
    numbers: BTreeMap<Bytes, usize>,
}

impl Run {
    /// Appends exactly one reply. The script's keys are numbered from `first`, and `seed` is for `math.random`.
    /// After [`Stopped`], repeat the call to go on, unless there is an [overrun](Self::overrun).
    /// Otherwise, the run is ready for another script.
    pub fn run(
        &mut self,
        eval: &Eval,
        keys: &mut impl Keyspace,
        first: usize,
        seed: impl FnOnce() -> u64,
        reply: &mut Reply<'_>,
    ) -> Result<(), Stopped> {
        if self.script.is_none() && !self.has_returned {
            if keys.must_stop(reply.position()) {
                return Err(Stopped);
            }
            self.rights = eval.rights.as_deref().and_then(Rights::from_text);
            if self.rights.is_none() && eval.rights.is_some() {
                reply.error("ERR the key's owner does not understand this user's rules");
                return Ok(());
            }
            match Script::start(eval, seed(), reply.protocol()) {
                Ok(script) => self.script = Some(script),
                Err(error) => {
                    reply.error(error);
                    return Ok(());
                }
            }
        }
        while self.script.is_some() {
            let held_bytes = reply.position() + self.held_bytes;
            while let Some((mut check, call, protocol)) = self.checking.take() {
                if let Poll::Ready(verdict) = check.step() {
                    self.take_checked(eval, keys, Ok(call), verdict, protocol);
                    break;
                }
                self.checking = Some((check, call, protocol));
                if keys.must_stop(held_bytes) {
                    return Err(Stopped);
                }
            }
            self.publish(keys)?;
            self.number_keys(&eval.call, keys, first)?;
            if let Some((call, protocol)) = &self.command {
                let keys = &mut ScriptKeys { keys, numbers: &self.command_keys, held_bytes };
                self.sequence.run(call, keys, 0, &mut Reply::new(&mut self.output, *protocol))?;
                self.command = None;
            }
            self.has_met_limit |= names_a_limit(&self.output);
            match self
                .script
                .as_mut()
                .and_then(|script| script.resume(&mut self.output, |time| keys.charge(time)))
            {
                None if keys.must_stop(held_bytes) => return Err(Stopped),
                None => {}
                Some(Outcome::Paused(Pause { held_bytes, need, .. })) => {
                    self.held_bytes = held_bytes;
                    match need {
                        Need::Time => {}
                        Need::Command { request, protocol, drops_reply } => {
                            self.drops_reply = drops_reply;
                            self.take_on(eval, keys, request, protocol)
                        }
                        Need::Memory => {
                            let limit = MAX_LIVE_BYTES >> 20;
                            return self.give_up(&format!(
                                "ERR the script needs more than the limit of {limit} MiB"
                            ));
                        }
                    }
                    // A sequence asks for itself.
                    if self.command.is_none() && keys.must_stop(reply.position() + held_bytes) {
                        return Err(Stopped);
                    }
                }
                Some(Outcome::Returned(output)) => {
                    if self.has_met_limit
                        && eval.access() != Access::Read
                        && let Some(error) = output.strip_prefix(b"-")
                    {
                        return self.give_up(String::from_utf8_lossy(error).trim_end().trim_end_matches('.'));
                    }
                    (self.script, self.output, self.has_returned) = (None, output, true);
                }
            }
        }
        let held_bytes = reply.position() + self.output.len();
        while !self.output.is_empty() {
            if keys.must_stop(held_bytes) {
                return Err(Stopped);
            }
            let length = self.output.len().min(COPIED_AT_ONCE);
            reply.raw(&self.output[..length]);
            self.output.advance(length);
        }
        *self = Run::default();
        Ok(())
    }

    /// After [`Stopped`], the error if it cannot go on. The caller must then undo all of the request's changes.
    pub fn overrun(&self) -> Option<&str> {
        self.overrun.as_deref()
    }

    fn give_up(&mut self, error: &str) -> Result<(), Stopped> {
        self.overrun = Some(format!("{error}; nothing was changed"));
        Err(Stopped)
    }

    /// Makes it the command to check or to run, or answers it at once.
    fn take_on(&mut self, eval: &Eval, keys: &impl Keyspace, request: Request, protocol: Protocol) {
        let call = Call::new(request).and_then(|call| call.in_database(eval.database()));
        let verdict = match (&call, &self.rights) {
            (Ok(call), Some(rights)) if rights.are_quick_for(std::slice::from_ref(call)) => {
                rights.check(call, eval.database())
            }
            (Ok(call), Some(rights)) => {
                let check = Check::new(rights.clone(), vec![call.clone()], eval.database());
                self.checking = Some((check, call.clone(), protocol));
                return;
            }
            _ => Ok(()),
        };
        self.take_checked(eval, keys, call, verdict, protocol);
    }

    fn take_checked(
        &mut self,
        eval: &Eval,
        keys: &impl Keyspace,
        call: Result<Call, Rejection>,
        verdict: Result<(), Denial>,
        protocol: Protocol,
    ) {
        if let (Err(denial), Some(rights)) = (verdict, &self.rights) {
            if !std::mem::replace(&mut self.was_denied, true) {
                keys.messenger().inspect(|messenger| messenger.pass_back(denial.to_message()));
            }
            let error = format_args!("ERR ACL failure in script: {}", denial.tell(&rights.user));
            return Reply::new(&mut self.output, protocol).error(error);
        }
        let checked = match call {
            Err(Rejection::WrongArity(_)) => {
                Err("ERR Wrong number of args calling command from script".into())
            }
            Err(Rejection::UnknownCommand(words)) => {
                let name = words.split(", with args").next().unwrap_or_default();
                Err(format!("ERR Unknown command called from script: {name}"))
            }
            Err(rejection) => Err(rejection.to_string()),
            Ok(call) if eval.access() == Access::Read && !call.command().only_reads() => {
                Err("ERR Write commands are not allowed from read-only scripts.".into())
            }
            Ok(call) if call.server_command() == Some(ServerCommand::Publish) => {
                match Message::check(call.request(), keys.max_value_bytes()) {
                    Ok(()) => return self.message = Some(Message::of(call.request())),
                    Err(error) => Err(error),
                }
            }
            Ok(call) if call.server_command().is_some() => {
                return answer_keyless(
                    &call,
                    eval.database(),
                    || *self.time_us.get_or_init(|| keys.next_us()),
                    &mut Reply::new(&mut self.output, protocol),
                );
            }
            Ok(call) => Ok(call),
        };
        self.command_keys.clear();
        match checked {
            Ok(call) => self.command = Some((call, protocol)),
            Err(error) => Reply::new(&mut self.output, protocol).error(error),
        }
    }

    /// S119: only a script that uses the count of subscribers waits for it, since another node may have to be asked.
    fn publish(&mut self, keys: &mut impl Keyspace) -> Result<(), Stopped> {
        let Some(message) = &self.message else { return Ok(()) };
        let count = match self.counts.entry((message.is_sharded, message.channel.clone())) {
            _ if self.drops_reply => 0,
            Occupied(known) => *known.get(),
            Vacant(unknown) => *unknown.insert(keys.count_subscribers(message).ok_or(Stopped)?),
        };
        if let (Some(message), Some(messenger)) = (self.message.take(), keys.messenger()) {
            messenger.pass_back(message);
        }
        Reply::new(&mut self.output, Protocol::Resp2).count(count);
        Ok(())
    }

    /// Finds the command's keys, from where it last stopped. If one is out of reach, answers the command.
    fn number_keys(&mut self, script: &Call, keys: &mut impl Keyspace, first: usize) -> Result<(), Stopped> {
        let Some((command, protocol)) = &self.command else { return Ok(()) };
        let declared = 0..script.key_count();
        if declared.len() > FEW_KEYS && self.numbers.is_empty() {
            self.numbers = declared.clone().map(|number| (script.key_bytes(number), number)).collect();
        }
        for key in (self.command_keys.len()..command.key_count()).map(|number| command.key(number)) {
            let number = if self.numbers.is_empty() {
                declared.clone().find(|&number| script.key(number) == key)
            } else {
                self.numbers.get(key).copied()
            };
            match number {
                Some(number) => self.command_keys.push(Some(first + number)),
                None if !declared.is_empty() && key_slot(key) == key_slot(script.key(0)) => {
                    let number = if command.only_deletes() {
                        keys.reach_to_delete(key)
                    } else {
                        keys.reach(key).map(Some)
                    };
                    self.command_keys.push(number.ok_or(Stopped)?)
                }
                None => {
                    Reply::new(&mut self.output, *protocol).error(format_args!(
                        "ERR Script attempted to access keys that do not hash to the same slot: '{}' is not in the slot of KEYS",
                        tenure_commands::quote(key)
                    ));
                    self.command = None;
                    break;
                }
            }
        }
        Ok(())
    }
}

fn answer_keyless(call: &Call, database: Database, now_us: impl FnOnce() -> u64, reply: &mut Reply<'_>) {
    if let Some(command) = call.server_command().filter(|command| command.is_stateless()) {
        tenure_commands::answer_stateless(command, call.request(), database, now_us, reply);
    } else {
        reply.error("ERR This Valkey command is not allowed from script");
    }
}

/// The keys of one of the script's commands.
struct ScriptKeys<'a, K> {
    keys: &'a mut K,
    numbers: &'a [Option<usize>],
    held_bytes: usize,
}

impl<K> ScriptKeys<'_, K> {
    fn outer(&self, key: usize) -> usize {
        self.numbers[key].expect("S99: a deletion leaves an absent key alone")
    }
}

impl<K: Keyspace> Keyspace for ScriptKeys<'_, K> {
    fn now_ms(&self) -> u64 {
        self.keys.now_ms()
    }

    fn has_passed(&self, deadline_ms: u64) -> bool {
        self.keys.has_passed(deadline_ms)
    }

    fn get(&self, key: usize) -> Option<Entry<'_>> {
        self.keys.get(self.numbers[key]?)
    }

    fn is_present(&self, key: usize) -> Option<bool> {
        self.keys.is_present(self.outer(key))
    }

    fn bytes(&self, key: usize) -> Bytes {
        self.keys.bytes(self.outer(key))
    }

    fn take(&mut self, key: usize) -> Option<BytesMut> {
        self.keys.take(self.outer(key))
    }

    fn put(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, value: Bytes) {
        self.keys.put(self.outer(key), kind, deadline_ms, value);
    }

    fn renew(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>) {
        self.keys.renew(self.outer(key), kind, deadline_ms);
    }

    fn pages(&self) -> &dyn Pages {
        self.keys.pages()
    }

    fn put_collection(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, update: Update) {
        self.keys.put_collection(self.outer(key), kind, deadline_ms, update);
    }

    fn delete(&mut self, key: usize) {
        self.keys.delete(self.outer(key));
    }

    fn version(&self, key: usize) -> u128 {
        self.keys.version(self.outer(key))
    }

    fn max_value_bytes(&self) -> usize {
        self.keys.max_value_bytes()
    }

    fn random(&self) -> u64 {
        self.keys.random()
    }

    fn messenger(&self) -> Option<&dyn Messenger> {
        self.keys.messenger()
    }

    fn must_stop(&mut self, held_bytes: usize) -> bool {
        self.keys.must_stop(self.held_bytes + held_bytes)
    }
}
