//! S19: values with pages are changed, read, moved and replaced all at once, while owners change.
//!
//! A head holds the sum of its pages, so whoever sees a mixture of two versions, or misses a page, notices. In the end
//! every key is replaced, and no hidden key may be left.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use tenure_collections::{Error, Extent, PageId, extent_of};
use tenure_host::{random, sleep};
use tenure_store::{Access, Keys, Operation, Outcome, Refusal};

use super::server::{POLL, Server};
use crate::scenario::cluster::Cluster;

const KEYS: u8 = 3;
const ROUNDS: usize = 30;
const MOST_PAGES: u32 = 90;
const PAGED_KIND: u8 = 2;
const REAPING_DEADLINE: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// Rewrites one page, and adds this many.
    Change(u32),
    Read,
    /// It suspends itself when a page is missing, and reads one at a time.
    ReadInSlices,
    Overwrite,
    Delete,
    Rename,
    /// The store must refuse it.
    ShareHead,
    CreateAndDelete,
}

#[derive(Default)]
struct Tally {
    unfinished: Cell<usize>,
    failure: RefCell<Option<String>>,
}

struct Step {
    action: Action,
    keys: [[u8; 1]; 2],
    session: u64,
    /// Of its last execution.
    verdict: Result<(), String>,
    /// T11: the random numbers of its first execution.
    drawn: Option<[u64; 2]>,
    tally: Rc<Tally>,
}

fn head_of(keys: &Keys<'_>) -> Option<(Extent, u64)> {
    let head = keys.get(0).filter(|entry| entry.kind == PAGED_KIND)?.value;
    Some((extent_of(head)?, u64::from_le_bytes(*head.last_chunk()?)))
}

fn number_in(page: &[u8]) -> u64 {
    u32::from_le_bytes(*page.first_chunk().expect("it is a page")).into()
}

fn change(keys: &mut Keys<'_>, more: u32) -> Result<(), Error> {
    let (Extent { collection, bound }, mut sum) =
        head_of(keys).unwrap_or_else(|| (Extent { collection: keys.new_collection(), bound: 0 }, 0));
    let rewritten = (random() as u32).checked_rem(bound);
    if let Some(number) = rewritten {
        sum = sum.wrapping_sub(number_in(keys.page(PageId { collection, number })?));
    }
    let new_bound = (bound + more).clamp(1, MOST_PAGES);
    for number in rewritten.into_iter().chain(bound..new_bound) {
        let page = Bytes::copy_from_slice(&(random() as u32).to_le_bytes());
        sum = sum.wrapping_add(number_in(&page));
        keys.put_page(PageId { collection, number }, Some(page));
    }
    let mut head = vec![3];
    head.put_u64_le(collection);
    head.put_u32_le(new_bound);
    head.put_u64_le(sum);
    keys.put(0, PAGED_KIND, None, head.into());
    Ok(())
}

