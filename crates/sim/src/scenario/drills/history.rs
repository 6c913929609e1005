//! H1 to H5: a reader builds a replica from a base and the changes since, and it must agree with what clients were told.
//!
//! Each write has a rising number, and stores it under both keys of a pair. Every fourth deletes the second key instead.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures_util::future::join;
use tenure_host::sleep;
use tenure_partition::Site;
use tenure_pool::Leases;
use tenure_store::{
    Access, Changed, Changes, Keys, Operation, Outcome, Reading, SavedBatch, ScanError, Store,
};

use super::server::{POLL, Server};
use super::{SEGMENT_BYTES, SEGMENTS};
use crate::scenario::cluster::Cluster;
use crate::scenario::promises::SERVICE_DEADLINE;
use crate::world::{Death, World};

pub const MEMBER_SEGMENTS: u32 = 6 * SEGMENTS;
const PAIRS: usize = 10;
const ROUNDS: usize = 10;
/// In segments.
const HOLDS_LIMIT: u64 = 64;
/// Well within what a hold may keep.
const HELD_BYTES: usize = 24 * SEGMENT_BYTES as usize;
/// Of the cluster's time.
const ERROR_MS: u64 = 50;
/// A little more than a new owner's.
const GRACE: Duration = Duration::from_secs(6);
const SHORT: usize = 200;
/// It takes several fragments, and more than one segment.
const LONG: usize = 3000;

/// A write, as its client knows it. The times are the world's.
struct Sent {
    pair: usize,
    sent_ms: u64,
    answer: RefCell<Option<(Outcome, u64)>>,
}

impl Sent {
    fn saved_ms(&self) -> Option<u64> {
        self.answer
            .borrow()
            .as_ref()
            .filter(|(outcome, _)| *outcome == Outcome::Done)
            .map(|&(_, at_ms)| at_ms)
    }

    fn is_refused(&self) -> bool {
        self.answer
            .borrow()
            .as_ref()
            .is_some_and(|(outcome, _)| !matches!(outcome, Outcome::Done | Outcome::Unknown))
    }
}

struct Write {
    keys: [[u8; 2]; 2],
    /// If it is empty, the operation only takes a version, for another session.
    value: Bytes,
    sent: Rc<Sent>,
    world: Rc<World>,
}

fn number_in(mut value: &[u8]) -> usize {
    value.get_u32_le() as usize
}

fn deletes(number: usize) -> bool {
    number.is_multiple_of(4)
}

impl Operation for Write {
    fn key_count(&self) -> usize {
        2
    }

    fn key(&self, number: usize) -> &[u8] {
        &self.keys[number]
    }

    fn access(&self) -> Access {
        Access::Overwrite
    }

    fn session(&self) -> u64 {
        self.value.is_empty().into()
    }

    fn execute(&mut self, keys: &mut Keys<'_>) {
        if self.value.is_empty() {
            keys.load_version(0);
            return;
        }
        keys.put(0, 0, None, self.value.clone());
        if deletes(number_in(&self.value)) {
            keys.delete(1)
        } else {
            keys.put(1, 0, None, self.value.clone())
        }
    }

    fn finish(self, outcome: Outcome) {
        self.sent.answer.replace(Some((outcome, self.world.wall_ms())));
    }
}

#[derive(Default)]
struct Replica {
    values: BTreeMap<Bytes, Bytes>,
    cursor: Bytes,
}

impl Replica {
    fn value(&self, pair: usize, side: u8) -> Option<&Bytes> {
        self.values.get(&[pair as u8, side][..])
    }

    fn number(&self, pair: usize) -> Option<usize> {
        self.value(pair, 0).map(|value| number_in(value))
    }
}

