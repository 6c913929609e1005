//! S40: a reader follows a feed while owners change, and then falls behind.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{now, sleep, sleep_until};
use tenure_store::{Access, FeedPage, Keys, Operation, Outcome};

use super::server::{POLL, Server};
use crate::scenario::cluster::Cluster;
use crate::scenario::promises::SERVICE_DEADLINE;

const ROUNDS: usize = 20;
const KEY_BYTES: usize = 38;
/// A little more than a feed's.
const RETENTION: Duration = Duration::from_secs(61);

type Names = Rc<RefCell<BTreeSet<Vec<u8>>>>;

struct Change {
    key: Vec<u8>,
    deletes: bool,
    acknowledged: Names,
}

impl Operation for Change {
    fn key_count(&self) -> usize {
        1
    }

    fn key(&self, _: usize) -> &[u8] {
        &self.key
    }

    fn access(&self) -> Access {
        Access::Overwrite
    }

    fn session(&self) -> u64 {
        0
    }

    fn execute(&mut self, keys: &mut Keys<'_>) {
        if self.deletes { keys.delete(0) } else { keys.put(0, 0, None, Bytes::new()) }
    }

    fn finish(self, outcome: Outcome) {
        self.acknowledged.borrow_mut().extend((outcome == Outcome::Done).then_some(self.key));
    }
}

struct Script<'a> {
    cluster: &'a Rc<Cluster>,
    owner: Server<Change>,
    written: usize,
    acknowledged: Names,
    /// The feed's id, and how far it has been read.
    place: (u64, u64),
    heard: Vec<u8>,
}

impl Script<'_> {
    async fn write(&mut self) {
        let dice = &self.cluster.world.dice;
        self.written += 1;
        let key = format!("{:KEY_BYTES$}", self.written).into_bytes();
        let change = Change { key, deletes: !dice.one_in(4), acknowledged: self.acknowledged.clone() };
        drop(self.owner.order(async |store| store.submit(0, change)));
        sleep(dice.millis(0..=2)).await;
    }

    /// Enough for several sheets.
    async fn write_many(&mut self) {
        let enough = self.acknowledged.borrow().len() + 40;
        while self.acknowledged.borrow().len() < enough {
            self.write().await;
            sleep(20 * POLL).await;
        }
    }

    /// False if it is told of a gap.
    async fn catch_up(&mut self) -> Result<bool, String> {
        let (due, deadline) =
            (self.acknowledged.borrow().clone(), self.cluster.world.now() + SERVICE_DEADLINE);
        loop {
            let (id, from) = self.place;
            match self.owner.order(async move |store| store.read_feed(0, id, from).await).await? {
                Ok(Some(FeedPage { id, position, is_last, bytes })) => {
                    self.place = (id, position);
                    self.heard.extend(bytes);
                    if is_last {
                        break;
                    }
                }
                Ok(None) => return Ok(false),
                Err(_) if self.cluster.world.now() < deadline => sleep(POLL).await,
                Err(error) => return Err(format!("the feed could not be read: {error:?}")),
            }
        }
        let heard = BTreeSet::from_iter(self.heard.chunks(2 + KEY_BYTES).map(|name| name[2..].to_vec()));
        let missed = due.difference(&heard).count();
        if missed == 0 { Ok(true) } else { Err(format!("the feed silently lacks {missed} keys")) }
    }

    /// By the owner's clock, which may be slow by more than [`RETENTION`] has to spare.
    async fn let_time_pass(&mut self) -> Result<(), String> {
        let end = self.owner.order(async |_| now() + RETENTION).await?;
        self.owner.process.freeze(&self.cluster.world, RETENTION);
        sleep(RETENTION).await;
        self.owner.order(async move |_| sleep_until(end).await).await
    }
}

pub async fn follow_a_feed(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (dice, owner) = (&cluster.world.dice, Server::heir(cluster).await?);
    let (acknowledged, heard) = Default::default();
    let mut script = Script { cluster, owner, written: 0, acknowledged, place: (0, 0), heard };
    for round in 0..ROUNDS {
        if (round == 0 || dice.one_in(2)) && !script.catch_up().await? {
            return Err("a reader that kept up was told of a gap".into());
        }
        for _ in 0..dice.between(0..=30) {
            script.write().await;
        }
        if dice.one_in(3) {
            script.owner = script.owner.succeed().await?;
        }
    }
    // Another reader keeps the feed going, or else it ends.
    let has_another_reader = dice.one_in(2);
    for _ in 0..2 {
        script.write_many().await;
        script.let_time_pass().await?;
        if has_another_reader {
            _ = script.owner.order(async |store| store.read_feed(0, 0, 0).await).await?;
        }
    }
    script.write_many().await;
    if script.catch_up().await? { Err("a feed kept what nobody read".into()) } else { Ok(()) }
}
