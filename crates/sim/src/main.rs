//! Runs ranges of seeds, or replays one.

use std::collections::{BTreeMap, BinaryHeap};
use std::io;
use std::ops::ControlFlow;
use std::process::ExitCode;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use clap::Parser;
use tenure_sim::{Evening, EveningReport, Phase, Recipe, Report, Run, hook_names, run_seeds, with_cover};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The near misses, which show what to mend before a seed fails.
const SLOWEST_SHOWN: usize = 5;
/// A seed usually takes about a second.
const OVERDUE: Duration = Duration::from_secs(60);

#[derive(Parser)]
#[command(about = "Simulates Tenure clusters under faults")]
enum Command {
    /// Runs a range of seeds, and lists the failures and the rare branches that none reached
    Run {
        #[command(flatten)]
        seeds: Seeds,
        /// [default: each seed chooses]
        #[arg(long, value_parser = Recipe::parser())]
        recipe: Option<Recipe>,
        #[command(flatten)]
        pool: Pool,
    },
    /// Prints one seed's story: faults, logs and requests, each with its time and thread
    Replay {
        seed: u64,
        /// [default: the one for the sabotage, or else the seed chooses]
        #[arg(long, value_parser = Recipe::parser())]
        recipe: Option<Recipe>,
        #[command(flatten)]
        pool: Pool,
        /// Breaks this safety rule, or several joined by `+`
        #[arg(long)]
        sabotage: Option<String>,
    },
    /// Takes a loaded fleet from 4 nodes to 16 and back through faults, and counts moves, late requests and pool bytes
    #[command(mut_arg("count", |count| count.default_value("1")))]
    #[group(skip)]
    Evening {
        #[command(flatten)]
        seeds: Seeds,
        #[command(flatten)]
        evening: Evening,
        /// Prints the nodes' logs too
        #[arg(long)]
        trace: bool,
    },
    /// Breaks each safety rule in turn, and looks for a seed that notices
    #[command(mut_arg("count", |count| count.default_value("10000")))]
    Sabotage {
        #[command(flatten)]
        seeds: Seeds,
        /// Only these rules
        rules: Vec<String>,
    },
}

#[derive(clap::Args)]
struct Pool {
    /// Unless the recipe allows only one number [default: two for three seeds in four]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=2))]
    copies: Option<u32>,
}

#[derive(clap::Args)]
struct Seeds {
    #[arg(long, default_value_t = 0)]
    from: u64,
    #[arg(long, default_value_t = 1000)]
    count: u64,
    /// Starts no seed after this long (for each rule, when sabotaging)
    #[arg(long, default_value_t = u64::MAX, hide_default_value = true)]
    seconds: u64,
    #[arg(long, default_value_t = std::thread::available_parallelism().map_or(1, usize::from))]
    threads: usize,
}

