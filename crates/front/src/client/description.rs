//! A connection's line in `CLIENT LIST`.

use std::time::Duration;

use tenure_host::Instant;
use tenure_orders::Client;
use tenure_resp::Protocol;

use super::Connection;

impl Connection {
    pub fn idleness(&self, now: Instant) -> Duration {
        now - self.latest.get().began().max(self.opened)
    }

    pub fn client(&self) -> Client {
        let session = self.session.borrow();
        Client::new(self.ends.remote, session.user_name(), &session.name)
    }

    pub fn describe(&self, now: Instant) -> String {
        let (session, latest) = (self.session.borrow(), self.latest.get());
        let (input_bytes, output_bytes) = self.input_and_output_bytes();
        let flags = [
            (session.transaction.is_open(), "x"),
            (session.waiting_bytes > 0, "b"),
            (session.subscribed_bytes > 0, "P"),
        ];
        format!(
            "id={} addr={} laddr={} name={} age={} idle={} flags={} db={} qbuf={input_bytes} omem={output_bytes} \
         tot-mem={} cmd={} user={} resp={} lib-name={} lib-ver={}\n",
            self.id,
            self.ends.remote,
            self.ends.local,
            session.name,
            (now - self.opened).as_secs(),
            self.idleness(now).as_secs(),
            flags.iter().find(|(is_set, _)| *is_set).map_or("N", |(_, flag)| flag),
            session.database.number(),
            self.bytes(),
            if latest.began() == Instant::default() { "NULL" } else { latest.command().name },
            session.user_name(),
            protocol_number(session.protocol),
            session.library,
            session.library_version,
        )
    }
}

pub fn protocol_number(protocol: Protocol) -> i64 {
    if protocol == Protocol::Resp2 { 2 } else { 3 }
}