struct Script<'a> {
    cluster: &'a Rc<Cluster>,
    owner: RefCell<Rc<Server<Write>>>,
    /// By number.
    writes: RefCell<Vec<Rc<Sent>>>,
    replica: RefCell<Replica>,
    /// Each write that the reader has had, with its batch's second.
    heard: RefCell<Vec<(usize, Option<u32>)>>,
    /// What has been written since the reader last caught up. `None` if that was with another owner.
    behind_by: Cell<Option<usize>>,
}

impl<'a> Script<'a> {
    async fn begin(cluster: &'a Rc<Cluster>) -> Result<Script<'a>, String> {
        let owner = Rc::new(Server::heir(cluster).await?).into();
        let (writes, replica, heard, behind_by) = Default::default();
        let script = Script { cluster, owner, writes, replica, heard, behind_by };
        script.stream(cluster.world.dice.below(10), SHORT).await;
        script.start_afresh().await?;
        Ok(script)
    }

    fn owner(&self) -> Rc<Server<Write>> {
        self.owner.borrow().clone()
    }

    fn crown(&self, owner: Server<Write>) {
        self.owner.replace(Rc::new(owner)).kill();
        self.behind_by.set(None);
    }

    fn send(&self, longest: usize) -> Rc<Sent> {
        let (world, writes) = (self.cluster.world.clone(), &mut *self.writes.borrow_mut());
        let (pair, length) = (world.dice.below(PAIRS), world.dice.between(1..=longest as u64) as usize);
        let value = Bytes::from((writes.len() as u32).to_le_bytes().repeat(length.div_ceil(4)));
        let sent = Rc::new(Sent { pair, sent_ms: world.wall_ms(), answer: RefCell::default() });
        writes.push(sent.clone());
        self.behind_by.update(|behind| behind.map(|bytes| bytes + 2 * (length + SHORT)));
        let write = Write { keys: [0, 1].map(|side| [pair as u8, side]), value, sent: sent.clone(), world };
        drop(self.owner().order(async |store| store.submit(0, write)));
        sent
    }

    /// It does not wait for answers, so batches overlap.
    async fn stream(&self, count: usize, longest: usize) {
        let dice = &self.cluster.world.dice;
        for _ in 0..count {
            self.send(dice.pick(&[SHORT, SHORT, longest]));
            sleep(POLL * dice.pick(&[1, 1, 2, 20])).await;
        }
    }

    async fn write(&self, longest: usize) -> Result<(), String> {
        let sent = self.send(longest);
        while sent.answer.borrow().is_none() {
            sleep(POLL).await;
        }
        sent.saved_ms().map(drop).ok_or_else(|| format!("a write ended as {:?}", sent.answer.borrow()))
    }

    /// H31: a rewind takes a key's version, and then must find in the log every write that this counts.
    async fn take_a_version_behind_a_write(&self) -> Result<(), String> {
        let (world, written) = (self.cluster.world.clone(), self.send(SHORT));
        for node in self.cluster.memory_nodes() {
            node.drive.stalled_until.set(world.now() + Duration::from_millis(100));
        }
        let (pair, sent_ms) = (written.pair, written.sent_ms);
        let sent = Rc::new(Sent { pair, sent_ms, answer: RefCell::default() });
        let asking = Write {
            keys: [[pair as u8, 0], [pair as u8, 1]],
            value: Bytes::new(),
            sent: sent.clone(),
            world,
        };
        drop(self.owner().order(async |store| store.submit(0, asking)));
        while sent.answer.borrow().is_none() {
            sleep(POLL).await;
        }
        self.follow().await?;
        let is_read = self.replica.borrow().number(pair) == Some(self.writes.borrow().len() - 1);
        if is_read { Ok(()) } else { Err("a version counted a write that the log lacked".into()) }
    }

    /// Asks until the owner of the moment answers.
    async fn insist<T: 'static>(
        &self,
        ask: impl AsyncFn(Store<Write>) -> Result<T, ScanError> + Clone + 'static,
    ) -> Result<T, String> {
        let deadline = self.cluster.world.now() + SERVICE_DEADLINE;
        loop {
            match self.owner().order(ask.clone()).await {
                Ok(Ok(answer)) => return Ok(answer),
                _ if self.cluster.world.now() < deadline => sleep(10 * POLL).await,
                failure => return Err(format!("the reader got no answer: {:?}", failure.map(Result::err))),
            }
        }
    }

