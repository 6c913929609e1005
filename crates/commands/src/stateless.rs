use tenure_resp::{Reply, Request, parse_integer};

use crate::failure::Failure;
use crate::{Database, Rejection, ServerCommand};

pub const OTHER_DATABASE: &str = "ERR a transaction or a script cannot select another database";

impl ServerCommand {
    /// Whether its reply depends on nothing that a transaction or a script could change.
    pub fn is_stateless(self) -> bool {
        use ServerCommand::{Asking, Echo, Ping, ReadMode, Select, Time, Unwatch};
        matches!(self, Asking | Echo | Ping | ReadMode | Select | Time | Unwatch)
    }
}

/// Answers a call whose command [is stateless](ServerCommand::is_stateless).
pub fn answer_stateless(
    command: ServerCommand,
    request: &Request,
    database: Database,
    now_us: impl FnOnce() -> u64,
    reply: &mut Reply<'_>,
) {
    match (command, request.argument_count()) {
        (ServerCommand::Ping, 1) => reply.raw(b"+PONG\r\n"),
        (ServerCommand::Ping | ServerCommand::Echo, 2) => reply.bulk(request.argument(1)),
        (ServerCommand::Ping, _) => reply.error(Rejection::WrongArity("ping")),
        (ServerCommand::Select, _) => match Database::parse(request.argument(1)) {
            Ok(chosen) if chosen == database => reply.ok(),
            Ok(_) => reply.error(OTHER_DATABASE),
            Err(error) => reply.error(error),
        },
        (ServerCommand::Time, _) => answer_time(now_us(), reply),
        _ => reply.ok(),
    }
}

pub fn answer_time(now_us: u64, reply: &mut Reply<'_>) {
    reply.array(2);
    reply.bulk((now_us / 1_000_000).to_string());
    reply.bulk((now_us % 1_000_000).to_string());
}

/// `WAIT`. A write is answered only once every copy has it, and replies keep their order, so there is nothing to wait for.
pub fn answer_wait(request: &Request, copies: u8, reply: &mut Reply<'_>) {
    match [1, 2].map(|at| parse_integer(request.argument(at))) {
        [None, _] => reply.error(Failure::NotAnInteger),
        [_, None] => reply.error("ERR timeout is not an integer or out of range"),
        [_, Some(..0)] => reply.error("ERR timeout is negative"),
        _ => reply.count(usize::from(copies) - 1),
    }
}
