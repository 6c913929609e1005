//! What holds of a loaded fleet that grows, fails and shrinks. journal/simulated-processor.md has the figures behind the bounds.

use std::ops::{ControlFlow, Range};
use std::time::Duration;

use tenure_sim::{Evening, EveningReport, Phase, run_seeds};

/// Twice as quick as the usual one.
const QUICK: Evening = Evening { weight: 100, ..Evening::USUAL };
const EVENINGS: [Evening; 3] = [
    QUICK,
    Evening { load: 40, loses_a_zone: true, ..QUICK },
    Evening { load: 40, withheld: 20, withheld_from_pool: 10, ..QUICK },
];

const LOSSES: [&str; 3] = ["kill", "freeze", "zone lost"];

fn judge(report: &EveningReport) -> Result<(), String> {
    report.verdict.clone()?;
    if report.takeovers_from_the_healthy > 0 {
        return Err("a healthy node lost a partition to a takeover".into());
    }
    for phase in &report.phases {
        let has_lost_nodes = LOSSES.contains(&phase.name);
        let complaint = match phase {
            Phase { failed: 1.., .. } => "requests failed",
            Phase { is_dealt: false, .. } => "a node had no partitions, or kept some after it had gone",
            Phase { takeovers: 1.., .. } if !has_lost_nodes => "partitions were taken, and not handed over",
            Phase { name: "growth" | "zone lost", .. } if 2 * phase.moves > 3 * phase.necessary_moves => {
                "too many moves"
            }
            // One node's share, to relieve one that is short of capacity.
            Phase { name: "peak", moves: 17.., .. } => "partitions moved with no event",
            _ if phase.requests < 1000 || phase.mean_running_percent < 10 => "there was hardly any load",
            _ => continue,
        };
        return Err(format!("{}: {complaint}", phase.name));
    }
    // One fault can cost six times the necessary moves, so only their sum has a bound that any seed keeps.
    let moves: u64 = report.phases.iter().map(|phase| phase.moves).sum();
    let necessary: u64 = report.phases.iter().map(|phase| phase.necessary_moves).sum();
    if moves > 2 * necessary {
        Err(format!("{moves} moves, where {necessary} would have done"))
    } else {
        Ok(())
    }
}

#[test]
fn an_evening_fails_no_request_deposes_no_healthy_node_and_moves_few_partitions() {
    let mut failures = Vec::new();
    let run = |seed| EVENINGS[seed as usize].simulate(seed, false);
    run_seeds(0..EVENINGS.len() as u64, EVENINGS.len(), run, |report| {
        println!("seed {}: {:?}\n{}", report.seed, EVENINGS[report.seed as usize], Phase::HEADINGS);
        report.phases.iter().for_each(|phase| println!("{phase}"));
        failures.extend(judge(&report).err().map(|failure| format!("seed {}: {failure}", report.seed)));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// M14, M15: so far from the pool, each takeover lasts until the zone's silence has been noticed.
#[test]
fn slow_takeovers_from_a_lost_zone_depose_no_survivor() {
    let evening = Evening {
        weight: 200,
        load: 15,
        pool_delay_us: 50_000,
        patience_ms: 3000,
        loses_a_zone: true,
        ..Evening::USUAL
    };
    let reports = play(evening, 0..3);
    assert_eq!(Vec::from_iter(reports.iter().map(|it| it.takeovers_from_the_healthy)), [0; 3]);
}

/// As on rented machines: their speeds differ threefold, and round trips have a long tail.
const RENTED: Evening =
    Evening { weight: 200, uneven: 200, pool_delay_us: 2600, patience_ms: 5000, ..Evening::USUAL };

/// M2, M30: it took 7.7 and 10.1 s while each slow move halved its receiver's room.
#[test]
fn many_partitions_move_in_seconds_though_each_move_is_slow() {
    let evening = Evening {
        partitions: 2048,
        pool_jitter_us: 20_000,
        withheld: 15,
        load: 30,
        peak_seconds: 1,
        has_no_faults: true,
        ..RENTED
    };
    for phase in &play(evening, 0..1)[0].phases {
        assert!(phase.failed == 0 && phase.moving_time < Duration::from_secs(6), "{phase}");
    }
}

/// M7, M31: the slowest nodes kept clients waiting for over 4 s, however long the peak lasted.
#[test]
fn a_fleet_of_unequal_nodes_that_is_overloaded_becomes_level() {
    let evening = Evening {
        partitions: 1024,
        pool_jitter_us: 12_000,
        load: 80,
        peak_seconds: 10,
        stays_at_peak: true,
        ..RENTED
    };
    let night = play(evening, 0..1)[0].phases.last().cloned().unwrap();
    assert!(night.failed == 0 && night.p99 < Duration::from_secs(1), "{night}");
}

/// Side by side. Every answer must be right.
fn play(evening: Evening, seeds: Range<u64>) -> Vec<EveningReport> {
    let mut reports = Vec::new();
    run_seeds(
        seeds.clone(),
        seeds.count(),
        |seed| evening.simulate(seed, false),
        |report| {
            assert_eq!(report.verdict, Ok(()));
            reports.push(report);
            ControlFlow::Continue(())
        },
    );
    reports
}