    async fn take_base(&self) -> Result<Replica, String> {
        let (mut base, mut from) = (Replica::default(), Some(0));
        while let Some(hash) = from {
            let Some(page) = self.insist(async move |store| store.read_pinned(0, 1, hash, 4).await).await?
            else {
                (base, from) = (Replica::default(), Some(0));
                continue;
            };
            base.values.extend(page.keys.into_iter().map(|(key, value)| (key, value.bytes)));
            (base.cursor, from) = (page.cursor.into(), page.next_hash);
        }
        Ok(base)
    }

    /// Writes go on meanwhile.
    async fn start_afresh(&self) -> Result<(), String> {
        self.replica.replace(join(self.take_base(), self.stream(5, SHORT)).await.0?);
        self.behind_by.set(None);
        Ok(())
    }

    /// `None` for a gap, and otherwise whether it was the last. The reader's hold stays at `kept`, if there is one.
    async fn read_page(&self, bytes: usize, kept: Option<Bytes>) -> Result<Option<bool>, String> {
        let (world, owner, cursor) =
            (&self.cluster.world, self.owner(), self.replica.borrow().cursor.clone());
        let reading =
            Rc::new(Reading { reader: 1, cursor: Some(cursor), kept, bytes, most_bytes: usize::MAX });
        let asked_ms = world.wall_ms();
        let (page, unix_ms) =
            match self.insist(async move |store| store.read_changes(0, &reading).await).await? {
                (Changes::Page(page), unix_ms) => (page, unix_ms),
                (Changes::Gap, _) => return Ok(None),
                (other, _) => return Err(format!("the reader got {other:?}")),
            };
        page.batches.into_iter().try_for_each(|batch| self.apply(batch))?;
        self.replica.borrow_mut().cursor = page.cursor.into();
        if page.is_last {
            if !(asked_ms - ERROR_MS..=world.wall_ms() + ERROR_MS).contains(&unix_ms) {
                return Err(format!("a page that was asked for at {asked_ms} has the time {unix_ms}"));
            }
            self.behind_by.set(Rc::ptr_eq(&owner, &self.owner()).then_some(0));
            self.has_all_before(asked_ms.max(unix_ms - ERROR_MS))?;
        }
        Ok(Some(page.is_last))
    }

    /// False if it is told of a gap.
    async fn catch_up(&self, kept: Option<&Bytes>) -> Result<bool, String> {
        loop {
            match self.read_page(self.cluster.world.dice.pick(&[1, 6000, 1 << 20]), kept.cloned()).await? {
                Some(false) => {}
                end => return Ok(end.is_some()),
            }
        }
    }

    /// After a gap it takes a new base.
    async fn follow(&self) -> Result<(), String> {
        let (owner, is_held) = (self.owner(), self.behind_by.get().is_some_and(|bytes| bytes < HELD_BYTES));
        if self.catch_up(None).await? {
            return Ok(());
        } else if is_held && Rc::ptr_eq(&owner, &self.owner()) {
            return Err("a reader that kept up with its owner was told of a gap".into());
        }
        self.start_afresh().await
    }

