//! Checks each search against the moves that might have come before it.
//!
//! Every driver that it found must have been in that place at some instant of the search, and none that it left out may have been
//! nearer throughout. Each finding is also a read of that driver's key, which must be linearizable with all the others.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use rayon::prelude::*;

use super::{Findings, Rules};
use crate::history::{History, Kind, Outcome, Record, SECOND, Search, WriteId, seconds};
use crate::load::{Keys, NEAREST, Place, RADIUS_METRES};

const NEVER: u32 = u32::MAX;
/// Drivers whose distances differ by less may come in either order.
const TIE_METRES: f64 = 0.01;
const EPOCH: u32 = 4 * SECOND as u32;
const ROW_STEPS: u16 = 512;

/// A driver in one place.
struct Stay {
    driver: u32,
    write: WriteId,
    place: Place,
    sent: u32,
    /// [`NEVER`] if its outcome is unknown.
    acknowledged: u32,
    /// By then a later move had been acknowledged.
    over: u32,
    /// The latest `over` of this stay and the driver's earlier ones.
    all_over: u32,
    /// Of the searches that found it.
    first_end: AtomicU32,
    last_start: AtomicU32,
}

impl Stay {
    fn new(driver: u32, write: WriteId, sent: u32, acknowledged: u32) -> Stay {
        let (place, first_end, last_start) = (Place::of_driver(driver, write), NEVER.into(), 0.into());
        Stay { driver, write, place, sent, acknowledged, over: NEVER, all_over: NEVER, first_end, last_start }
    }

    /// One read that tells a register as much as all the searches that found it.
    fn as_read(&self) -> Option<Record> {
        let (sent, ended) = (self.last_start.load(Relaxed), self.first_end.load(Relaxed));
        let (write, key, kind, outcome) = (self.write, self.driver, Kind::Search, Outcome::Done);
        (ended != NEVER).then_some(Record {
            write,
            key,
            due: sent,
            sent,
            ended,
            slot: 0,
            node: 0,
            kind,
            outcome,
            timed: false,
            retried: false,
        })
    }
}

/// The zone, the epoch, the row, and the steps to the east.
type Spot = (u32, u32, u16, u16);

struct Moves {
    keys: Keys,
    /// By driver, and then by when they were sent.
    stays: Vec<Stay>,
    /// Where each driver's stays are.
    of_driver: Vec<Range<usize>>,
    /// Each acknowledged stay, in each epoch that it may last into.
    spots: Vec<(Spot, u32)>,
}

/// Returns what is wrong, and the reads that the searches amount to.
pub fn check_searches(
    keys: Keys,
    histories: &[History],
    searches: &[Search],
    rules: &Rules,
) -> (Findings, History) {
    let Some(end) = searches.iter().map(|search| search.ended).max() else { return Default::default() };
    let moves = Moves::of(keys, histories, rules, end);
    let findings = searches.par_iter().fold(Findings::default, |mut findings, search| {
        if let Err(fault) = moves.check_found(search).and_then(|()| moves.check_left_out(search)) {
            let (sent, ended) = (seconds(search.sent.into()), seconds(search.ended.into()));
            findings
                .add_wrong_answer(search.key, format!("the search from {sent:.6} s to {ended:.6} s {fault}"));
        }
        findings
    });
    let (findings, mut reads) = (findings.reduce(Findings::default, Findings::merge), History::default());
    moves.stays.iter().filter_map(Stay::as_read).for_each(|read| reads.push(read));
    (findings, reads)
}

impl Moves {
    fn of(keys: Keys, histories: &[History], rules: &Rules, end: u32) -> Moves {
        let mut stays =
            Vec::from_iter((0..keys.ordinary).map(|driver| Stay::new(driver, WriteId::LOADED, 0, 0)));
        stays.extend(
            rules.keys_loaded_in_doubt.iter().map(|&driver| Stay::new(driver, WriteId::LOADED, 0, NEVER)),
        );
        stays.extend(histories.iter().flat_map(History::iter).filter_map(|record| {
            let acknowledged = match (record.kind, record.outcome) {
                (Kind::Write, Outcome::Done) => record.ended,
                (Kind::Write, Outcome::Unknown | Outcome::Garbled) => NEVER,
                _ => return None,
            };
            Some(Stay::new(record.key, record.write, record.sent, acknowledged))
        }));
        stays.par_sort_unstable_by_key(|stay| (stay.driver, stay.sent));
        let (mut of_driver, mut spots) = (Vec::<Range<usize>>::new(), Vec::new());
        for own in stays.chunk_by_mut(|one, other| one.driver == other.driver) {
            let first = of_driver.last().map_or(0, |last| last.end);
            of_driver.push(first..first + own.len());
            note_ends(own);
        }
        for (stay, index) in stays.iter().zip(0..).filter(|(stay, _)| stay.acknowledged != NEVER) {
            let (zone, Place([east, north])) = (keys.zone_of(stay.driver), stay.place);
            let epochs = stay.sent / EPOCH..=stay.over.min(end) / EPOCH;
            spots.extend(epochs.map(|epoch| ((zone, epoch, north / ROW_STEPS, east), index)));
        }
        spots.par_sort_unstable();
        Moves { keys, stays, of_driver, spots }
    }

