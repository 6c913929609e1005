//! How the members of one process share their connections.
//!
//! ```text
//!                         READ ──► the member's view of its image ──┐
//! trunk ──► port thread ─┤                                          ├──► the same trunk
//!                         the rest ──► pipe ──► member's thread ────┘
//! ```
//!
//! Every port thread listens at every member's address, so the kernel spreads connections over them. To a member, a pipe is
//! a connection like any other.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use futures_util::future::join_all;
use tenure_host::{Listener, Mailbox, Postbox};
use tenure_verbs::Secrets;
use tenure_verbs::handshake::Kin;

use super::door::Door;
use super::pipe::{Bell, End};
use super::trunk;
use crate::storage::View;

/// A strand that a port thread brings to its member, whose first reply has this tag and its greeting.
pub(super) struct Caller {
    pub end: End,
    pub strand: u8,
    pub tag: u32,
    pub name: u128,
    pub replaces: u128,
    /// Set before that reply, unless every read must go through the member's injected delay or cap.
    pub shortcut: Arc<OnceLock<Arc<Shortcut>>>,
}

/// What port threads need to answer reads in one boot of a member.
pub(super) struct Shortcut {
    pub view: Arc<View>,
    pub size: u64,
    pub reads: AtomicU64,
    pub bytes_out: AtomicU64,
}

/// Where one member's callers wait for it, as they would in a listener's queue.
#[derive(Clone)]
pub struct Lobby(pub(super) Arc<Mailbox<Caller>>);

impl std::fmt::Debug for Lobby {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Lobby")
    }
}

/// What a process's port threads share.
#[derive(Clone)]
pub struct Ports {
    process: Arc<OnceLock<u128>>,
    members: Arc<[Postbox<Caller>]>,
}

impl Ports {
    pub fn new(members: usize) -> (Ports, Vec<Lobby>) {
        let lobbies: Vec<Lobby> = (0..members).map(|_| Lobby(Arc::default())).collect();
        let members = lobbies.iter().map(|lobby| lobby.0.postbox()).collect();
        (Ports { process: Arc::default(), members }, lobbies)
    }

    /// Makes this thread a port thread, for good. There is a listener for each member, in order.
    pub async fn serve(self, listeners: Vec<Listener>, secrets: Secrets) {
        assert_eq!(listeners.len(), self.members.len());
        let (door, bell) = (Door::new(secrets), Bell::of_this_thread());
        let process = *self.process.get_or_init(|| tenure_host::random().max(1));
        let accept = |(listener, number): (Listener, u16)| {
            let (members, bell) = (self.members.clone(), bell.clone());
            let kin = Kin { process: process.into(), number: number.into() };
            door.clone().accept_forever(listener, async move |stream, admitted| {
                trunk::attend(members, bell, &stream, admitted, kin).await
            })
        };
        join_all(listeners.into_iter().zip(0..).map(accept)).await;
    }
}
