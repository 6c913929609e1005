//! Keeps nodes behind with their work, however fast the machine is.

use std::io::{self, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::thread;

/// Floods each node with `PING`s until it is dropped.
pub struct Strain(Vec<TcpStream>);

impl Strain {
    pub fn on(nodes: &[SocketAddr]) -> io::Result<Strain> {
        let strain = Strain(nodes.iter().map(TcpStream::connect).collect::<io::Result<_>>()?);
        for stream in &strain.0 {
            let (mut requests, mut replies) = (stream.try_clone()?, stream.try_clone()?);
            let pings = b"PING\r\n".repeat(10_000);
            thread::spawn(move || while requests.write_all(&pings).is_ok() {});
            thread::spawn(move || io::copy(&mut replies, &mut io::sink()));
        }
        Ok(strain)
    }
}

impl Drop for Strain {
    fn drop(&mut self) {
        self.0.iter().for_each(|stream| drop(stream.shutdown(Shutdown::Both)));
    }
}