impl Seeds {
    fn run<T>(&self, run: impl Fn(u64) -> T + Sync, mut collect: impl FnMut(T) -> ControlFlow<()> + Send) {
        let (began, seeds) = (Instant::now(), self.from..self.from.saturating_add(self.count));
        run_seeds(seeds, self.threads, run, |report| {
            collect(report)?;
            if began.elapsed().as_secs() < self.seconds {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        });
    }
}

fn main() -> io::Result<ExitCode> {
    if !tenure_host::hooks::ENABLED {
        eprintln!("A release build has no hooks. Run the simulator without --release.");
        return Ok(ExitCode::FAILURE);
    }
    let passed = match Command::parse() {
        Command::Run { seeds, recipe, pool } => campaign(&seeds, recipe, pool.copies)?,
        Command::Evening { seeds, evening, trace } => evenings(&seeds, evening, trace),
        Command::Sabotage { seeds, rules } => sabotage(&seeds, rules)?,
        Command::Replay { seed, recipe, pool: Pool { copies }, sabotage } => {
            let usual = sabotage.as_deref().map_or(Run::new(seed), |rule| Run::exposing(seed, rule));
            let (recipe, copies) = (recipe.or(usual.recipe), copies.or(usual.copies));
            let report = Run { seed, recipe, copies, sabotage: sabotage.as_deref(), trace: true }.simulate();
            println!("{}", report.verdict.as_ref().err().map_or("passed", String::as_str));
            report.verdict.is_ok()
        }
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn first_line(text: &str) -> &str {
    text.lines().next().unwrap_or_default()
}

/// A run that spins at one simulated moment, or a long search for an order, would otherwise leave no trace.
fn named_if_overdue(seed: u64, run: impl FnOnce() -> Report) -> Report {
    let (_running, ended) = mpsc::channel::<()>();
    std::thread::spawn(move || {
        if ended.recv_timeout(OVERDUE) == Err(RecvTimeoutError::Timeout) {
            println!("seed {seed} is still running after {OVERDUE:?}");
        }
    });
    run()
}

fn campaign(seeds: &Seeds, recipe: Option<Recipe>, copies: Option<u32>) -> io::Result<bool> {
    let mut reached: BTreeMap<String, u64> =
        hook_names::probes()?.into_iter().map(|name| (name, 0)).collect();
    let (mut runs, mut failures, mut operations, mut simulated) = (0, 0, 0, Duration::ZERO);
    let (mut recoveries, mut needless) = (BinaryHeap::new(), BinaryHeap::new());
    let mut interrupted = BTreeMap::<&str, u64>::new();
    let run = |seed| named_if_overdue(seed, || Run { recipe, copies, ..Run::new(seed) }.simulate());
    seeds.run(run, |report| {
        recoveries.push((report.slowest_recovery, report.seed));
        needless.push((report.takeovers_from_the_healthy, report.seed));
        (runs, operations, simulated) =
            (runs + 1, operations + report.operations, simulated + report.simulated);
        report.probes.keys().for_each(|name| *reached.entry((*name).to_owned()).or_default() += 1);
        report.interrupted.iter().for_each(|name| *interrupted.entry(name).or_default() += 1);
        if let Err(failure) = report.verdict {
            failures += 1;
            let Report { seed, recipe, copies, .. } = report;
            println!("seed {seed} ({recipe:?}, {copies} copies) failed: {}", first_line(&failure));
        }
        ControlFlow::Continue(())
    });
    for (name, count) in &reached {
        let struck = match interrupted.get(name.as_str()) {
            Some(count) => format!(" (interrupted in {count})"),
            None if hook_names::is_milestone(name) => " (NOT INTERRUPTED)".into(),
            None => String::new(),
        };
        println!(
            "{:>11}  {name}{struck}",
            if *count == 0 { "NOT REACHED".into() } else { format!("{count} seeds") }
        );
    }
    for (span, seed) in std::iter::from_fn(|| recoveries.pop()).take(SLOWEST_SHOWN) {
        println!("seed {seed} took {span:.2?} to serve again");
    }
    needless.retain(|&(count, _)| count > 0);
    let worst = needless.peek().map(|(_, seed)| format!(", most in seed {seed}")).unwrap_or_default();
    let total: u64 = needless.iter().map(|(count, _)| count).sum();
    println!("{total} takeovers from healthy owners, in {} seeds{worst}", needless.len());
    println!(
        "{runs} seeds, {failures} failed; {operations} operations in {} simulated seconds; {} of {} probes reached",
        simulated.as_secs(),
        reached.values().filter(|&&count| count > 0).count(),
        reached.len()
    );
    Ok(failures == 0)
}

fn evenings(seeds: &Seeds, evening: Evening, trace: bool) -> bool {
    let (mut all_passed, mut moves) = (true, Vec::<(&str, u64, u64)>::new());
    let run = |seed| evening.simulate(seed, trace);
    seeds.run(run, |EveningReport { seed, verdict, phases, takeovers_from_the_healthy }| {
        let outcome = verdict.as_ref().err().map_or("every answer was right", String::as_str);
        println!("seed {seed}: {outcome}; {takeovers_from_the_healthy} takeovers from healthy owners");
        println!("{}", Phase::HEADINGS);
        for (index, phase) in phases.iter().enumerate() {
            println!("{phase}");
            moves.extend((index == moves.len()).then_some((phase.name, 0, 0)));
            moves[index].1 += phase.moves;
            moves[index].2 += phase.necessary_moves;
        }
        all_passed &= verdict.is_ok();
        ControlFlow::Continue(())
    });
    for (name, moves, necessary) in moves {
        let ratio =
            (necessary > 0).then(|| format!(", {:.2} times those needed", moves as f64 / necessary as f64));
        println!("{name}: {moves} moves in all{}", ratio.unwrap_or_default());
    }
    all_passed
}

fn sabotage(seeds: &Seeds, mut rules: Vec<String>) -> io::Result<bool> {
    if rules.is_empty() {
        rules.extend(hook_names::sabotages()?);
    }
    let mut all_caught = true;
    for rule in &rules {
        let (mut caught, mut runs) = (None, 0);
        let run = |seed| Run::expose(seed, rule).map(|failure| (seed, failure));
        seeds.run(run, |exposed| {
            runs += 1;
            caught = caught.take().or(exposed);
            if caught.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        match &caught {
            Some((seed, failure)) => {
                println!("{}: caught by seed {seed}: {}", with_cover(rule), first_line(failure))
            }
            None => println!("{rule}: NOT CAUGHT in {runs} seeds"),
        }
        all_caught &= caught.is_some();
    }
    Ok(all_caught)
}
