//! TLS beneath the protocols.
//!
//! A node runs on [`Tls::block_on`], which puts a layer between its runtime and the real host, so protocol code
//! and the simulator know nothing of TLS, and a node without it runs none of this code. Tools that use ordinary
//! sockets wrap them in a [`Wire`].
//!
//! Within a cluster, certificates authenticate listeners only. Diallers prove themselves with the cluster secret or a password.

mod any_name;
mod credentials;
mod explain;
mod layer;
mod session;
#[cfg(feature = "testing")]
pub mod testing;
mod wire;

use std::io;
use std::rc::Rc;

pub use credentials::{Identity, IdentityArgs, Trust, TrustArgs, provider};
pub use wire::Wire;

/// Which of a process's connections use TLS. By default, none.
#[derive(Clone, Default)]
pub struct Tls {
    /// For those that it accepts...
    pub identity: Option<Identity>,
    /// ...except on this address, and on Unix sockets.
    pub plain_listen: Option<String>,
    /// For those that it makes.
    pub trust: Option<Trust>,
}

impl Tls {
    /// As [`tenure_host::os::block_on`]. A dialled connection's handshake advances only while it is being read.
    pub fn block_on<T: 'static>(self, main: impl Future<Output = T> + 'static) -> io::Result<T> {
        if self.identity.is_none() && self.trust.is_none() {
            return tenure_host::os::block_on(main);
        }
        if let Some((identity, trust)) = self.identity.as_ref().zip(self.trust.as_ref()) {
            identity.answer_to(trust);
        }
        tenure_host::os::block_on_layer(|os| Rc::new(layer::Layer::new(os, self)), main)
    }
}

/// Whether the text of an error reply is a TLS port's answer to a plain connection.
pub fn requires_tls(error: &[u8]) -> bool {
    error == tenure_host::TLS_REQUIRED[1..].trim_ascii_end().as_bytes()
}
