//! The planner's reads of roots, which alone say who owns a partition.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, Signal, now, spawn};
use tenure_partition::claim_in;
use tenure_pool::{Lane, MemberId, Pool, PoolError, ROOT_BYTES};

use super::ledger::Root;
use crate::PartitionId;
use crate::ticker::RESPITE;

const ROOTS_A_READ: usize = 512;
/// Roots that nobody has doubts about are read too, this many a period, in case a change was missed.
const SWEEP: usize = 512;
const SWEEP_PERIOD: Duration = Duration::from_secs(1);
/// A longer gap between replies breaks a home's record of being reachable.
const GAP: Duration = Duration::from_millis(300);
/// The same for its record of being steady. Any pause of the home that is long enough to stall a worker is longer.
const STEADY_GAP: Duration = Duration::from_millis(150);

/// `None` for a root that is damaged, or on a memory node that is refused.
type Findings = Rc<RefCell<Vec<(PartitionId, Option<Root>)>>>;

#[derive(Default)]
struct Home {
    busy: Cell<bool>,
    /// When the first read was sent that has had no success after it.
    unanswered_since: Cell<Option<Instant>>,
    reachable: Series,
    steady: Series,
}

/// The first and the latest of a series of successes with no long gap.
#[derive(Default)]
struct Series(Cell<Option<(Instant, Instant)>>);

impl Series {
    fn since(&self, gap: Duration) -> Option<Instant> {
        self.0.get().filter(|(_, latest)| latest.elapsed() < gap).map(|(first, _)| first)
    }

    fn extend(&self, gap: Duration) {
        self.0.set(Some((self.since(gap).unwrap_or(now()), now())));
    }
}

pub struct Survey {
    pool: Pool,
    news: Rc<Signal>,
    homes: BTreeMap<MemberId, Rc<Home>>,
    findings: Findings,
    swept_at: Instant,
    swept_to: usize,
}

impl Survey {
    pub fn new(pool: Pool, news: Rc<Signal>) -> Survey {
        Survey { pool, news, homes: BTreeMap::new(), findings: Rc::default(), swept_at: now(), swept_to: 0 }
    }

    pub fn take_findings(&self) -> Vec<(PartitionId, Option<Root>)> {
        self.findings.take()
    }

    pub fn reachable_since(&self, home: MemberId) -> Option<Instant> {
        self.homes.get(&home)?.reachable.since(GAP)
    }

    pub fn steady_since(&self, home: MemberId) -> Option<Instant> {
        self.homes.get(&home)?.steady.since(STEADY_GAP)
    }

    pub fn failing_since(&self, home: MemberId) -> Option<Instant> {
        self.homes.get(&home)?.unanswered_since.get().filter(|since| since.elapsed() > RESPITE)
    }

    /// Starts to read these roots, and to try each of `troubled`, except on members that are still being read.
    pub fn read(&mut self, partitions: impl Iterator<Item = PartitionId>, mut troubled: BTreeSet<MemberId>) {
        let count = self.pool.layout().partitions as usize;
        let mut sweep = 0..0;
        if self.swept_at.elapsed() >= SWEEP_PERIOD {
            sweep = self.swept_to..count.min(self.swept_to + SWEEP);
            (self.swept_at, self.swept_to) = (now(), sweep.end % count);
        }
        troubled.extend(self.homes.keys().filter(|&&home| self.failing_since(home).is_some()));
        let wanted = partitions.chain(sweep.map(|partition| partition as PartitionId));
        let mut by_home: BTreeMap<MemberId, Vec<PartitionId>> =
            troubled.into_iter().map(|member| (member, Vec::new())).collect();
        for partition in wanted.filter(|&partition| usize::from(partition) < count) {
            by_home.entry(self.pool.home(partition)).or_default().push(partition);
        }
        for (member, partitions) in by_home {
            let home = self.homes.entry(member).or_default().clone();
            if home.busy.replace(true) {
                continue;
            }
            let (pool, findings, news) = (self.pool.clone(), self.findings.clone(), self.news.clone());
            spawn(async move {
                match read_roots(&pool, &home, member, &partitions, &findings).await {
                    Ok(()) => news.notify(),
                    // S15: else the slot map would name a dead owner, and nobody would tell clients why.
                    Err(error) if error.is_permanent() => findings
                        .borrow_mut()
                        .extend(partitions.into_iter().map(|partition| (partition, None))),
                    Err(_) => {}
                }
                home.busy.set(false);
            });
        }
    }
}

/// Sends [`ROOTS_A_READ`] at a time in one frame, so that no reply takes long to decode.
async fn read_roots(
    pool: &Pool,
    home: &Home,
    member: MemberId,
    partitions: &[PartitionId],
    findings: &Findings,
) -> Result<(), PoolError> {
    let adjacent = |a: &PartitionId, b: &PartitionId| {
        pool.root_address(*a) + u64::from(ROOT_BYTES) == pool.root_address(*b)
    };
    // A link that is up shows a cut much sooner than a new one fails.
    if pool.live_link(member, Lane::Control).is_none()
        && let Some(link) = pool.live_link(member, Lane::Request)
    {
        home.unanswered_since.update(|since| since.or(Some(now())));
        link.read(0, 1).await.map_err(|lost| pool.unreachable(member, lost))?;
        home.unanswered_since.set(None);
    }
    // With no roots to read, one empty batch still shows whether the member answers.
    for batch in partitions.chunks(ROOTS_A_READ).chain(partitions.is_empty().then_some(partitions)) {
        // A new planner must link to every member, and under load that is slow. So only a failure counts.
        let (asked_at, link) = (now(), pool.link(member, Lane::Control).await);
        let waiting_since = if link.is_ok() { now() } else { asked_at };
        home.unanswered_since.update(|since| since.or(Some(waiting_since)));
        let link = link?;
        if batch.is_empty() {
            link.read(0, 1).await.map_err(|lost| pool.unreachable(member, lost))?;
        }
        let read = |run: &[PartitionId]| link.read(pool.root_address(run[0]), run.len() as u32 * ROOT_BYTES);
        let reads: Vec<_> = batch.chunk_by(adjacent).map(|run| (run, read(run))).collect();
        for (run, read) in reads {
            let bytes = read.await.map_err(|lost| pool.unreachable(member, lost))?;
            let roots = run.iter().zip(bytes.chunks(ROOT_BYTES as usize)).map(|(&partition, bytes)| {
                let claim = claim_in(bytes, partition);
                (
                    partition,
                    claim
                        .map(|claim| Root { epoch: claim.epoch, owner: claim.owner.map(|lease| lease.word) }),
                )
            });
            findings.borrow_mut().extend(roots);
        }
        home.unanswered_since.set(None);
        home.reachable.extend(GAP);
        home.steady.extend(STEADY_GAP);
    }
    Ok(())
}
