//! S224: listeners that a service manager has passed to this process, as systemd's socket units do. They stay open
//! between one process and the next, so a restart refuses nobody.

use std::os::fd::{BorrowedFd, RawFd};
use std::path::Path;

use socket2::Socket;

use crate::names;

const FIRST: RawFd = 3;

pub fn listener_at(address: &str) -> Option<Socket> {
    let number = |name| std::env::var(name).ok()?.parse::<u32>().ok();
    number("LISTEN_PID").filter(|&pid| pid == std::process::id())?;
    // SAFETY: they were passed to this very process, which never closes them.
    let passed =
        (FIRST..).take(number("LISTEN_FDS")? as usize).map(|fd| unsafe { BorrowedFd::borrow_raw(fd) });
    let resolved = names::look_up(address).ok();
    passed.map_while(|fd| fd.try_clone_to_owned().ok()).map(Socket::from).find(|socket| {
        socket.local_addr().is_ok_and(|own| {
            own.as_pathname() == Some(Path::new(address)) || resolved.is_some() && own.as_socket() == resolved
        })
    })
}
