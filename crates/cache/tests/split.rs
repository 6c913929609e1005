//! The split, against fixed splits on the same traffic. `examples/split.rs` runs the whole grid.

mod model;

use model::{Worker, Workload, fixed_splits};
use tenure_cache::{Demand, Policy, Served, Shares, Split};

const STEADY: Workload =
    Workload { workers: 32, skew: 0.99, value_bytes: 1024, budget_percent: 1.0, absent_share: 0.0 };

fn warmed(workload: Workload, policy: Policy) -> Worker {
    let mut worker = Worker::new(workload, policy);
    worker.run(&workload.trace(40, 0, 0));
    worker
}

fn settled_verbs(workload: Workload, policy: Policy) -> f64 {
    warmed(workload, policy).run(&workload.trace(15, 0, 1))
}

#[test]
fn a_one_percent_cache_meets_its_targets() {
    let workload = Workload { workers: 4, ..STEADY };
    for (skew, most_verbs) in [(0.99, 0.45), (0.0, 1.1)] {
        let workload = Workload { skew, ..workload };
        let mut worker = Worker::new(workload, Policy::Adaptive);
        worker.run(&workload.trace(5, 0, 0));
        let verbs = worker.run(&workload.trace(2, 0, 1));
        assert!(verbs <= most_verbs, "{verbs} verbs a read at Zipf {skew}");
    }
}

#[test]
fn stays_within_a_tenth_of_the_best_fixed_split() {
    for workload in [
        Workload { budget_percent: 0.25, ..STEADY },
        Workload { budget_percent: 0.25, skew: 0.0, ..STEADY },
        Workload { budget_percent: 0.25, skew: 1.2, value_bytes: 32, ..STEADY },
        Workload { budget_percent: 0.5, absent_share: 0.5, ..STEADY },
    ] {
        let fixed = fixed_splits(&workload, 4).into_iter().map(|policy| settled_verbs(workload, policy));
        let (best, adaptive) = (fixed.fold(f64::MAX, f64::min), settled_verbs(workload, Policy::Adaptive));
        assert!(adaptive <= best * 1.1, "{adaptive} against {best} at Zipf {}", workload.skew);
    }
}

#[test]
fn a_scan_changes_neither_the_split_nor_the_cost_after_it() {
    let workload = Workload { budget_percent: 0.25, ..STEADY };
    let mut worker = warmed(workload, Policy::Adaptive);
    let before = worker.run(&workload.trace(5, 0, 1));
    let (shares, loaded) = (worker.shares, worker.page_bytes_loaded);
    worker.run(&workload.scan());
    assert_eq!((worker.shares, worker.page_bytes_loaded), (shares, loaded));
    assert!(worker.run(&workload.trace(5, 0, 2)) <= before * 1.1);
}

#[test]
fn a_new_hot_set_is_met_with_pages_while_shortcuts_are_of_no_use() {
    let workload = Workload { workers: 16, budget_percent: 0.5, skew: 1.2, value_bytes: 32, ..STEADY };
    let mut worker = warmed(workload, Policy::Adaptive);
    let before = worker.shares.pages;
    worker.run(&workload.trace(2, 1, 1));
    assert!(worker.shares.pages > before, "{:?}", worker.shares);
}

#[test]
fn follows_a_lasting_change_of_skew() {
    let skewed = Workload { budget_percent: 0.25, skew: 1.2, ..STEADY };
    let mut worker = warmed(skewed, Policy::Adaptive);
    assert!(worker.shares.values > worker.shares.pages);
    worker.run(&Workload { skew: 0.0, ..skewed }.trace(30, 0, 1));
    assert!(worker.shares.pages > worker.shares.values + worker.shares.shortcuts);
    worker.run(&skewed.trace(10, 0, 2));
    assert!(worker.shares.values > worker.shares.pages);
}

#[test]
fn with_no_history_all_pages_come_first() {
    let demand = Demand { budget: 1 << 20, fixed_bytes: 1000, index_bytes: 600_000, keys: 100_000 };
    let shares = Split::new(demand.budget).advise(demand);
    assert_eq!((shares.pages, shares.shortcuts), (demand.index_bytes, 0));
}

#[test]
fn shares_fit_any_demand() {
    let fixed = Policy::Fixed { pages: 0.7, shortcuts: 0.7 };
    for policy in [Policy::Adaptive, Policy::ValuesOnly, Policy::ShortcutsOnly, fixed] {
        for (budget, fixed_bytes, index_bytes, keys) in [
            (0, 0, 0, 0),
            (4096, 9000, 100, 20),
            (4096, 0, 0, 0),
            (4096, 10, 1 << 30, 1),
            (1 << 36, 0, 9, 1 << 33),
        ] {
            let mut split = Split::with_policy(budget, policy);
            for round in 0..20 {
                for read in 0..20_000u64 {
                    let found = (round % 7 != 0).then_some(100);
                    split.record((read % 97).wrapping_mul(0x9e37_79b9_7f4a_7c15), found, Served::Missed);
                }
                let Shares { values, shortcuts, pages } =
                    split.advise(Demand { budget, fixed_bytes, index_bytes, keys });
                assert_eq!(values + shortcuts + pages, budget.saturating_sub(fixed_bytes + split.bytes()));
                assert!(pages <= index_bytes);
            }
        }
    }
}
