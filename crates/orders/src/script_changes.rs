//! What a transaction does to its node's scripts. Another node may run it, or find its watch broken, so the changes wait
//! for its reply.

use bytes::BytesMut;
use tenure_commands::{Call, ServerCommand};
use tenure_resp::{Protocol, Reply};
use tenure_scripts::{Library, Precompiled};

use crate::Transaction;

pub struct ScriptChanges {
    pub calls: Vec<Call>,
    pub precompiled: Precompiled,
}

impl ScriptChanges {
    pub fn apply_if_committed(&self, reply: &[u8], library: &Library) {
        if !Transaction::has_committed(reply) {
            return;
        }
        for call in &self.calls {
            keep_script(call, &self.precompiled, library);
            if call.server_command() == Some(ServerCommand::Script) {
                let unread = &mut BytesMut::new();
                library.answer(call.request(), &self.precompiled, &mut Reply::new(unread, Protocol::Resp2));
            }
        }
    }
}

/// Adds the script to the library, if the call is an `EVAL`.
pub fn keep_script(call: &Call, precompiled: &Precompiled, library: &Library) {
    if call.server_command() == Some(ServerCommand::Eval) {
        library.prepare(call.clone(), precompiled);
    }
}
