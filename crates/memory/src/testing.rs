//! A real memory node inside a test's process.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::pin::pin;
use std::thread::{self, JoinHandle};

use futures_util::future::{Either, select};
use socket2::{Domain, Socket, Type};
use tempfile::TempDir;
use tenure_host::{Mailbox, Postbox};

use crate::{Config, Error, process};

/// Runs on a thread of its own, with a free loopback port and a temporary directory, until it is dropped.
pub struct TestNode {
    /// Read at each start.
    pub config: Config,
    running: Option<(Postbox<()>, JoinHandle<()>)>,
    /// Bound but not listening: it keeps the port for this node while the node is stopped.
    _port: Socket,
    _dir: TempDir,
}

impl TestNode {
    pub fn start(size: u64) -> TestNode {
        TestNode::start_with(size, |_| {})
    }

    pub fn start_with(size: u64, adjust: impl FnOnce(&mut Config)) -> TestNode {
        let (port, address) = reserve_port().expect("a free loopback port");
        let dir = tempfile::tempdir().expect("a temporary directory");
        let mut config = Config::new(address.to_string(), dir.path().to_owned(), size);
        adjust(&mut config);
        let mut node = TestNode { config, running: None, _port: port, _dir: dir };
        node.restart();
        node
    }

    pub fn address(&self) -> &str {
        &self.config.listen
    }

    pub fn dir(&self) -> &Path {
        &self.config.dir
    }

    /// As a kill would: connections close, and nothing is flushed.
    pub fn stop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            stop.send([()]);
            assert!(thread.join().is_ok() || thread::panicking(), "the memory node failed");
        }
    }

    /// Stops the node if it runs, and starts it. Returns once it has answered a client.
    pub fn restart(&mut self) {
        self.try_restart().expect("the memory node starts");
    }

    pub fn try_restart(&mut self) -> Result<(), Error> {
        self.stop();
        let (config, mailbox) = (self.config.clone(), Mailbox::default());
        let (report, reported) = std::sync::mpsc::channel();
        let stop = mailbox.postbox();
        let life = move || async move {
            let (address, secrets) = (config.listen.clone(), config.secrets.clone());
            let mut node = pin!(process::start(config));
            let answered = pin!(async {
                while tenure_verbs::Link::connect(&address, &secrets, Default::default()).await.is_err() {}
            });
            if let Either::Left((Err(error), _)) = select(node.as_mut(), answered).await {
                return drop(report.send(Err(error)));
            }
            drop(report.send(Ok(())));
            if let Either::Left((Err(error), _)) = select(node, pin!(mailbox.receive(&mut Vec::new()))).await
            {
                panic!("{error}");
            }
        };
        let thread = thread::spawn(|| tenure_host::os::block_on(life()).expect("an event loop"));
        self.running = Some((stop, thread));
        reported.recv().expect("the memory node's thread reports")
    }
}

impl Drop for TestNode {
    fn drop(&mut self) {
        self.stop();
    }
}

/// A free loopback port, kept from other tests while the socket lives.
pub fn reserve_port() -> std::io::Result<(Socket, SocketAddr)> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into())?;
    socket.set_reuse_address(true)?;
    let address = socket.local_addr()?.as_socket().ok_or(std::io::ErrorKind::Unsupported)?;
    Ok((socket, address))
}
