//! T4, T14: a real collection grows until the pool is full, and shrinks again, while its owners die in mid-merge.
//!
//! Its own bytes hold a version, and each edit applies only to the version before its own. So whatever a reader or a
//! snapshot finds must be exactly one of the versions, and no older than the last that was acknowledged.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_collections::testing::MemoryPages;
use tenure_collections::{Collection, Error, PageId, Pages, Shape};
use tenure_host::sleep;
use tenure_store::{Access, Keys, Operation, Outcome, Refusal};

use super::server::{POLL, Server};
use crate::dice::Dice;
use crate::scenario::cluster::Cluster;
use crate::world::MachineId;

const KIND: u8 = 2;
const MIXED_ROUNDS: usize = 40;
/// Long enough for a batch to fail, and for the jobs on top of it to be undone.
const STALL: Duration = Duration::from_millis(1300);
const PATIENCE: Duration = Duration::from_secs(30);

type Contents = BTreeMap<[u8; 4], Bytes>;
type Found = Result<(u32, Contents), Error>;

#[derive(Clone)]
enum Task {
    /// With whether it moves the collection to the other key.
    Edit {
        version: u32,
        changes: Vec<([u8; 4], Option<Bytes>)>,
        /// The ranks that it then removes.
        trimmed: Range<u64>,
        moves: bool,
    },
    Read(Access),
}

struct Job {
    task: Task,
    found: Found,
    told: Told,
}

type Told = Rc<RefCell<Option<(Outcome, Found)>>>;

struct Stored<'a, 'b>(&'a Keys<'b>);

impl Pages for Stored<'_, '_> {
    fn page(&self, id: PageId) -> Result<&[u8], Error> {
        self.0.page(id)
    }

    fn max_record_bytes(&self) -> usize {
        16 << 10
    }

    fn new_collection(&self) -> Option<u64> {
        Some(self.0.new_collection())
    }

    fn shape(&self) -> &Shape {
        &Shape::TINY
    }
}

fn version_of(collection: &Collection<'_>) -> u32 {
    collection.meta().try_into().map_or(0, u32::from_le_bytes)
}

fn read(collection: &Collection<'_>) -> Found {
    let own = |(key, value): (&[u8], &[u8])| {
        Ok((key.try_into().map_err(|_| Error::Damaged)?, value.to_vec().into()))
    };
    Ok((version_of(collection), collection.iter(0)?.map(|pair| own(pair?)).collect::<Result<_, _>>()?))
}

impl Task {
    /// An edit finds only the version that it leaves.
    fn run(&self, keys: &mut Keys<'_>) -> Found {
        let (key, pages) = (usize::from(keys.get(1).is_some()), Stored(keys));
        let head = keys.get(key).map(|entry| entry.value);
        let mut collection =
            head.map_or(Ok(Collection::new(&pages)), |head| Collection::open(head, &pages))?;
        let Task::Edit { version, changes, trimmed, moves } = self else { return read(&collection) };
        if version_of(&collection) + 1 != *version {
            return Ok((version_of(&collection), Contents::new()));
        }
        collection.prefetch(0, changes.iter().map(|(member, _)| member))?;
        for (member, value) in changes {
            match value {
                Some(value) => collection.put(0, member, value)?,
                None => collection.remove(0, member)?,
            };
        }
        collection.trim_off(0, None, trimmed.clone())?;
        collection.set_meta(&version.to_le_bytes());
        let update = collection.finish()?;
        update.pages.into_iter().for_each(|(id, page)| keys.put_page(id, page));
        keys.delete(key);
        match update.only_removes {
            true => keys.shrink(key ^ usize::from(*moves), KIND, None, update.head),
            false => keys.put(key ^ usize::from(*moves), KIND, None, update.head),
        }
        Ok((*version, Contents::new()))
    }
}

impl Operation for Job {
    fn key_count(&self) -> usize {
        2
    }

    fn key(&self, number: usize) -> &[u8] {
        [b"one", b"two"][number]
    }

    fn access(&self) -> Access {
        if let Task::Read(access) = self.task { access } else { Access::Update }
    }

