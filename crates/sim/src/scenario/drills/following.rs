//! A drill of S97 and S156. Cluster clients subscribe to a sharded channel wherever their maps say, and never unsubscribe.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use futures_util::future::{join, join_all, select};
use tenure_host::{Stream, sleep, spawn};
use tenure_resp::{ReplyParser, Value, key_slot, write_request};

use super::listening::{address_of, say_at};
use crate::scenario::cluster::Cluster;
use crate::workload::{Client, Habits};
use crate::world::{Clock, Process};

const CHANNEL: &str = "hot";
const FOLLOWERS: usize = 6;
const MESSAGES: u64 = 2000;

#[derive(Default)]
struct Follower {
    /// The nodes at which it has a subscription.
    nodes: RefCell<BTreeSet<String>>,
    heard: RefCell<Vec<u64>>,
}

/// Meanwhile nodes join, and the channel's slot gains and loses relays. None may hear a message twice.
pub async fn follow_a_channel(cluster: &Rc<Cluster>) -> Result<(), String> {
    let followers = [(); FOLLOWERS].map(|()| Rc::new(Follower::default()));
    for follower in &followers {
        let process = Process::new("client".into(), cluster.new_machine(), Clock::default());
        process.spawn_thread(&cluster.world, follower.clone().follow(cluster.clone()));
    }
    // Relays are provoked by chance, and never in a calm.
    cluster.world.set_calm(false);
    let (way_in, is_over) = (address_of(&cluster.compute_nodes()[0]), Cell::new(false));
    let publish = async {
        let mut client = Client::new(cluster.workload.clone(), Habits::default());
        for number in 0..MESSAGES {
            if number % (MESSAGES / 4) == MESSAGES / 8 {
                cluster.start_compute_node(None);
            }
            say_at(&way_in, &mut client, &format!("SPUBLISH {CHANNEL} {number}")).await;
            sleep(Duration::from_millis(5)).await;
        }
        is_over.set(true);
    };
    let heat = async |_| {
        let mut client = Client::new(cluster.workload.clone(), Habits::default());
        while !is_over.get() {
            for node in cluster.compute_nodes() {
                let address = format!("{}{}", node.process.machine.ip(), Client::PORT);
                say_at(&address, &mut client, &format!("GET {CHANNEL}")).await;
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    join(publish, join_all((0..4).map(heat))).await;
    for follower in followers {
        let (heard, mut once) = (follower.heard.take(), BTreeSet::new());
        if let Some(number) = heard.iter().find(|&&number| !once.insert(number)) {
            return Err(format!("a follower heard message {number} twice"));
        } else if (heard.len() as u64) < MESSAGES / 2 {
            return Err(format!("a follower heard only {} messages", heard.len()));
        }
    }
    Ok(())
}

/// One node after another gets its routes late, by more than any allowance for settling.
pub async fn follow_through_lags(cluster: &Rc<Cluster>) -> Result<(), String> {
    let world = &cluster.world;
    let lag = async {
        loop {
            let (node, span) =
                (world.dice.pick(&cluster.compute_nodes()).process.machine, world.dice.millis(120..=300));
            cluster.members().iter().for_each(|member| world.network.cut(world, member.machine, node, span));
            sleep(2 * span).await;
        }
    };
    select(pin!(follow_a_channel(cluster)), pin!(lag)).await.factor_first().0
}

impl Follower {
    async fn follow(self: Rc<Self>, cluster: Rc<Cluster>) {
        let mut client = Client::new(cluster.workload.clone(), Habits::default());
        loop {
            let nodes = cluster.compute_nodes();
            let asked = cluster.world.dice.pick(&Vec::from_iter(nodes.iter())).process.machine.ip();
            let map = say_at(&format!("{asked}{}", Client::PORT), &mut client, "CLUSTER SLOTS").await;
            if let Some(node) = map.as_ref().and_then(channels_node)
                && self.nodes.borrow_mut().insert(node.clone())
            {
                let follower = self.clone();
                spawn(async move {
                    follower.listen_at(&node).await;
                    follower.nodes.borrow_mut().remove(&node);
                });
            }
            sleep(cluster.world.dice.millis(5..=30)).await;
        }
    }

    /// Until it is redirected or disconnected.
    async fn listen_at(&self, node: &str) -> Option<()> {
        let (stream, mut parser) = (Stream::connect(node).ok()?, ReplyParser::default());
        let (mut request, mut input) = (BytesMut::new(), BytesMut::new());
        write_request(&mut request, &["SSUBSCRIBE", CHANNEL]);
        stream.write_all(&request).await.ok()?;
        loop {
            while let Some(push) = parser.parse(&mut input).ok()? {
                let number = push.as_array()?.last()?.as_text().and_then(|text| text.parse::<u64>().ok());
                self.heard.borrow_mut().extend(number);
            }
            input.reserve(4096);
            stream.read(&mut input).await.ok()?;
        }
    }
}

fn channels_node(map: &Value) -> Option<String> {
    map.as_array()?.iter().find_map(|range| {
        let [first, last, node] = range.as_array()? else { return None };
        let has_channel =
            (first.as_integer()?..=last.as_integer()?).contains(&key_slot(CHANNEL.as_bytes()).into());
        has_channel.then(|| Some(format!("{}{}", node.as_array()?[0].as_text()?, Client::PORT)))?
    })
}
