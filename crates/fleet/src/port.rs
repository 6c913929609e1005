//! Ports that stay a node's own while it is down.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;

use anyhow::{Context, Result};
use socket2::{Domain, Socket, Type};

/// Below the ports that the kernel hands out, among which a row is seldom free.
const ROWS: Range<u16> = 30_000..32_000;

/// A socket that is bound but never listens. A node can still listen on its port, but the kernel gives
/// that port to no other test and to no outgoing connection.
pub struct Port {
    /// On loopback.
    pub address: SocketAddr,
    _reservation: Socket,
}

impl Port {
    /// Reserves `number` on loopback or, if that is zero, any port that is free on all addresses.
    pub fn reserve(number: u16) -> Result<Self> {
        let reserved = if number == 0 { Self::everywhere(0) } else { Self::on_loopback(number) };
        reserved.with_context(|| format!("cannot use port {number}"))
    }

    /// Reserves `count` consecutive ports that are free on all addresses.
    pub fn reserve_row(count: u16) -> Result<Vec<Self>> {
        let row = |first| (first..first + count).map(|number| Self::everywhere(number).ok()).collect();
        ROWS.step_by(count.into()).find_map(row).context("no row of ports is free")
    }

    /// Without SO_REUSEPORT this fails where anything listens, so two clusters cannot share a port silently.
    fn on_loopback(number: u16) -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, number)).into())?;
        Self::of(socket)
    }

    /// A port that is free on one address may be taken on another, if only by a connection that has closed.
    fn everywhere(number: u16) -> io::Result<Self> {
        let (socket, wildcard) = match Socket::new(Domain::IPV6, Type::STREAM, None) {
            Ok(socket) => socket.set_only_v6(false).map(|()| (socket, Ipv6Addr::UNSPECIFIED.into()))?,
            Err(_) => (Socket::new(Domain::IPV4, Type::STREAM, None)?, Ipv4Addr::UNSPECIFIED.into()),
        };
        socket.bind(&SocketAddr::new(wildcard, number).into())?;
        // Only now, so that no two reservations share a port.
        socket.set_reuse_address(true)?;
        Self::of(socket)
    }

    fn of(socket: Socket) -> io::Result<Self> {
        let number = socket.local_addr()?.as_socket().ok_or(io::ErrorKind::Unsupported)?.port();
        Ok(Self { address: (Ipv4Addr::LOCALHOST, number).into(), _reservation: socket })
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

    #[test]
    fn no_client_gets_a_reserved_port_on_another_address() {
        let port = Port::reserve(0).unwrap();
        for source in ["127.0.0.2", "::1"] {
            let source = SocketAddr::new(source.parse().unwrap(), port.address.port());
            let client = Socket::new(Domain::for_address(source), Type::STREAM, None).unwrap();
            assert_eq!(client.bind(&source.into()).unwrap_err().kind(), io::ErrorKind::AddrInUse);
        }
    }

    #[test]
    fn rows_are_consecutive_and_do_not_overlap() {
        let rows = [3, 2].map(|count| Port::reserve_row(count).unwrap());
        let [first, second] =
            rows.each_ref().map(|row| Vec::from_iter(row.iter().map(|it| it.address.port())));
        assert_eq!(first, [first[0], first[0] + 1, first[0] + 2]);
        assert!(second.iter().all(|number| !first.contains(number)));
    }
}