    fn session(&self) -> u64 {
        (self.access() == Access::Read).into()
    }

    fn execute(&mut self, keys: &mut Keys<'_>) {
        self.found = self.task.run(keys);
    }

    fn finish(self, outcome: Outcome) {
        self.told.replace(Some((outcome, self.found)));
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Mixed,
    Growing,
    Shrinking,
}

struct Drill<'a> {
    cluster: &'a Rc<Cluster>,
    owner: Server<Job>,
    /// The last that is known to be stored, and those that edits have been sent for since.
    versions: BTreeMap<u32, Contents>,
}

fn draw_changes(dice: &Dice, contents: &Contents, phase: Phase) -> Vec<([u8; 4], Option<Bytes>)> {
    let members = Vec::from_iter(contents.keys().copied());
    let change = |_| {
        let old = (!members.is_empty()).then(|| dice.pick(&members));
        let new = (dice.bits() as u32).to_be_bytes();
        let value = dice.bits().to_le_bytes().repeat(if phase == Phase::Growing {
            dice.pick(&[1, 3, 40, 90])
        } else {
            dice.pick(&[0, 1, 1, 6])
        });
        match (phase, dice.below(5)) {
            (Phase::Shrinking, _) | (Phase::Mixed, 0) => (old.unwrap_or(new), None),
            (Phase::Mixed, 1) => (old.unwrap_or(new), Some(value.into())),
            _ => (new, Some(value.into())),
        }
    };
    (0..dice.pick(&[1, 1, 2, 3, 12])).map(change).collect()
}

