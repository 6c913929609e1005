//! What a connection's first requests show of its library, where the name does not.

use std::time::Duration;

use tenure_commands::ServerCommand::{self, Auth, Client, Hello, Info, Ping, ReadMode, Select};
use tenure_host::now;
use tenure_resp::Request;

use crate::client::{Connection, Habit};

/// A greeting's `PING` follows its first request within this long. A later one is a program's, or a pool's.
const AT_ONCE: Duration = Duration::from_secs(1);

/// For a server command that has just been read. Any request that is no part of a greeting ends the greeting.
pub fn note(connection: &Connection, command: ServerCommand, request: &Request) {
    let (earlier, session) = (connection.output.borrow().next_ticket(), &mut connection.session.borrow_mut());
    if earlier != session.greetings
        || !matches!(command, Auth | Client | Hello | Info | Ping | ReadMode | Select)
    {
        return;
    }
    session.greetings += 1;
    let began = *session.greeted_at.get_or_insert_with(now);
    let words = Vec::from_iter(request.arguments_from(0).take(3));
    session.habit = match (session.habit, &words[..]) {
        (Habit::Unknown, [b"PING"]) if earlier == 0 => Habit::ChecksHealth,
        // Each step of its greeting waits for the program's event loop, for any time.
        (Habit::Unknown, [b"info"] | [b"client", b"MAINT_NOTIFICATIONS", _] | [b"hello", _, b"AUTH"]) => {
            Habit::GreetsAsIoredis
        }
        (Habit::Unknown, [b"ping"]) => Habit::PingsInLowerCase,
        _ if began.elapsed() >= AT_ONCE => return,
        (Habit::Unknown, [b"CLIENT", b"MAINT_NOTIFICATIONS", _]) => Habit::AsksForNotices,
        (Habit::Unknown, [b"INFO", b"REPLICATION"]) => Habit::AsksRole,
        (Habit::Unknown, [b"PING" | b"READONLY"]) => Habit::ChecksOnce,
        (Habit::ChecksOnce, [b"PING"]) => Habit::ChecksTwice,
        _ => return,
    };
}
