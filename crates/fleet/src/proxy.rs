//! A TCP proxy whose link can be cut or slowed.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

/// What has befallen all the links of one node.
#[derive(Default)]
pub(crate) struct Reach {
    pub is_cut: AtomicBool,
    pub delay_micros: AtomicU64,
}

/// While either end is cut nothing passes, not even a close. What was sent arrives late once the link heals,
/// as it does when TCP retransmits, and even if the sender has died since.
pub(crate) struct Proxy {
    pub address: SocketAddr,
    link: Arc<Link>,
}

struct Link {
    ends: [Arc<Reach>; 2],
    dropped: AtomicBool,
}

impl Proxy {
    pub fn start(target: SocketAddr, ends: [Arc<Reach>; 2]) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let link = Arc::new(Link { ends, dropped: AtomicBool::new(false) });
        let proxy = Self { address: listener.local_addr()?, link: link.clone() };
        thread::spawn(move || {
            for near in listener.incoming().flatten().take_while(|_| !link.dropped.load(Ordering::SeqCst)) {
                let link = link.clone();
                // On any failure `near` closes, which is how its node learns that the target is down.
                thread::spawn(move || link.carry(&near, target));
            }
        });
        Ok(proxy)
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.link.dropped.store(true, Ordering::SeqCst);
        // Wakes the accepting thread, so that it ends.
        let _ = TcpStream::connect(self.address);
    }
}

impl Link {
    fn carry(&self, near: &TcpStream, target: SocketAddr) -> io::Result<()> {
        self.wait_until_whole();
        let far = TcpStream::connect(target)?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        thread::scope(|scope| {
            scope.spawn(|| self.copy(near, &far));
            self.copy(&far, near);
        });
        Ok(())
    }

    fn copy(&self, mut from: &TcpStream, mut to: &TcpStream) {
        let mut buffer = vec![0; 64 * 1024];
        loop {
            let length = from.read(&mut buffer).unwrap_or(0);
            let delay = self.ends.iter().map(|end| end.delay_micros.load(Ordering::SeqCst)).sum();
            thread::sleep(Duration::from_micros(delay));
            self.wait_until_whole();
            if length == 0 || to.write_all(&buffer[..length]).is_err() {
                // This fails only if the other end has closed already.
                let _ = to.shutdown(Shutdown::Write);
                return;
            }
        }
    }

    fn wait_until_whole(&self) {
        let is_cut = || self.ends.iter().any(|end| end.is_cut.load(Ordering::SeqCst));
        while is_cut() && !self.dropped.load(Ordering::SeqCst) {
            thread::sleep(Duration::from_millis(2));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_sent_during_a_cut_arrive_after_it_even_if_the_sender_is_gone() {
        let target = TcpListener::bind("127.0.0.1:0").unwrap();
        let reach = Arc::<Reach>::default();
        let proxy = Proxy::start(target.local_addr().unwrap(), [Arc::default(), reach.clone()]).unwrap();
        let mut sender = TcpStream::connect(proxy.address).unwrap();
        let (mut receiver, _) = target.accept().unwrap();

        reach.is_cut.store(true, Ordering::SeqCst);
        sender.write_all(b"late").unwrap();
        drop(sender);
        receiver.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        assert!(receiver.read(&mut [0; 4]).is_err());

        reach.is_cut.store(false, Ordering::SeqCst);
        receiver.set_read_timeout(None).unwrap();
        assert_eq!(io::read_to_string(receiver).unwrap(), "late");
    }
}
