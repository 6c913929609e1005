//! The named workloads: defaults for the flags, and their scripts.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::script::{Action, Event, Victim};
use crate::args::Workload;
use crate::history::{MILLISECOND, Micros, SECOND};
use crate::load::Profile;

pub struct Preset {
    workload: Workload,
    pub duration: Micros,
    pub rate: u64,
    pub keys: u64,
    pub skew: f64,
    pub writes: f64,
    pub deletes: f64,
    pub expiring: f64,
    pub absent: f64,
    pub stray_reads: f64,
    pub drift: Micros,
    pub hot_rate: u64,
    pub partitions: Option<u32>,
    pub cache_share: f64,
}

impl Preset {
    pub fn of(workload: Workload) -> Self {
        let steady = Self {
            workload,
            duration: 20 * SECOND,
            rate: 100_000,
            keys: 2_000_000,
            skew: 0.99,
            writes: 0.1,
            deletes: 0.0,
            expiring: 0.0,
            absent: 0.0,
            stray_reads: 0.0,
            drift: 0,
            hot_rate: 0,
            partitions: None,
            cache_share: 0.01,
        };
        match workload {
            Workload::Steady | Workload::Load => steady,
            Workload::Evening => Self { duration: 50 * SECOND, drift: 30 * SECOND, ..steady },
            Workload::HotKey => Self { rate: 200_000, hot_rate: 200_000, ..steady },
            Workload::Drivers => Self {
                duration: 30 * SECOND,
                rate: 120_000,
                keys: 400_000,
                writes: 5.0 / 6.0,
                cache_share: 1.0,
                ..steady
            },
            Workload::Chaos => Self {
                duration: 40 * SECOND,
                rate: 10_000,
                keys: 2_000,
                skew: 0.8,
                writes: 0.4,
                deletes: 0.03,
                expiring: 0.2,
                absent: 0.02,
                stray_reads: 0.1,
                partitions: Some(16),
                ..steady
            },
        }
    }

    pub fn profile(&self, duration: Micros) -> Profile {
        // Percent of the duration, and share of the peak. Load rises only once the fleet has.
        const EVENING: [(u64, f64); 6] = [(18, 0.25), (30, 0.5), (44, 0.5), (56, 1.0), (76, 1.0), (84, 0.25)];
        let points = if self.workload == Workload::Evening { &EVENING[..] } else { &[] };
        Profile(points.iter().map(|&(percent, share)| (duration * percent / 100, share)).collect())
    }

    pub fn events(&self, duration: Micros, fleet: usize, faults: bool, seed: u64) -> Vec<Event> {
        let at = |percent| duration * percent / 100;
        match self.workload {
            Workload::Steady | Workload::Load => Vec::new(),
            Workload::Evening => vec![
                Event::new(at(10), Action::Join, fleet),
                Event::new(at(36), Action::Join, 2 * fleet),
                Event::new(at(36) + 400 * MILLISECOND, Action::Kill, 1),
                Event::new(at(62), Action::Freeze, 1),
                Event::new(at(86), Action::Leave, 3 * fleet - usize::from(faults)),
            ],
            Workload::HotKey => {
                vec![Event { victim: Victim::HotOwner, ..Event::new(at(60), Action::Kill, 1) }]
            }
            Workload::Drivers => vec![
                Event::new(at(25), Action::Join, fleet),
                Event::new(at(55), Action::Kill, 1),
                Event::new(at(75), Action::Freeze, 1),
            ],
            Workload::Chaos => chaos(duration, fleet, &mut SmallRng::seed_from_u64(seed)),
        }
    }
}

/// Deals every kind of trouble once before any comes again. The fleet always returns to its size.
fn chaos(duration: Micros, fleet: usize, random: &mut SmallRng) -> Vec<Event> {
    use Action::{Cut, Freeze, Join, Kill, KillAll, Leave, Restart, RestartAll, RestartMemory};
    // A second action follows the first within moments, so that it strikes moves in progress.
    const TROUBLES: [&[Action]; 9] = [
        &[Join, Kill],
        &[Join, Leave],
        &[Join, Leave, Restart],
        &[Freeze],
        &[Freeze, RestartMemory],
        &[Cut],
        &[RestartMemory],
        &[KillAll],
        &[RestartAll],
    ];
    let (mut events, mut deck, mut at) = (Vec::new(), Vec::new(), SECOND / 2);
    while at + 2 * SECOND < duration {
        if deck.is_empty() {
            deck.extend(TROUBLES);
            deck.shuffle(random);
        }
        let count = random.random_range(1..=fleet.div_ceil(2));
        for &action in deck.pop().expect("the deck was just refilled") {
            let lasts = MILLISECOND
                * match action {
                    Join | Leave | Kill | Action::Shift => 0,
                    Freeze | Cut => random.random_range(200..2000),
                    Restart | RestartMemory | KillAll | RestartAll => random.random_range(0..400),
                };
            let count = if action == RestartMemory { 1 } else { count };
            let victim =
                if matches!(action, Join | KillAll | RestartAll) { Victim::Busiest } else { Victim::Random };
            events.push(Event { at, action, count, victim, lasts });
            at += random.random_range(10..400) * MILLISECOND;
        }
        at += random.random_range(1000..2200) * MILLISECOND;
    }
    events
}
