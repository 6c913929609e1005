//! Loopback ports that stay a node's own while it is down.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use socket2::{Domain, Socket, Type};

/// A socket that is bound but never listens. A node can still listen on its port, but the kernel gives
/// that port to no other test and to no outgoing connection.
pub struct Port {
    pub address: SocketAddr,
    _reservation: Socket,
}

impl Port {
    /// Reserves `number`, or any free port if that is zero.
    pub fn reserve(number: u16) -> Result<Self> {
        let wanted = SocketAddr::from((Ipv4Addr::LOCALHOST, number));
        // Without SO_REUSEPORT this fails where anything listens, so two clusters cannot share a port silently.
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&wanted.into()).with_context(|| format!("cannot use port {number}"))?;
        let address = socket.local_addr()?.as_socket().context("not an IP socket")?;
        Ok(Self { address, _reservation: socket })
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_node_can_listen_on_a_reserved_port_and_then_it_is_taken() {
        let port = Port::reserve(0).unwrap();
        let _node = TcpListener::bind(port.address).unwrap();
        assert!(Port::reserve(port.address.port()).is_err());
    }
}
