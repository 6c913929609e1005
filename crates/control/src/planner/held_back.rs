//! M31: what clients would ask of a saturated worker, if it could serve them. Pure.
//!
//! Its rates show only its capacity, so one with three shares would seem to have one. But hashing gives every worker's
//! median partition about the same requests. What that one lacks is held back, from each of the worker's partitions.

use std::collections::{BTreeMap, BTreeSet};

use tenure_host::hooks;

use crate::worker::CellId;

/// Of the usual rate. Above this, the difference may be chance.
const HELD_BACK: f32 = 0.7;

/// `loads` has each measured partition's owner and load.
pub fn add_what_is_held_back<'a>(
    loads: impl Iterator<Item = (CellId, &'a mut f32)>,
    saturated: &BTreeSet<CellId>,
) {
    if saturated.is_empty() || hooks::sabotaged("steering: M31") {
        return;
    }
    let mut workers = BTreeMap::<_, Vec<_>>::new();
    loads.for_each(|(owner, load)| workers.entry(owner).or_default().push(load));
    let medians = Vec::from_iter(workers.values().filter_map(|loads| median(loads.iter().map(|it| **it))));
    let Some(usual) = median(medians.iter().copied()) else { return };
    for ((cell, loads), own) in workers.into_iter().zip(medians) {
        if saturated.contains(&cell) && own < HELD_BACK * usual {
            hooks::probe("control: a saturated worker's load was raised");
            loads.into_iter().for_each(|load| *load += usual - own);
        }
    }
}

/// The greater, if there are two.
fn median(values: impl Iterator<Item = f32>) -> Option<f32> {
    let mut values = Vec::from_iter(values);
    let middle = values.len() / 2;
    (middle < values.len()).then(|| *values.select_nth_unstable_by(middle, f32::total_cmp).1)
}
