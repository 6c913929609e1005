//! Divides a worker's budget between values, shortcuts and index pages.
//!
//! The cost of a division is not convex: a few pages are worth less than the shortcuts that they displace,
//! yet all of them together make shortcuts needless. So no local search will do. Instead the split
//! estimates how the miss ratio falls with size, prices every division on a grid, and moves to the cheapest
//! once staying has cost as many verbs as moving would.

mod cost;
mod curve;
mod reuse;

use cost::{CostModel, Reads};
use curve::Popularity;
use reuse::Reuse;

/// From each budget up, this many reads are watched at once. The counts just fill a table.
const WATCHES: [(usize, u16); 6] =
    [(4 << 20, 1791), (512 << 10, 895), (256 << 10, 447), (96 << 10, 223), (32 << 10, 55), (0, 6)];
/// Reads between two estimates, for each watch.
const READS_PER_ESTIMATE_AND_WATCH: u64 = 8;
/// Values always get this share, because the hottest keys cost more than their verbs.
const LEAST_VALUE_SHARE: f64 = 1.0 / 64.0;
const PAGE_STEPS: u32 = 8;
const VALUE_STEPS: u32 = 16;
/// A saving below this share of the verbs may be only the estimate's error.
const WORTHWHILE_SHARE: f64 = 0.02;
/// Even in a heavy skew, few reads are for a key that is read less often than once in this many rounds.
const HORIZON_READS_PER_KEY: u64 = 32;
/// A hit ratio under this share of the usual one means that the traffic has been disturbed.
const COLLAPSE: f64 = 0.6;
/// A miss ratio over this many times the usual one, short of a collapse, means that other keys have become popular.
const SHIFT: f64 = 1.5;
const HIT_RATIO_NOISE: f64 = 0.02;

/// What told the store where a read's answer was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Served {
    Value,
    Page,
    Shortcut,
    /// The key was written since the last checkpoint.
    Tail,
    /// Nothing: the index had to be read from the pool.
    Missed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Demand {
    pub budget: usize,
    /// What the store cannot do without, such as tails and directories.
    pub fixed_bytes: usize,
    /// All index pages of all partitions held.
    pub index_bytes: usize,
    pub keys: u64,
}

/// Bytes for each kind. With the fixed bytes and the split's own, they come to at most the budget.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shares {
    pub values: usize,
    pub shortcuts: usize,
    pub pages: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Policy {
    #[default]
    Adaptive,
    ValuesOnly,
    /// Adapts between values and shortcuts, and keeps no pages.
    ShortcutsOnly,
    /// Fractions of the divisible bytes. Values get the rest, and whatever pages cannot use.
    Fixed {
        pages: f64,
        shortcuts: f64,
    },
}

/// A division that keeps its meaning as partitions come and go.
#[derive(Clone, Copy)]
struct Division {
    /// Of the most that pages could use.
    pages: f64,
    /// Of what pages and the values' least share leave.
    shortcuts: f64,
}

impl Division {
    fn shares(self, divisible: usize, index_bytes: usize) -> Shares {
        let contested = divisible - part(divisible, LEAST_VALUE_SHARE);
        let pages = part(index_bytes.min(contested), self.pages);
        let shortcuts = if pages == index_bytes { 0 } else { part(contested - pages, self.shortcuts) };
        Shares { values: divisible - pages - shortcuts, shortcuts, pages }
    }
}

fn part(bytes: usize, fraction: f64) -> usize {
    ((bytes as f64 * fraction) as usize).min(bytes)
}

pub struct Split {
    policy: Policy,
    reuse: Reuse,
    popularity: Popularity,
    reads: Reads,
    watches: u16,
    division: Division,
    /// Verbs lost to a better division, for as long as there has been one.
    regret: f64,
    usual_hit_ratio: Option<f64>,
    /// Reads since the hit ratio collapsed.
    disturbed_reads: u64,
    /// When the popular keys last changed, by `reuse`'s count of reads.
    shifted_at: u64,
}

impl Split {
    pub fn new(budget: usize) -> Self {
        Self::with_policy(budget, Policy::Adaptive)
    }

    pub fn with_policy(budget: usize, policy: Policy) -> Self {
        let watches = WATCHES.iter().find(|&&(least, _)| budget >= least).map_or(0, |&(_, count)| count);
        // With no history, pages are the safe choice: they help at once, whatever the skew.
        let division = match policy {
            Policy::ShortcutsOnly => Division { pages: 0.0, shortcuts: 0.5 },
            _ => Division { pages: 1.0, shortcuts: 0.0 },
        };
        Self {
            policy,
            reuse: Reuse::new(watches),
            popularity: Popularity::new(),
            reads: Reads::default(),
            watches,
            division,
            regret: 0.0,
            usual_hit_ratio: None,
            disturbed_reads: 0,
            shifted_at: 0,
        }
    }