impl Drill<'_> {
    fn submit(&self, task: Task) -> Told {
        let job = Job { task, found: Err(Error::Missing), told: Told::default() };
        let told = job.told.clone();
        drop(self.owner.order(async |store| store.submit(0, job)));
        told
    }

    fn newest(&self) -> (u32, &Contents) {
        self.versions.last_key_value().map(|(&version, contents)| (version, contents)).expect("there is one")
    }

    fn expect(&self, found: Found) -> Result<u32, String> {
        let (version, contents) = found.map_err(|error| format!("a read failed: {error}"))?;
        match self.versions.get(&version) {
            Some(expected) if *expected == contents => Ok(version),
            Some(_) => Err(format!("version {version} has other contents than were written")),
            None => Err(format!("version {version} was read, and not one of {:?}", self.versions.keys())),
        }
    }

    /// Returns whether the pool was too full for an edit.
    async fn round(&mut self, phase: Phase) -> Result<bool, String> {
        let (world, dice) = (&self.cluster.world, &self.cluster.world.dice);
        let (mut edits, mut reads) = (Vec::new(), Vec::new());
        if phase == Phase::Mixed && dice.one_in(15) {
            world.network.cut(world, self.owner.process.machine, MachineId::ANY, STALL);
        }
        let snapshot = dice.one_in(4).then(|| self.snapshot());
        for _ in 0..dice.between(1..=6) {
            let (version, mut contents) = (self.newest().0 + 1, self.newest().1.clone());
            let changes = draw_changes(dice, &contents, phase);
            for (member, value) in &changes {
                match value {
                    Some(value) => contents.insert(*member, value.clone()),
                    None => contents.remove(member),
                };
            }
            let (first, mut ranks) = (dice.between(0..=contents.len() as u64), 0..);
            let trimmed = first
                ..first + if phase != Phase::Growing && dice.one_in(20) { dice.between(1..=30) } else { 0 };
            contents.retain(|_, _| ranks.next().is_some_and(|rank| !trimmed.contains(&rank)));
            self.versions.insert(version, contents);
            edits.push(self.submit(Task::Edit { version, changes, trimmed, moves: dice.one_in(10) }));
            reads.extend(dice.one_in(3).then(|| self.submit(Task::Read(Access::Read))));
            sleep(dice.millis(0..=2)).await;
        }
        let mut taken = None;
        if dice.one_in(if phase == Phase::Mixed { 4 } else { 12 }) {
            self.owner = self.owner.succeed().await?;
        } else {
            while edits.iter().chain(&reads).any(|told| told.borrow().is_none()) {
                sleep(POLL).await;
            }
            if let Some(snapshot) = snapshot {
                taken = snapshot.await?;
            }
        }
        let read =
            reads.iter().filter_map(|told| told.take()).filter(|(outcome, _)| *outcome == Outcome::Done);
        let (mut least, mut was_full) = (0, false);
        for found in read.map(|(_, found)| found).chain(taken) {
            least = least.max(self.expect(found)?);
        }
        for told in edits.iter().filter_map(|told| told.take()) {
            match told {
                (Outcome::Done, found) => {
                    least = least.max(found.map_err(|error| format!("an edit failed: {error}"))?.0)
                }
                (Outcome::Refused(Refusal::Full), _) => was_full = true,
                (Outcome::Refused(Refusal::Busy(_)) | Outcome::NotOwner | Outcome::Unknown, _) => {}
                (Outcome::Refused(refusal), _) => return Err(format!("an edit was refused: {refusal}")),
            }
        }
        self.settle(least).await.map(|()| was_full)
    }

    /// Finds out which version is stored, now that no edit is under way.
    async fn settle(&mut self, least: u32) -> Result<(), String> {
        let version = loop {
            let told = self.submit(Task::Read(Access::Update));
            while told.borrow().is_none() {
                sleep(POLL).await;
            }
            match told.take().expect("it has finished") {
                (Outcome::Done, found) => break self.expect(found)?,
                (Outcome::Refused(Refusal::Busy(_)), _) => {}
                (Outcome::Refused(refusal), _) => return Err(format!("a read was refused: {refusal}")),
                _ => self.owner = self.owner.succeed().await?,
            }
        };
        self.versions.retain(|&other, _| other == version);
        if version < least { Err(format!("version {least} was seen, and then {version}")) } else { Ok(()) }
    }

    /// What a backup would save, unless it has to begin again.
    fn snapshot(&self) -> impl Future<Output = Result<Option<Found>, String>> + use<> {
        self.owner.order(async |store| {
            let (mut pages, mut heads, mut from) = (MemoryPages::new(Shape::TINY), Vec::new(), Some(0));
            while let Some(hash) = from {
                let portion = store.read_pinned(0, 1, hash, 30).await.ok()??;
                pages.store(portion.pages.into_iter().map(|(id, page)| (id, Some(page))));
                heads.extend(portion.keys);
                from = portion.next_hash;
            }
            let head = &heads.pop()?.1.bytes;
            Some(Collection::verify(head, &pages).and_then(|_| read(&Collection::open(head, &pages)?)))
        })
    }

    /// Plays rounds until `is_over`, and fails if it takes long to get from one version to another.
    async fn play(
        &mut self,
        phase: Phase,
        mut is_over: impl FnMut(&Contents, bool) -> bool,
    ) -> Result<(), String> {
        let mut progressed_at = self.cluster.world.now();
        loop {
            let (before, was_full) = (self.newest().0, self.round(phase).await?);
            if is_over(self.newest().1, was_full) {
                return Ok(());
            } else if self.newest().0 > before {
                progressed_at = self.cluster.world.now();
            } else if self.cluster.world.now() > progressed_at + PATIENCE {
                return Err(format!(
                    "no edit has got past version {before}, of {} members",
                    self.newest().1.len()
                ));
            } else {
                sleep(Duration::from_millis(50)).await;
            }
        }
    }
}

pub async fn merge_through_crashes(cluster: &Rc<Cluster>) -> Result<(), String> {
    let versions = BTreeMap::from([(0, Contents::new())]);
    let (mut drill, mut rounds) =
        (Drill { cluster, owner: Server::heir(cluster).await?, versions }, 0..MIXED_ROUNDS);
    drill.play(Phase::Mixed, |_, _| rounds.next().is_none()).await?;
    drill.play(Phase::Growing, |_, was_full| was_full).await?;
    cluster.accounts_for_its_space(|_| 0).await?;
    drill.play(Phase::Shrinking, |contents, _| contents.len() < 3).await?;
    drill.play(Phase::Mixed, |contents, _| contents.len() > 40).await?;
    cluster.accounts_for_its_space(|_| 0).await
}
