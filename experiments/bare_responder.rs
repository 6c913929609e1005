//! The roofline of a proxy for pooled clients: it answers each read with 1,000 bytes, and parses and forwards nothing.
//!
//! rustc -O --edition 2024 experiments/bare_responder.rs && ./bare_responder 127.0.0.1:7000     (x86-64 Linux)

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::fd::AsRawFd;

const ADD: i32 = 1;
const READABLE: u32 = 1;
const EDGE: u32 = 1 << 31;

#[derive(Clone, Copy)]
#[repr(C, packed)]
struct Event(u32, u64);

unsafe extern "C" {
    safe fn epoll_create1(flags: i32) -> i32;
    safe fn epoll_ctl(poll: i32, operation: i32, socket: i32, event: &Event) -> i32;
    fn epoll_wait(poll: i32, events: *mut Event, room: i32, patience: i32) -> i32;
}

fn main() -> std::io::Result<()> {
    let listener = TcpListener::bind(std::env::args().nth(1).expect("give HOST:PORT"))?;
    let (poll, reply) = (epoll_create1(0), format!("$1000\r\n{}\r\n", "x".repeat(1000)));
    epoll_ctl(poll, ADD, listener.as_raw_fd(), &Event(READABLE, 0));
    let (mut events, mut clients, mut request) = ([Event(0, 0); 4096], HashMap::new(), [0; 4096]);
    loop {
        // SAFETY: there is room for that many.
        let count = unsafe { epoll_wait(poll, events.as_mut_ptr(), events.len() as i32, 0) };
        for &Event(_, id) in &events[..count.max(0) as usize] {
            if id == 0 {
                let client = listener.accept()?.0;
                client.set_nodelay(true)?;
                client.set_nonblocking(true)?;
                let socket = client.as_raw_fd();
                epoll_ctl(poll, ADD, socket, &Event(READABLE | EDGE, socket as u64));
                clients.insert(socket as u64, client);
            } else if let Ok(length @ 1..) = (&clients[&id]).read(&mut request) {
                // A benchmark begins with two questions about the server's settings.
                let is_question = request[..length].starts_with(b"*3\r\n$6\r\nCONFIG");
                _ = (&clients[&id]).write(if is_question { b"-ERR\r\n-ERR\r\n" } else { reply.as_bytes() });
            }
        }
    }
}