    /// Those that the search may have met.
    fn possible(&self, driver: u32, search: &Search) -> impl Iterator<Item = &Stay> {
        let own = &self.stays[self.of_driver[driver as usize].clone()];
        let recent = &own[own.partition_point(|stay| stay.all_over < search.sent)..];
        recent.iter().take_while(|stay| stay.sent <= search.ended).filter(|stay| stay.over >= search.sent)
    }

    fn check_found(&self, search: &Search) -> Result<(), String> {
        for &(driver, place) in search.found() {
            let mut there = self.possible(driver, search).filter(|stay| stay.place == place);
            let stay = there
                .next()
                .ok_or_else(|| format!("found driver {driver} where they could not have been"))?;
            if there.next().is_none() {
                stay.first_end.fetch_min(search.ended, Relaxed);
                stay.last_start.fetch_max(search.sent, Relaxed);
            }
        }
        Ok(())
    }

    fn check_left_out(&self, search: &Search) -> Result<(), String> {
        let farthest = search.found().get(NEAREST - 1).map(|&(_, place)| search.centre.metres_to(place));
        let reach = farthest.unwrap_or(RADIUS_METRES.into()) - TIE_METRES;
        let (zone, epoch) = (self.keys.zone_of(search.key), search.sent / EPOCH);
        let [Place([west, south]), Place([east, north])] = search.centre.bounds(reach);
        for row in south / ROW_STEPS..=north / ROW_STEPS {
            let spots =
                &self.spots[self.spots.partition_point(|(spot, _)| *spot < (zone, epoch, row, west))..];
            for &(_, index) in spots.iter().take_while(|(spot, _)| *spot <= (zone, epoch, row, east)) {
                let driver = self.stays[index as usize].driver;
                if search.found().iter().all(|&(found, _)| found != driver)
                    && self.possible(driver, search).all(|stay| search.centre.metres_to(stay.place) < reach)
                {
                    return Err(format!(
                        "left out driver {driver}, who was nearer than {reach:.2} m throughout"
                    ));
                }
            }
        }
        Ok(())
    }
}

/// For one driver's stays.
fn note_ends(stays: &mut [Stay]) {
    let mut soonest_from = vec![NEVER; stays.len() + 1];
    for (index, stay) in stays.iter().enumerate().rev() {
        soonest_from[index] = stay.acknowledged.min(soonest_from[index + 1]);
    }
    let mut all_over = 0;
    for index in 0..stays.len() {
        let over = soonest_from[stays.partition_point(|later| later.sent <= stays[index].acknowledged)];
        all_over = over.max(all_over);
        (stays[index].over, stays[index].all_over) = (over, all_over);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::check;
    use crate::load::Part;

    const KEYS: Keys = Keys { ordinary: 3000, hot: 0, group: 1, part: Part { index: 0, count: 1 }, zones: 1 };
    const CENTRE: Place = Place([1 << 15; 2]);

    fn moved() -> WriteId {
        WriteId::NONE.next(100)
    }

    /// All drivers, nearest first, with or without the move of one.
    fn ranking(mover: Option<u32>) -> Vec<(u32, Place)> {
        let write = |driver| if mover == Some(driver) { moved() } else { WriteId::LOADED };
        let mut all = Vec::from_iter(
            (0..KEYS.ordinary).map(|driver| (driver, Place::of_driver(driver, write(driver)))),
        );
        all.sort_by_key(|&(_, place)| CENTRE.metres_to(place).to_bits());
        all
    }

    fn search((sent, ended): (u32, u32), found: &[(u32, Place)]) -> Search {
        let (count, mut drivers) = (found.len().min(NEAREST), [Default::default(); NEAREST]);
        drivers[..count].copy_from_slice(&found[..count]);
        Search { key: 0, sent, ended, centre: CENTRE, count: count as u8, drivers }
    }

    /// The nearest driver's move is sent at 100, and ends at 200.
    fn is_right(outcome: Outcome, searches: &[Search]) -> bool {
        let (write, key, kind, mut history) = (moved(), ranking(None)[0].0, Kind::Write, History::default());
        history.push(Record {
            write,
            key,
            due: 100,
            sent: 100,
            ended: 200,
            slot: 0,
            node: 0,
            kind,
            outcome,
            timed: true,
            retried: false,
        });
        let rules = Rules { first_absent_key: KEYS.ordinary, loaded: true, ..Rules::default() };
        let (findings, reads) = check_searches(KEYS, std::slice::from_ref(&history), searches, &rules);
        findings.merge(check(vec![history, reads], &rules).0).wrong_keys == 0
    }

    #[test]
    fn a_search_sees_a_move_from_some_instant_on_and_leaves_nobody_out() {
        let before = ranking(None);
        let after = ranking(Some(before[0].0));
        let (early, first, second, late) = ((10, 20), (110, 120), (130, 140), (210, 220));
        let usual =
            [search(early, &before), search(first, &before), search(second, &after), search(late, &after)];
        assert!(is_right(Outcome::Done, &usual));
        assert!(is_right(Outcome::Unknown, &[search(late, &before)]));
        assert!(!is_right(Outcome::Done, &[search(late, &before)]), "stale");
        assert!(!is_right(Outcome::Done, &[search(early, &after)]), "premature");
        assert!(!is_right(Outcome::Done, &[search(first, &after), search(second, &before)]), "undone");
        assert!(!is_right(Outcome::Done, &[search(first, &before[1..])]), "the mover is missing");
        assert!(!is_right(Outcome::Done, &[search(early, &before[..NEAREST - 1])]), "too few");
    }
}