/// Whether the pages add up.
fn read(keys: &mut Keys<'_>, in_slices: bool) -> Result<bool, Error> {
    let Some((Extent { collection, bound }, sum)) = head_of(keys) else { return Ok(true) };
    let (first, mut found) = keys.resume::<(u32, u64)>().map_or((0, 0), |progress| *progress);
    for number in first..bound {
        match keys.page(PageId { collection, number }) {
            Ok(page) => found += number_in(page),
            Err(Error::Missing) if in_slices => {
                keys.suspend(Box::new((number, found)));
                return Err(Error::Missing);
            }
            Err(Error::Missing) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(found == sum)
}

impl Operation for Step {
    fn key_count(&self) -> usize {
        if matches!(self.action, Action::Rename | Action::ShareHead) { 2 } else { 1 }
    }

    fn key(&self, number: usize) -> &[u8] {
        &self.keys[number]
    }

    fn access(&self) -> Access {
        match self.action {
            Action::Read | Action::ReadInSlices => Access::Read,
            Action::Overwrite => Access::Overwrite,
            _ => Access::Update,
        }
    }

    fn needs_value(&self, number: usize) -> bool {
        number == 0 && self.action != Action::Delete
    }

    fn session(&self) -> u64 {
        self.session
    }

    fn execute(&mut self, keys: &mut Keys<'_>) {
        let is_right = match self.action {
            Action::Change(more) => change(keys, more).map(|()| true),
            Action::Read | Action::ReadInSlices => read(keys, self.action == Action::ReadInSlices),
            Action::CreateAndDelete => change(keys, 5).map(|()| keys.delete(0)).map(|()| true),
            Action::Overwrite | Action::Delete => {
                match self.action {
                    Action::Overwrite => keys.put(0, 0, None, Bytes::from_static(&[3; 200])),
                    _ => keys.delete(0),
                }
                Ok(true)
            }
            Action::Rename | Action::ShareHead if head_of(keys).is_none() => Ok(true),
            Action::Rename | Action::ShareHead => {
                let head = keys.bytes(0);
                if self.action == Action::Rename {
                    keys.delete(0);
                }
                keys.put(1, PAGED_KIND, None, head);
                Ok(self.action == Action::Rename || self.keys[0] == self.keys[1])
            }
        };
        // A slice goes on where the last one stopped, in the series too.
        if self.action != Action::ReadInSlices {
            let drawn = [keys.random(), keys.random()];
            if *self.drawn.get_or_insert(drawn) != drawn || drawn[0] == drawn[1] {
                self.verdict = Err(format!("{:?} drew {:?}, and then {drawn:?}", self.action, self.drawn));
                return;
            }
        }
        self.verdict =
            if is_right == Ok(true) { Ok(()) } else { Err(format!("{:?} gave {is_right:?}", self.action)) };
    }

    fn finish(self, outcome: Outcome) {
        self.tally.unfinished.update(|count| count - 1);
        let failure = match outcome {
            Outcome::Done => self.verdict.err(),
            Outcome::Refused(Refusal::ForeignPages) if self.action == Action::ShareHead => None,
            Outcome::Refused(Refusal::Busy(_) | Refusal::Full) | Outcome::NotOwner | Outcome::Unknown => None,
            Outcome::Refused(refusal) => Some(format!("{:?} was refused: {refusal}", self.action)),
        };
        self.tally.failure.replace_with(|earlier| earlier.take().or(failure));
    }
}

impl Tally {
    fn submit(self: &Rc<Self>, owner: &Server<Step>, action: Action, keys: [u8; 2], session: u64) {
        self.unfinished.update(|count| count + 1);
        let step = Step {
            action,
            keys: keys.map(|key| [key]),
            session,
            verdict: Ok(()),
            drawn: None,
            tally: self.clone(),
        };
        drop(owner.order(async |store| store.submit(0, step)));
    }

    async fn all_finished(&self) -> Result<(), String> {
        while self.unfinished.get() > 0 {
            sleep(POLL).await;
        }
        self.verdict()
    }

    fn verdict(&self) -> Result<(), String> {
        self.failure.take().map_or(Ok(()), Err)
    }
}

pub async fn keep_pages_with_their_heads(cluster: &Rc<Cluster>) -> Result<(), String> {
    use Action::*;
    let (dice, mut owner) = (&cluster.world.dice, Server::heir(cluster).await?);
    for _ in 0..ROUNDS {
        let tally = Rc::new(Tally::default());
        for _ in 0..dice.between(1..=40) {
            let action = match dice.below(10) {
                0 => dice.pick(&[Overwrite, Delete, Rename, Rename, ShareHead, CreateAndDelete]),
                1..=4 => Change(dice.pick(&[0, 0, 1, 3, 40])),
                _ => dice.pick(&[Read, Read, Read, ReadInSlices]),
            };
            tally.submit(&owner, action, [0; 2].map(|_| dice.below(KEYS.into()) as u8), dice.between(0..=5));
            sleep(dice.millis(0..=2)).await;
        }
        if dice.one_in(3) {
            owner = owner.succeed().await?;
            tally.verdict()?;
        } else {
            tally.all_finished().await?;
        }
    }
    // The writes also bring on the checkpoints that count the keys.
    let deadline = cluster.world.now() + REAPING_DEADLINE;
    for round in 0.. {
        let tally = Rc::new(Tally::default());
        (0..KEYS).for_each(|key| tally.submit(&owner, Overwrite, [key; 2], 0));
        tally.all_finished().await?;
        if round == 0 {
            owner = owner.succeed().await?;
        }
        let stats = owner.order(async |store| store.stats()).await?;
        if stats.checkpoints > 1 && stats.fullest_partition_keys == u64::from(KEYS) {
            break;
        } else if cluster.world.now() > deadline {
            return Err(format!("{} keys are left, hidden ones included", stats.fullest_partition_keys));
        }
        sleep(Duration::from_millis(20)).await;
    }
    cluster.accounts_for_its_space(|_| 0).await
}
