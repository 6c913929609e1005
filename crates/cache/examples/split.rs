//! Prints pool verbs per read under the adaptive split and under the best fixed one, over a grid of
//! workloads: when settled, and in the sixth second after a change of hot set and after a scan.
//!
//! `cargo run --release -p tenure-cache --example split [WORKERS]`

#[path = "../tests/model/mod.rs"]
mod model;

use model::{Request, Worker, Workload, fixed_splits};
use tenure_cache::Policy;

const WARM_SECONDS: usize = 40;
const MEASURED_SECONDS: usize = 20;
const RECOVERY_SECONDS: usize = 5;
const VALUE_BYTES: [usize; 3] = [32, 1024, 65536];
const BUDGET_PERCENTS: [f64; 4] = [0.25, 0.5, 1.0, 4.0];
const SKEWS: [f64; 5] = [0.0, 0.6, 0.8, 0.99, 1.2];

/// Each phase is what goes before, then what is measured.
fn phases(workload: &Workload) -> [(Vec<Request>, Vec<Request>); 3] {
    let trace = |seconds, hot_set, seed| workload.trace(seconds, hot_set, seed);
    let scanned = [trace(MEASURED_SECONDS, 1, 4), workload.scan(), trace(RECOVERY_SECONDS, 1, 5)].concat();
    [
        (trace(WARM_SECONDS, 0, 0), trace(MEASURED_SECONDS, 0, 1)),
        (trace(RECOVERY_SECONDS, 1, 2), trace(1, 1, 3)),
        (scanned, trace(1, 1, 6)),
    ]
}

/// Returns a row of the table, and the adaptive split's cost over the best fixed split's in each phase.
fn compare(workload: Workload) -> (String, [f64; 3]) {
    let phases = phases(&workload);
    let run = |policy| {
        let mut worker = Worker::new(workload, policy);
        let results = phases.each_ref().map(|(before, measured)| {
            worker.run(before);
            (worker.run(measured), worker.shares)
        });
        (results.map(|(verbs, _)| verbs), results[0].1, worker.page_bytes_loaded)
    };
    let (adaptive, shares, loaded) = run(Policy::Adaptive);
    let fixed: Vec<_> = fixed_splits(&workload, 8).into_iter().map(|policy| run(policy).0).collect();
    let best = [0, 1, 2].map(|phase| fixed.iter().map(|verbs| verbs[phase]).fold(f64::MAX, f64::min));
    let ratios = [0, 1, 2].map(|phase| adaptive[phase] / best[phase]);
    let percent = |bytes| bytes * 100 / (shares.values + shares.shortcuts + shares.pages);
    let row = format!(
        "| {} | {}% | {} | {:.3} | {:.3} | {:.3} | {:.3} | {}/{}/{} | {:.2} | {:.2} | {:.2} | {} |",
        workload.value_bytes,
        workload.budget_percent,
        workload.skew,
        run(Policy::ValuesOnly).0[0],
        run(Policy::ShortcutsOnly).0[0],
        best[0],
        adaptive[0],
        percent(shares.values),
        percent(shares.shortcuts),
        percent(shares.pages),
        ratios[0],
        ratios[1],
        ratios[2],
        loaded >> 10,
    );
    (row, ratios)
}

fn main() {
    let workers = std::env::args().nth(1).map_or(16, |count| count.parse().expect("WORKERS is a number"));
    println!(
        "| value bytes | budget | Zipf | values only | no pages | best fixed | adaptive \
         | % values/shortcuts/pages | settled | new hot set | scan | KiB of pages loaded |"
    );
    println!("{}|", "|---".repeat(12));
    let mut worst = [0.0f64; 3];
    for value_bytes in VALUE_BYTES {
        std::thread::scope(|scope| {
            let workloads = BUDGET_PERCENTS.into_iter().flat_map(|budget_percent| {
                SKEWS.map(|skew| Workload { workers, skew, value_bytes, budget_percent, absent_share: 0.0 })
            });
            let threads: Vec<_> = workloads.map(|workload| scope.spawn(move || compare(workload))).collect();
            for thread in threads {
                let (row, ratios) = thread.join().expect("the model does not panic");
                worst = [0, 1, 2].map(|phase| worst[phase].max(ratios[phase]));
                println!("{row}");
            }
        });
    }
    println!("\nWorst adaptive / best fixed (settled, new hot set, scan): {worst:.2?}");
}
