//! The quick set: every recipe passes, a seed replays, and every broken rule is noticed.

use std::ops::ControlFlow;
use std::sync::Mutex;

use tenure_sim::{Recipe, Run, hook_names, run_seeds};

const SEEDS_PER_RECIPE: u64 = 4;
/// A search stops at the first seed that notices, which is nearly always among the first few.
const MOST_SEEDS_PER_SABOTAGE: u64 = 400;

/// At least one for each rule. `tenure-sim sabotage` also tries the variants that take longer to notice.
const SABOTAGES: &[&str] = &[
    "D1",
    "D1.blank",
    "D2",
    "D2.lead",
    "S240",
    "S240.changed",
    "D3",
    "D7",
    "S1.mismatch",
    "S210.number",
    "S211.order",
    "S212.order",
    "C2.view",
    "S2",
    "S3.append",
    "S4.half",
    "S4.lease",
    "S4.refused",
    "S5.place",
    "S5.root",
    "S5.resolve",
    "S6.load",
    "S6.overtaken",
    "S7.pointer",
    "S8.generation",
    "S9.boot",
    "S9.bound",
    "S10",
    "S10.index",
    "S11",
    "S11.field",
    "S48",
    "S49",
    "S49.feed",
    "S51",
    "S11.own_clock",
    "S11.paused",
    "S111",
    "H25",
    "H30",
    "H31",
    "S123",
    "S124",
    "S125",
    "S12.final",
    "S15",
    "S15.giver",
    "S15.heir",
    "S15.keepers",
    "S15.probation",
    "S15.afresh",
    "S15.migrate",
    "S15.prompt",
    "S15.twice",
    "S16",
    "S16.order",
    "S16.resend",
    "S17",
    "S17.count",
    "S17.listed",
    "S18",
    "S18.floor",
    "S18.loose",
    "S18.undone",
    "S20",
    "S145",
    "S146",
    "S280",
    "S290",
    "S301",
    "S21",
    "S33.session",
    "S33.place",
    "S99",
    "S34.next",
    "S34.gap",
    "S35.backlog",
    "S93",
    "S35.gap",
    "S119",
    "S141",
    "S142",
    "S135",
    "S39",
    "S135.gap",
    "S155",
    "S97",
    "S156",
    "S36.unknown",
    "S36.script",
    "S320",
    "S63.given_up",
    "S46",
    "S89",
    "S90",
    "S54",
    "S63.unchanged",
    "S70",
    "S71",
    "S72",
    "S73",
    "S74.silent",
    "S74.stale",
    "S315",
    "S47.blocked",
    "S47.exec",
    "S47.script",
    "S21.refused",
    "S22",
    "S22.gone",
    "S27",
    "S28",
    "S23",
    "S24",
    "S25",
    "S25.wait",
    "S25.long",
    "S41",
    "M41",
    "S44",
    "S107",
    "S107.order",
    "S107.reply",
    "S107.steady",
    "S108",
    "S110",
    "S26",
    "S19.committed",
    "S19.graves",
    "S19.mark",
    "S19.pending",
    "S40.gap",
    "S40.heir",
    "H1",
    "H1.again",
    "H1.whole",
    "H12",
    "H13",
    "H2",
    "H2.stay",
    "H21",
    "H3",
    "H3.bound",
    "H3.hold",
    "H23",
    "H5",
    "T10",
    "S182",
    "T11",
    "T13",
    "S30.count",
    "S30.doubt",
    "S31",
    "S231",
    "S200",
    "C1.one",
    "C2.lease",
    "C2.migrate",
    "C2.trust",
    "C3.any",
    "C3.look",
    "C3.revoke",
    "C4.run",
    "C4.unasked",
    "C5.giver",
    "C6.boot",
    "C6.one",
    "C7.believed",
    "C8.again",
    "C8.complete",
    "C8.untrusted",
    "C9",
    "C10.short",
    "C11.sent",
    "C11.waits",
    "C12.early",
    "C12.one",
    "C12.untrusted",
    "C13.check",
    "C13.dropped",
    "C13.early",
    "C13.index",
    "C13.log",
    "C13.newcomer",
    "C13.order",
    "C13.primed",
    "C13.stale",
    "C13.unheard",
    "C13.unpublished",
    "C14",
    "C14.alone",
    "C14.counts",
    "C14.firm",
    "C14.ignored",
    "C14.lifted",
    "C15",
    "C15.fresh",
    "C17",
    "M3.root",
    "M3.unread",
    "M12",
    "M4",
    "M4.alone",
    "M5",
    "C14.refused",
    "C18",
    "C19",
    "C20.alone",
    "C20.dropped",
    "C21.shared",
    "C21.swept",
    "C24",
    "C20.stale",
    "C24.third",
    "C27",
    "C28",
    "C29",
    "C30",
    "C33",
    "C34",
    "C45",
    "C46",
    "C47",
    "C48",
    "C61",
    "C61.late",
    "C61.lease",
    "C61.unseen",
    "C62",
    "C62.unread",
    "C62.furthest",
    "C63",
    "C63.giver",
    "C65",
    "C65.whole",
    "C66",
    "C70.between",
    "C70.open",
    "C70.stale",
    "C71",
    "C71.lost",
    "C72",
    "C73",
    "C80",
    "C80.heir",
    "C80.unread",
    "C81",
    "C82",
    "C83",
    "C83.repair",
    "C84",
    "C85",
    "C26",
    "C26.alias",
    "C26.history",
    "C26.root",
    "C26.watch",
];

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[test]
fn every_recipe_keeps_the_promises() {
    let recipes: Vec<_> = Recipe::all().collect();
    let recipe = |seed: u64| recipes[seed as usize % recipes.len()];
    let copies = |seed: u64| (seed as usize / recipes.len()) as u32 % 2 + 1;
    let mut failures = Vec::new();
    run_seeds(
        0..SEEDS_PER_RECIPE * recipes.len() as u64,
        cores(),
        |seed| Run { recipe: Some(recipe(seed)), copies: Some(copies(seed)), ..Run::new(seed) }.simulate(),
        |report| {
            let run = format!("seed {}, {:?}, {} copies", report.seed, report.recipe, report.copies);
            failures.extend(report.verdict.err().map(|failure| format!("{run}: {failure}")));
            ControlFlow::Continue(())
        },
    );
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_slow_disk_deposes_nobody() {
    let mut blamed = Vec::new();
    run_seeds(
        0..16,
        cores(),
        |seed| Run { recipe: Some(Recipe::SlowDisks), ..Run::new(seed) }.simulate(),
        |report| {
            blamed.extend((report.takeovers_from_the_healthy > 0).then_some(report.seed));
            ControlFlow::Continue(())
        },
    );
    assert_eq!(blamed, [0; 0]);
}

#[test]
fn a_seed_replays_exactly_on_any_thread() {
    let mut reports = Vec::new();
    run_seeds(
        0..8,
        cores(),
        |turn| Run::new(turn % 4).simulate(),
        |report| {
            reports.push(report);
            ControlFlow::Continue(())
        },
    );
    reports.sort_by_key(|report| report.seed);
    assert!(reports.chunks(2).all(|pair| pair[0] == pair[1] && pair[0].operations > 0), "{reports:#?}");
    assert_ne!(reports[0].fingerprint, reports[2].fingerprint);
}

#[test]
fn breaking_any_rule_is_noticed() {
    let hooked = hook_names::sabotages().unwrap();
    assert!(SABOTAGES.iter().all(|rule| hooked.contains(*rule)), "nothing can break one of the rules");
    let (missed, count) = (Mutex::new(SABOTAGES.to_vec()), SABOTAGES.len() as u64);
    // Seed by seed, so that the threads spend their time on the rules that are left.
    let attempt = |number| {
        let (seed, rule) = (number / count, SABOTAGES[(number % count) as usize]);
        let is_left = missed.lock().unwrap().contains(&rule);
        if is_left && Run::expose(seed, rule).is_some() {
            println!("{rule}: seed {seed}");
            missed.lock().unwrap().retain(|&other| other != rule);
        }
    };
    run_seeds(0..MOST_SEEDS_PER_SABOTAGE * count, cores(), attempt, ControlFlow::Continue);
    assert_eq!(missed.into_inner().unwrap(), [""; 0]);
}