    /// Notes one read. `found_bytes` is the length of the key and value, or `None` if the key is absent.
    #[inline]
    pub fn record(&mut self, hash: u64, found_bytes: Option<u32>, served: Served) {
        let Some(bytes) = found_bytes else {
            self.reads.absent += 1;
            return;
        };
        self.reads.found += 1;
        self.reads.found_bytes += u64::from(bytes);
        self.reads.uncached += u64::from(served != Served::Value);
        self.reads.in_tail += u64::from(served == Served::Tail);
        self.reuse.record(hash, bytes);
    }

    /// Call about ten times a second while there is traffic, and whenever the demand changes.
    pub fn advise(&mut self, demand: Demand) -> Shares {
        let divisible = demand.budget.saturating_sub(demand.fixed_bytes + self.bytes());
        let page_steps = match self.policy {
            Policy::Adaptive => PAGE_STEPS,
            Policy::ShortcutsOnly => 0,
            Policy::ValuesOnly => return Shares { values: divisible, shortcuts: 0, pages: 0 },
            Policy::Fixed { pages, shortcuts } => {
                let pages = part(divisible, pages).min(demand.index_bytes);
                let shortcuts = part(divisible, shortcuts).min(divisible - pages);
                return Shares { values: divisible - pages - shortcuts, shortcuts, pages };
            }
        };
        if self.reads.found + self.reads.absent >= u64::from(self.watches) * READS_PER_ESTIMATE_AND_WATCH
            && let Some(model) = self.estimate(demand)
        {
            self.reconsider(&model, page_steps, |division| division.shares(divisible, demand.index_bytes));
        }
        self.division.shares(divisible, demand.index_bytes)
    }

    /// The heap memory that the split itself holds. [`advise`](Self::advise) leaves room for it.
    pub fn bytes(&self) -> usize {
        self.reuse.bytes()
    }

    /// `None` while the traffic is disturbed. A scan or a new hot set says nothing about the traffic that
    /// will follow, and acting on it would throw away what that traffic needs. A disturbance that outlasts
    /// a scan of every key is the new normal, as is a surge of hits, and measuring starts afresh.
    fn estimate(&mut self, demand: Demand) -> Option<CostModel> {
        let reads = std::mem::take(&mut self.reads);
        let hit_ratio = reads.hit_ratio();
        let usual = *self.usual_hit_ratio.get_or_insert(hit_ratio);
        let measured = reads.found > reads.absent / 4;
        let collapsed = measured && hit_ratio < usual * COLLAPSE - HIT_RATIO_NOISE;
        let surged = measured && usual < hit_ratio * COLLAPSE - HIT_RATIO_NOISE;
        let shifted = measured && 1.0 - hit_ratio > (1.0 - usual) * SHIFT + HIT_RATIO_NOISE;
        if shifted && !collapsed && self.disturbed_reads == 0 {
            self.shifted_at = self.reuse.now;
        }
        self.disturbed_reads = if collapsed { self.disturbed_reads + reads.found } else { 0 };
        if surged || self.disturbed_reads > demand.keys + demand.keys / 8 {
            (self.reuse, self.usual_hit_ratio, self.shifted_at) = (Reuse::new(self.watches), None, 0);
            return None;
        }
        if collapsed {
            self.reuse.discard();
            return None;
        }
        self.usual_hit_ratio = Some(usual + (hit_ratio - usual) / 8.0);
        let horizon = demand.keys.max(1).saturating_mul(HORIZON_READS_PER_KEY);
        self.reuse.settle(horizon);
        self.popularity.fit(&self.reuse.octaves, horizon);
        let age = self.reuse.now - self.shifted_at + reads.found;
        Some(CostModel::new(&self.popularity, &self.reuse, &reads, age, demand))
    }

    fn reconsider(&mut self, model: &CostModel, page_steps: u32, shares: impl Fn(Division) -> Shares) {
        // Of equal divisions the first wins: the one with the most pages, then the most values.
        let grid = (0..=page_steps).rev().flat_map(|pages| {
            (0..=VALUE_STEPS).map(move |shortcuts| Division {
                pages: f64::from(pages) / f64::from(PAGE_STEPS),
                shortcuts: f64::from(shortcuts) / f64::from(VALUE_STEPS),
            })
        });
        let priced = grid.map(|division| (model.verbs(shares(division)), division));
        let Some((least, best)) = priced.min_by(|a, b| a.0.total_cmp(&b.0)) else { return };
        let saving = model.verbs(shares(self.division)) - least * (1.0 + WORTHWHILE_SHARE);
        self.regret = (self.regret + saving * model.reads).max(0.0);
        if saving > 0.0 && self.regret > model.relearning(shares(self.division), shares(best)) {
            (self.division, self.regret, self.usual_hit_ratio) = (best, 0.0, None);
        }
    }
}