    fn apply(&self, SavedBatch { unix_second, changes }: SavedBatch) -> Result<(), String> {
        let replica = &mut *self.replica.borrow_mut();
        for change in changes {
            let Changed::Key(key) = change.of else { return Err("a page came from nowhere".into()) };
            let Some(value) = change.value else {
                replica.values.remove(&key);
                continue;
            };
            let (number, had) = (number_in(&value.bytes), replica.values.get(&key).map(|it| number_in(it)));
            if Some(number) < had {
                return Err(format!("write {number} came after write {had:?} of its key"));
            }
            // H21. The second key of a pair is absent at times, so only the first shows what the reader had.
            let writes = self.writes.borrow();
            let Sent { pair, sent_ms, .. } = *writes[number];
            let is_skipped =
                |&it: &usize| writes[it].pair == pair && writes[it].saved_ms().is_some_and(|ms| ms < sent_ms);
            if let Some(skipped) =
                (had.map_or(0, |had| had + 1)..number).find(is_skipped).filter(|_| key[1] == 0)
            {
                return Err(format!(
                    "the reader silently lacks write {skipped}, which was answered before {number} was sent"
                ));
            }
            self.heard.borrow_mut().push((number, unix_second));
            replica.values.insert(key, value.bytes);
        }
        for pair in 0..PAIRS {
            if replica.value(pair, 1) != replica.value(pair, 0).filter(|value| !deletes(number_in(value))) {
                return Err(format!("the reader has a part of write {:?}", replica.number(pair)));
            }
        }
        Ok(())
    }

    fn has_all_before(&self, unix_ms: u64) -> Result<(), String> {
        let (replica, writes) = (self.replica.borrow(), self.writes.borrow());
        let is_missing = |(number, sent): &(usize, &Rc<Sent>)| {
            sent.saved_ms().is_some_and(|saved_ms| saved_ms < unix_ms)
                && replica.number(sent.pair) < Some(*number)
        };
        match writes.iter().enumerate().find(is_missing) {
            Some((number, _)) => Err(format!("the reader silently lacks write {number}")),
            None => Ok(()),
        }
    }

    /// Once nothing is in flight, the replica is what the store holds. No write in it was refused, or has a wrong time.
    async fn compare(&self) -> Result<(), String> {
        loop {
            while self.owner().order(async |store| store.unfinished_jobs()).await? > 0 {
                sleep(POLL).await;
            }
            let written = self.writes.borrow().len();
            self.follow().await?;
            if written == self.writes.borrow().len() {
                break;
            }
        }
        let (truth, replica) = (self.take_base().await?, self.replica.borrow());
        if let Some(pair) = (0..PAIRS).find(|&pair| truth.value(pair, 0) != replica.value(pair, 0)) {
            return Err(format!(
                "the reader has write {:?}, and the store {:?}",
                replica.number(pair),
                truth.number(pair)
            ));
        }
        for &(number, unix_second) in self.heard.borrow().iter() {
            let sent = &self.writes.borrow()[number];
            let seconds = (sent.sent_ms - ERROR_MS) / 1000
                ..=sent.saved_ms().map_or(u64::MAX, |at| (at + ERROR_MS) / 1000);
            if sent.is_refused() {
                return Err(format!("the reader has write {number}, which was refused"));
            } else if unix_second.is_some_and(|second| !seconds.contains(&second.into())) {
                return Err(format!(
                    "write {number} has the second {unix_second:?}, and not one of {seconds:?}"
                ));
            }
        }
        Ok(())
    }

    async fn kill_owner_and_node(&self, member: usize) -> Result<(), String> {
        self.owner().kill();
        self.cluster.memory_nodes()[member].kill(&self.cluster.world, Death::PowerLoss);
        self.crown(Server::heir(self.cluster).await?);
        Ok(())
    }

    /// The owner dies, and its heir cannot reach that member at first.
    async fn hide_node_from_heir(&self, member: usize) -> Result<(), String> {
        self.owner().kill();
        let (heir, world) = (Server::start(self.cluster), &self.cluster.world);
        heir.order(async |_| ()).await?;
        let machine = self.cluster.memory_nodes()[member].machine;
        world.network.cut(world, heir.process.machine, machine, Duration::from_secs(1));
        let taken = heir.order(async |store| store.take_over(0, u32::MAX).await).await?;
        self.crown(heir);
        taken.map(drop).map_err(|error| error.to_string())
    }

