//! Building a large collection in Valkey or Redis, under a name that no other run has.
//!
//! S321: the key has a deadline from its first command on, so a run that is stopped leaves nothing for long. Each transaction
//! first shows that the key is still there, or a run that was held up would go on with a new one, and take that for the whole.

use std::hash::{BuildHasher, RandomState};

use anyhow::{Result, bail, ensure};
use tenure_resp::{Value, key_slot};

use crate::connection::{Connection, printable};
use crate::parts::{STAGING_LIFE, staging_prefix};
use crate::permit::Permit;

/// Of one transaction. Its replies must fit in the sockets' buffers.
const MOST_BYTES: usize = 256 << 10;

pub(crate) struct Staging<'a> {
    connection: &'a mut Connection,
    permit: &'a Permit,
    /// The key that it will replace.
    target: &'a [u8],
    pub name: String,
    exists: bool,
    /// Those of the open transaction, if there is one.
    commands: usize,
    bytes: usize,
}

impl<'a> Staging<'a> {
    /// The connection must watch nothing, and be owed no reply.
    pub fn new(connection: &'a mut Connection, permit: &'a Permit, target: &'a [u8]) -> Staging<'a> {
        let name = format!("{}{:x}", staging_prefix(key_slot(target)), RandomState::new().hash_one(()));
        Staging { connection, permit, target, name, exists: false, commands: 0, bytes: 0 }
    }

    pub fn add(&mut self, command: &[&[u8]]) -> Result<()> {
        if self.commands == 0 {
            self.permit.check()?;
            self.connection.queue(&["MULTI"]);
            self.renew();
        }
        self.connection.queue(command);
        self.commands += 1;
        self.bytes += command.iter().map(|word| word.len()).sum::<usize>();
        if self.bytes > MOST_BYTES { self.commit() } else { Ok(()) }
    }

    /// Once this returns, the key has all that was added.
    pub fn commit(&mut self) -> Result<()> {
        if self.commands == 0 {
            return Ok(());
        }
        self.renew();
        self.connection.queue(&["EXEC"]);
        for _ in 0..=std::mem::take(&mut self.commands) {
            let queued = self.connection.receive()?;
            self.insist_on_success(&queued)?;
        }
        let outcome = self.connection.receive()?;
        self.insist_on_success(&outcome)?;
        let Some(replies @ [was_there, ..]) = outcome.as_array() else {
            bail!("the reply to EXEC is malformed")
        };
        ensure!(
            *was_there == Value::Integer(self.exists.into()),
            "{} lost the part of \"{}\" that it had been given, which expired or was evicted",
            self.connection.address(),
            self.target.escape_ascii()
        );
        (self.exists, self.bytes) = (true, 0);
        replies.iter().try_for_each(|reply| self.insist_on_success(reply))
    }

    fn renew(&mut self) {
        self.connection.queue(&["PEXPIRE", &self.name, &STAGING_LIFE.as_millis().to_string()]);
        self.commands += 1;
    }

    fn insist_on_success(&self, reply: &Value) -> Result<()> {
        insist_on_success(self.connection, self.target, reply)
    }
}

pub(crate) fn insist_on_success(connection: &Connection, key: &[u8], reply: &Value) -> Result<()> {
    let Value::Error(text) = reply else { return Ok(()) };
    bail!("{} refused \"{}\": {}", connection.address(), key.escape_ascii(), printable(text))
}
