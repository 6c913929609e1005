//! One thread of a node: its parts, its standing tasks, and its mail.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tenure_control::{AddressTooLong, Control, Identity};
use tenure_host::{Instant, Mailbox, Stint, next_turn, now, spawn, timeout};
use tenure_pool::{Leases, Pool};
use tenure_resp::{Protocol, Reply};
use tenure_store::Store;

use crate::client::{self, Clients};
use crate::commands::Maps;
use crate::forward::{self, Channels, Message};
use crate::heat::Heat;
use crate::holder::StoreHolder;
use crate::latency::Latencies;
use crate::metrics::Counters;
use crate::namesakes;
use crate::node::Shared;
use crate::operation::Operation;
use crate::routing::{self, Lanes, Placement};
use crate::scratch::Scratch;
use crate::slow_log::Sampler;

const MANY_KEYS: usize = 1000;
const LETTERS_PER_TURN: usize = 1024;
const ERRAND_PATIENCE: Duration = Duration::from_secs(2);

type Errand = Box<dyn FnOnce(&Rc<Worker>) + Send>;

pub enum Letter {
    Forwarded { from: u16, message: Message },
    Errand(Errand),
}

impl Letter {
    /// Then even taking it on is slow.
    #[inline]
    fn names_many_keys(&self) -> bool {
        matches!(self, Letter::Forwarded { message: Message::Order(order), .. } if order.work.key_count() > MANY_KEYS)
    }
}

pub struct Worker {
    pub node: Arc<Shared>,
    pub thread: u16,
    pub started: Instant,
    pub leaving: Cell<bool>,
    pub exiled_until: Cell<Instant>,
    pub pool: Pool,
    pub store: Store<Box<Operation>>,
    pub control: Control,
    pub clients: Clients,
    pub placement: Placement,
    pub lanes: Lanes,
    pub channels: Channels,
    pub maps: Maps,
    pub heat: Rc<Heat>,
    pub counters: Counters,
    pub latencies: Latencies,
    pub slow_requests: Sampler,
    pub max_value_bytes: usize,
    replies: RefCell<Scratch>,
}

impl Worker {
    pub fn start(
        node: Arc<Shared>,
        thread: u16,
        pool: Pool,
        letters: Mailbox<Letter>,
    ) -> Result<Rc<Worker>, AddressTooLong> {
        let config = &node.config;
        let threads = config.threads as u16;
        let leases = Leases::new(pool.clone());
        let cache_bytes = config.cache_bytes / config.threads;
        let options = tenure_store::Options { cache_bytes, ..config.store.clone() };
        let store = Store::new(pool.clone(), leases.clone(), options);
        let heat = Rc::new(Heat::default());
        let holder = StoreHolder { store: store.clone(), heat: heat.clone() };
        let identity = Identity { node: node.id(), address: config.advertise.clone(), thread, threads };
        let control = Control::start(pool.clone(), leases, holder, identity, node.planner.clone())?;
        let partitions = pool.layout().partitions as usize;
        let worker = Rc::new(Worker {
            thread,
            started: now(),
            leaving: Cell::new(false),
            exiled_until: Cell::default(),
            clients: Clients::new(config.client_buffer_bytes),
            placement: Placement::new(control.view(), partitions),
            lanes: Lanes::new(partitions),
            channels: Channels::new(threads),
            maps: Maps::default(),
            counters: Counters::default(),
            latencies: Latencies::default(),
            slow_requests: Sampler::new(config.slowlog_threshold),
            max_value_bytes: store.limits().value_bytes,
            replies: RefCell::default(),
            pool,
            store,
            control,
            heat,
            node,
        });
        client::start(&worker);
        spawn(routing::follow_changes(worker.clone()));
        spawn(routing::tend_stalled_lanes(worker.clone()));
        forward::start_sibling_channels(&worker);
        spawn(worker.clone().read_letters(letters));
        if thread == 0 && worker.node.config.advertise_is_indirect {
            spawn(namesakes::leave_when_replaced(worker.clone()));
        }
        Ok(worker)
    }

    /// See [`crate::exile`].
    pub fn is_exiled(&self) -> bool {
        now() < self.exiled_until.get() && self.control.has_fallen_silent()
    }

    #[inline]
    pub fn encode(&self, protocol: Protocol, write: impl FnOnce(&mut Reply<'_>)) -> Bytes {
        self.replies.borrow_mut().fill(|buffer| write(&mut Reply::new(buffer, protocol)))
    }

    pub fn encode_error(&self, message: impl std::fmt::Display) -> Bytes {
        self.encode(Protocol::Resp2, |reply| reply.error(message))
    }

    /// Asks every thread of the node, this one included. `None` if one of them does not answer.
    pub async fn gather<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Worker) -> T + Clone + Send + 'static,
    ) -> Option<Vec<T>> {
        let mailbox = Mailbox::default();
        for postbox in &self.node.postboxes {
            let (sender, question) = (mailbox.postbox(), question.clone());
            postbox.send([Letter::Errand(Box::new(move |worker| sender.send([question(worker)])))]);
        }
        let mut answers = Vec::new();
        let collect = async {
            while answers.len() < self.node.postboxes.len() {
                mailbox.receive(&mut answers).await;
            }
        };
        timeout(ERRAND_PATIENCE, collect).await.map(|()| answers)
    }

    async fn read_letters(self: Rc<Worker>, mailbox: Mailbox<Letter>) {
        let (mut letters, mut since_yield, stint) = (Vec::new(), 0, Stint::default());
        loop {
            mailbox.receive(&mut letters).await;
            for letter in letters.drain(..) {
                if stint.seems_over() || letter.names_many_keys() && stint.is_over() {
                    stint.next().await;
                }
                match letter {
                    Letter::Forwarded { from, message } => {
                        self.channels.sibling(from).receive(&self, message)
                    }
                    Letter::Errand(errand) => errand(&self),
                }
                since_yield += 1;
                if since_yield == LETTERS_PER_TURN {
                    since_yield = 0;
                    next_turn().await;
                }
            }
        }
    }
}