    async fn strike(&self) -> Result<(), String> {
        let (world, dice, nodes) =
            (&self.cluster.world, &self.cluster.world.dice, self.cluster.memory_nodes());
        let (member, machine) = (dice.below(nodes.len()), self.owner().process.machine);
        let span = dice.pick(&[5, 100, 1000].map(Duration::from_millis));
        match dice.below(4) {
            0 => world.network.cut(world, machine, nodes[member].machine, span),
            1 => world.network.cut(world, nodes[member].machine, machine, span),
            2 => nodes[member].drive.stalled_until.set(world.now() + span),
            _ => {}
        }
        self.stream(dice.below(20), LONG).await;
        sleep(dice.millis(0..=50)).await;
        match dice.below(6) {
            0 | 1 => self.crown(join(self.owner().succeed(), self.stream(10, SHORT)).await.0?),
            2 => self.kill_owner_and_node(member).await?,
            // The owner goes on, and does not know that it is deposed.
            3 => {
                let heir = join(Server::heir(self.cluster), self.stream(10, SHORT)).await.0?;
                self.crown(heir);
            }
            4 if nodes.len() > 1 => self.hide_node_from_heir(member).await?,
            _ => {}
        }
        self.stream(dice.below(20), LONG).await;
        Ok(())
    }
}

pub async fn follow_through_faults(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (script, dice) = (Script::begin(cluster).await?, &cluster.world.dice);
    // H12: nothing has been written since the reader came, and the next owner has not heard from it.
    for _ in 0..2 {
        script.compare().await?;
        sleep(Duration::from_secs(1)).await;
    }
    script.crown(script.owner().succeed().await?);
    script.write(SHORT).await?;
    if !script.catch_up(None).await?
        || script.heard.borrow().last().is_none_or(|(_, second)| second.is_none())
    {
        return Err("a new owner did not expect the reader".into());
    }

    // H13: it moves twice before the reader asks again.
    let before = script.heard.borrow().len();
    for _ in 0..2 {
        script.write(SHORT).await?;
    }
    for _ in 0..2 {
        script.crown(script.owner().succeed().await?);
        // An owner that dies before its first stamp is saved breaks the chain.
        sleep(Duration::from_secs(1)).await;
    }
    let is_whole = script.read_page(1 << 20, None).await?.is_some();
    if !is_whole || script.heard.borrow()[before..].iter().any(|(_, second)| second.is_none()) {
        return Err("a batch lost its time in two moves".into());
    }

    script.take_a_version_behind_a_write().await?;

    for _ in 0..ROUNDS {
        let is_reading = Cell::new(!dice.one_in(3));
        let read = async {
            while is_reading.get() {
                script.follow().await?;
                sleep(dice.millis(1..=30)).await;
            }
            Ok::<_, String>(())
        };
        let strike = async { (script.strike().await, is_reading.set(false)).0 };
        let (read, struck) = join(read, strike).await;
        struck.and(read)?;
        cluster.trusts_every_seat().await.map_err(|error| error.to_string())?;
        sleep(dice.millis(1..=1500)).await;
        script.stream(dice.below(5), SHORT).await;
        if !dice.one_in(3) {
            script.compare().await?;
        }
    }
    script.compare().await?;

    // Every batch of an owner that has a reader has its time.
    let before = script.heard.borrow().len();
    for _ in 0..4 {
        script.write(SHORT).await?;
        sleep(dice.millis(1..=900)).await;
    }
    script.compare().await?;
    let is_timed = script.heard.borrow()[before..].iter().all(|(_, unix_second)| unix_second.is_some());
    if !is_timed {
        return Err("a batch has no time, though its owner had a reader".into());
    }

    // One that has stopped expecting a reader writes no stamp, and its batch must not take the last one's second.
    script.crown(script.owner().succeed().await?);
    sleep(GRACE).await;
    script.write(SHORT).await?;
    script.compare().await?;

    // Nor must that of one which has never heard of the reader, since a tool has put the last stamp in a checkpoint.
    script.write(SHORT).await?;
    script.compare().await?;
    script.owner().kill();
    let (tool, own) = (Server::<Write>::start(cluster), cluster.clone());
    let checkpoint = async move |_| {
        let pool = own.open_pool().await?;
        let leases = Leases::new(pool.clone());
        leases.set_cell(0);
        let site = Site::new(pool, leases);
        let outcome = async { site.take_over(0, u32::MAX).await?.cycle().await }.await;
        outcome.map_err(|error| error.to_string())
    };
    tool.order(checkpoint).await??;
    tool.kill();
    sleep(Duration::from_secs(2)).await;
    script.crown(Server::heir(cluster).await?);
    script.write(SHORT).await?;
    script.compare().await
}

