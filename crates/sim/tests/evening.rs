//! What holds of a loaded fleet that grows, fails and shrinks. journal/simulated-processor.md has the figures behind the bounds.

use std::ops::ControlFlow;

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
    let mut outcomes = Vec::new();
    run_seeds(
        0..3,
        3,
        |seed| evening.simulate(seed, false),
        |report| {
            outcomes.push((report.verdict, report.takeovers_from_the_healthy));
            ControlFlow::Continue(())
        },
    );
    assert_eq!(outcomes, vec![(Ok(()), 0); 3]);
}
