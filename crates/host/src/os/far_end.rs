//! What the kernel can tell of a connection's other end, if that is on this machine too.

use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;

use bytes::{Buf, BufMut};
use rustix::ioctl::{Getter, ioctl};
use socket2::{Domain, Socket, Type};

/// From linux/sockios.h, sock_diag.h and inet_diag.h.
const SIOCOUTQ: rustix::ioctl::Opcode = 0x5411;
const AF_NETLINK: i32 = 16;
const NETLINK_SOCK_DIAG: i32 = 4;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const REQUEST_BYTES: u32 = 72;
const HEADER_BYTES: usize = 16;
const STATE_AT: usize = HEADER_BYTES + 1;
const UNREAD_AT: usize = HEADER_BYTES + 56;
const CLOSE_WAIT: u8 = 8;

/// Whether anything that was sent on a Unix socket still waits for its reader.
pub fn has_unread(socket: impl AsFd) -> io::Result<bool> {
    // SAFETY: this request writes one int.
    Ok(unsafe { ioctl(socket, Getter::<SIOCOUTQ, i32>::new()) }? > 0)
}

/// For a socket whose sending half is closed. `None` if that cannot be told.
pub fn has_read_all(socket: &Socket) -> Option<bool> {
    let (near, far) = (socket.local_addr().ok()?, socket.peer_addr().ok()?);
    let Some((near, far)) = near.as_socket().zip(far.as_socket()) else {
        return has_unread(socket).ok().map(|has_unread| !has_unread);
    };
    let kernel =
        Socket::new(AF_NETLINK.into(), Type::DGRAM.nonblocking(), Some(NETLINK_SOCK_DIAG.into())).ok()?;
    (&kernel).write_all(&inquiry(far, near)).ok()?;
    let mut answer = [0; 512];
    let length = (&kernel).read(&mut answer).ok()?;
    // The close counts as a byte. A proxy would have read that too, and may still hold replies.
    (length > UNREAD_AT && (&answer[4..]).get_u16_ne() == SOCK_DIAG_BY_FAMILY)
        .then(|| answer[STATE_AT] == CLOSE_WAIT && (&answer[UNREAD_AT..]).get_u32_ne() == 1)
}

/// An `inet_diag_req_v2` for the TCP socket that is at `own`, and connected to `peer`.
fn inquiry(own: SocketAddr, peer: SocketAddr) -> Vec<u8> {
    let [own, peer] = [own, peer].map(|end| SocketAddr::new(end.ip().to_canonical(), end.port()));
    let mut request = Vec::new();
    request.put_u32_ne(REQUEST_BYTES);
    request.put_u16_ne(SOCK_DIAG_BY_FAMILY);
    request.put_u16_ne(1); // NLM_F_REQUEST
    request.put_u64(0);
    request.put_slice(&[
        i32::from(Domain::for_address(own)) as u8,
        i32::from(socket2::Protocol::TCP) as u8,
        0,
        0,
    ]);
    request.put_u32(u32::MAX); // Any state.
    request.put_u16(own.port());
    request.put_u16(peer.port());
    for end in [own, peer] {
        match end.ip() {
            IpAddr::V4(ip) => request.put_u128(u128::from(ip.to_bits()) << 96),
            IpAddr::V6(ip) => request.put_u128(ip.to_bits()),
        }
    }
    request.put_u32(0); // Any interface.
    request.put_u64(u64::MAX); // No cookie.
    request
}
