//! Accepts one thread's connections, and has each prove that it holds the secret.

use std::cell::Cell;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, Listener, PendingCallers, Stream};
use tenure_verbs::handshake::{self, Admitted};
use tenure_verbs::{ConnectError, LoginDelays, Secrets};

const MOST_CONNECTIONS: usize = 32_768;
/// Enough for a large fleet to reconnect at once.
const MOST_UNPROVEN: usize = 16_384;
pub const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(5);
/// After a failed `accept`, which mostly means that the process is out of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
const WARNING_INTERVAL: Duration = Duration::from_secs(1);

pub struct Door {
    secrets: Secrets,
    pending_callers: PendingCallers,
    login_delays: LoginDelays,
    salt: u128,
    connections: Cell<usize>,
    quiet_until: Cell<Instant>,
}

impl Door {
    pub fn new(secrets: Secrets) -> Rc<Door> {
        Rc::new(Door {
            secrets,
            pending_callers: PendingCallers::new(MOST_UNPROVEN),
            login_delays: LoginDelays::default(),
            salt: tenure_host::random(),
            connections: Cell::new(0),
            quiet_until: Cell::default(),
        })
    }

    /// Runs `attend` for each connection, in a task of its own.
    pub async fn accept_forever(
        self: Rc<Self>,
        listener: Listener,
        attend: impl AsyncFnOnce(Stream, Admitted) -> io::Result<()> + Clone + 'static,
    ) -> Infallible {
        loop {
            self.pending_callers.make_room().await;
            match listener.accept().await {
                Ok((_, peer)) if self.connections.get() >= MOST_CONNECTIONS => {
                    self.warn(Some(peer), &"too many connections")
                }
                Ok((stream, peer)) => {
                    let door = self.clone();
                    let admission = self.pending_callers.attend(HANDSHAKE_PATIENCE, async move {
                        handshake::admit(&stream, &door.secrets, door.login_delays.of(peer, door.salt))
                            .await
                            .map(|admitted| (stream, admitted))
                    });
                    let (door, attend) = (self.clone(), attend.clone());
                    tenure_host::spawn(async move {
                        match admission.await.unwrap_or(Err(ConnectError::TimedOut)) {
                            Ok((stream, admitted)) => door.count(peer, attend(stream, admitted)).await,
                            // Port probes and health checks connect and leave.
                            Err(ConnectError::Network(_)) => {}
                            Err(error) => door.warn(Some(peer), &error),
                        }
                    });
                }
                Err(error) => {
                    self.warn(None, &error);
                    tenure_host::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    async fn count(&self, peer: IpAddr, connection: impl Future<Output = io::Result<()>>) {
        self.connections.update(|count| count + 1);
        if let Err(error) = connection.await
            && error.kind() == ErrorKind::InvalidData
        {
            self.warn(Some(peer), &error);
        }
        self.connections.update(|count| count - 1);
    }

    /// At most once a second, so that a stranger cannot fill the log.
    fn warn(&self, peer: Option<IpAddr>, reason: &dyn std::fmt::Display) {
        if tenure_host::now() >= self.quiet_until.get() {
            self.quiet_until.set(tenure_host::now() + WARNING_INTERVAL);
            tracing::warn!(peer = peer.map(tracing::field::display), %reason, "dropped a connection");
        }
    }
}
