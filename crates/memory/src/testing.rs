//! A real memory node inside a test's process.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::thread::{self, JoinHandle};

use futures_util::future::{Either, select};
use socket2::{Domain, Socket, Type};
use tempfile::TempDir;
use tenure_host::{Mailbox, Postbox};

use crate::{Config, Error, Ports, process};

/// Runs on a thread of its own, with a free loopback port and a temporary directory, until it is dropped.
pub struct TestNode {
    /// Read at each start.
    pub config: Config,
    running: Option<Runner>,
    /// Bound but not listening: it keeps the port for this node while the node is stopped.
    _port: Socket,
    _dir: TempDir,
    _port_threads: Arc<[Runner]>,
}

/// A thread with a runtime, until it is dropped, which closes its connections.
struct Runner {
    stop: Postbox<()>,
    thread: Option<JoinHandle<()>>,
}

impl Runner {
    /// `life` reports once whether it has started.
    fn start<Life: Future<Output = ()> + 'static>(
        life: impl FnOnce(Sender<Result<(), Error>>) -> Life + Send + 'static,
    ) -> Result<Runner, Error> {
        let (mailbox, (report, reported)) = (Mailbox::default(), channel());
        let stop = mailbox.postbox();
        let thread = thread::spawn(move || {
            let life = life(report);
            let run = async move { _ = select(pin!(life), pin!(mailbox.receive(&mut Vec::new()))).await };
            tenure_host::os::block_on(run).expect("an event loop")
        });
        let runner = Runner { stop, thread: Some(thread) };
        reported.recv().expect("the thread reports").map(|()| runner)
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        self.stop.send([()]);
        let outcome = self.thread.take().map(JoinHandle::join);
        assert!(matches!(outcome, Some(Ok(()))) || thread::panicking(), "the memory node failed");
    }
}

impl TestNode {
    pub fn start(size: u64) -> TestNode {
        TestNode::start_with(size, |_| {})
    }

    pub fn start_with(size: u64, adjust: impl FnOnce(&mut Config)) -> TestNode {
        let mut node = TestNode::stopped(size);
        adjust(&mut node.config);
        node.restart();
        node
    }

    /// The members of one process. Its two port threads run until all of them are dropped.
    pub fn start_siblings<const COUNT: usize>(size: u64, adjust: impl Fn(&mut Config)) -> [TestNode; COUNT] {
        let (mut nodes, (ports, lobbies)) = ([size; COUNT].map(TestNode::stopped), Ports::new(COUNT));
        nodes.iter_mut().for_each(|node| adjust(&mut node.config));
        let port_thread = |_| {
            let (ports, members) = (ports.clone(), nodes.each_ref().map(|node| node.config.clone()));
            Runner::start(async move |report| {
                let serving = process::start_ports(ports, &members).expect("the ports are reserved");
                drop(report.send(Ok(())));
                serving.await
            })
        };
        let threads: Arc<[Runner]> = (0..2).map(port_thread).collect::<Result<_, _>>().expect("they start");
        for (node, lobby) in nodes.iter_mut().zip(lobbies) {
            (node.config.lobby, node._port_threads) = (Some(lobby), threads.clone());
            node.restart();
        }
        nodes
    }

    fn stopped(size: u64) -> TestNode {
        let (port, address) = reserve_port().expect("a free loopback port");
        let dir = tempfile::tempdir().expect("a temporary directory");
        let config = Config::new(address.to_string(), dir.path().to_owned(), size);
        TestNode { config, running: None, _port: port, _dir: dir, _port_threads: Arc::default() }
    }

    pub fn address(&self) -> &str {
        &self.config.listen
    }

    pub fn dir(&self) -> &Path {
        &self.config.dir
    }

    /// As a kill would: connections close, and nothing is flushed.
    pub fn stop(&mut self) {
        self.running = None;
    }

    /// Stops the node if it runs, and starts it. Returns once it has answered a client.
    pub fn restart(&mut self) {
        self.try_restart().expect("the memory node starts");
    }

    pub fn try_restart(&mut self) -> Result<(), Error> {
        self.stop();
        let config = self.config.clone();
        let life = async move |report: Sender<_>| {
            let (address, secrets) = (config.listen.clone(), config.secrets.clone());
            let mut node = pin!(process::start(config));
            let answered = pin!(async {
                while tenure_verbs::Link::connect(&address, &secrets, Default::default()).await.is_err() {}
            });
            if let Either::Left((Err(error), _)) = select(node.as_mut(), answered).await {
                return drop(report.send(Err(error)));
            }
            drop(report.send(Ok(())));
            let Err(error) = node.await;
            panic!("{error}");
        };
        self.running = Some(Runner::start(life)?);
        Ok(())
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