/// C8: the reader has the last batches, and an heir that finds only one copy ends their run before them.
pub async fn follow_an_heir_that_repeats(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (script, dice) = (Script::begin(cluster).await?, &cluster.world.dice);
    for _ in 0..ROUNDS / 2 {
        // A batch that opens a run is never cut off.
        script.write(SHORT).await?;
        script.compare().await?;
        // So that these batches have a stamp, by which the heir knows to expect a reader.
        sleep(Duration::from_secs(1)).await;
        if dice.one_in(2) {
            script.write(LONG).await?;
            script.follow().await?;
        } else {
            // It has only some of the batches that overlapped.
            for _ in 0..6 {
                script.send(SHORT);
                sleep(POLL).await;
            }
            for _ in 0..dice.between(2..=5) {
                script.read_page(1, None).await?;
            }
        }
        script.hide_node_from_heir(dice.below(2)).await?;
        if !script.catch_up(None).await? {
            return Err("a reader that had every saved batch was told of a gap".into());
        }
        cluster.trusts_every_seat().await.map_err(|error| error.to_string())?;
    }
    script.compare().await
}

/// H3: a hold keeps what checkpoints would free, until it costs too much.
pub async fn fall_behind(cluster: &Rc<Cluster>) -> Result<(), String> {
    let script = Script::begin(cluster).await?;
    let checkpoints = async || script.owner().order(async |store| store.stats().checkpoints).await;
    script.compare().await?;
    let before = checkpoints().await?;
    while checkpoints().await? < before + 2 {
        script.compare().await?;
        while script.behind_by.get().is_some_and(|bytes| bytes + 4 * LONG < HELD_BYTES) {
            script.write(LONG).await?;
        }
    }
    script.compare().await?;

    // H23: the reader has found the new owner, which need not keep all that dies until it is over twice the limit.
    script.crown(script.owner().succeed().await?);
    let copies = u64::from(cluster.setup.pool.copies);
    let freed = async || script.owner().order(async move |store| store.stats().segments_freed / copies).await;
    while freed().await? < HOLDS_LIMIT / 4 {
        script.follow().await?;
        script.write(LONG).await?;
    }
    sleep(Duration::from_millis(200)).await;
    if freed().await? >= 2 * HOLDS_LIMIT {
        return Err("a new owner kept twice its limit for a reader that needed none of it".into());
    }
    script.compare().await?;

    // The reader goes on asking, and never lets go of this place.
    let (kept, values) = {
        let replica = script.replica.borrow();
        (replica.cursor.clone(), replica.values.clone())
    };
    let pool_bytes = cluster.memory_nodes().len() * (MEMBER_SEGMENTS * SEGMENT_BYTES) as usize;
    for _ in 0..pool_bytes / LONG / 8 {
        for _ in 0..8 {
            script.write(LONG).await?;
        }
        if !script.catch_up(Some(&kept)).await? {
            script.start_afresh().await?;
        }
    }
    script.replica.replace(Replica { values, cursor: kept });
    if script.catch_up(None).await? {
        return Err("a reader was told of no gap, after more was written than the pool holds".into());
    }
    script.start_afresh().await?;
    script.compare().await
}
