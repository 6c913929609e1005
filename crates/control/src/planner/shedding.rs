//! S41: evens out a hot slot's clients among its relays. Pure.
//!
//! A client's relay follows from a hash of its address, so with few addresses one relay gets several times its share. Its
//! weight is then halved, which sends about half its clients elsewhere and moves no others.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_host::{Instant, hooks};

use super::demand::Mean;
use crate::worker::NodeId;

/// A relay is crowded with this many times the mean share, if it has little capacity left.
const CROWDED: f64 = 1.9;
/// It must be so for this long, which is also enough for clients to follow the last change, and be reported.
const PATIENCE: Duration = Duration::from_millis(350);
/// One that has more of the slot than this most likely has one address, which would crowd any other as much.
const MOST_SHARE: f64 = 0.75;

#[derive(Default)]
pub struct Shedding {
    /// A relay, each time that it was halved.
    pub halved: Vec<NodeId>,
    records: BTreeMap<NodeId, Record>,
}

#[derive(Default)]
struct Record {
    rate: Mean,
    crowded_since: Option<Instant>,
}

/// What a relay has reported.
#[derive(Clone, Copy, Default)]
pub struct Burden {
    /// Of the slot.
    pub rate: f64,
    pub is_pressed: bool,
}

impl Shedding {
    /// A relay passes clients only to later ones, so one that is halved is put first.
    pub fn revise(
        &mut self,
        relays: &mut [NodeId],
        burden: impl Fn(NodeId) -> Burden,
        demand: f64,
        now: Instant,
    ) {
        self.halved.retain(|node| relays.contains(node));
        self.records.retain(|node, _| relays.contains(node));
        // M40: others' stalls crowd nobody, and nor does a backlog.
        let total = demand.max(relays.iter().map(|&node| burden(node).rate).sum());
        let crowding = CROWDED * total / relays.len() as f64..MOST_SHARE * total;
        let has_stayed_crowded = |&node: &NodeId| {
            let (Record { rate, crowded_since }, burden) =
                (self.records.entry(node).or_default(), burden(node));
            rate.note(burden.rate, now);
            let is_crowded =
                burden.is_pressed && crowding.contains(&burden.rate) && rate.value >= crowding.start;
            *crowded_since = is_crowded.then(|| crowded_since.unwrap_or(now));
            crowded_since.is_some_and(|since| now - since >= PATIENCE)
                || hooks::provoke("control: a relay counts as crowded")
        };
        let mut crowded = Vec::from_iter(relays.iter().copied().filter(has_stayed_crowded));
        // Addresses that are too heavy for any relay must not be passed round for ever.
        crowded.truncate(relays.len().saturating_sub(self.halved.len()));
        if !crowded.is_empty() {
            hooks::probe("control: a relay's weight was halved");
            relays.sort_by_key(|node| !crowded.contains(node));
            self.halved.extend(crowded);
            self.records.values_mut().for_each(|record| record.crowded_since = None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Relays 0 to 5 report these rates ten times a second. Returns their order, and those that were halved.
    fn after(rates: [f64; 6], is_pressed: bool, tenths: u64) -> [Vec<u128>; 2] {
        after_each(|_| rates, is_pressed, tenths)
    }

    fn after_each(rates: impl Fn(u64) -> [f64; 6], is_pressed: bool, tenths: u64) -> [Vec<u128>; 2] {
        let (mut shedding, mut relays) = (Shedding::default(), Vec::from_iter((0..6).map(NodeId)));
        for tenth in 0..=tenths {
            let burden = |node: NodeId| Burden { rate: rates(tenth)[node.0 as usize], is_pressed };
            shedding.revise(&mut relays, burden, 0.0, Instant(0) + Duration::from_millis(100 * tenth));
        }
        [relays, shedding.halved].map(|nodes| nodes.iter().map(|node| node.0).collect())
    }

    #[test]
    fn a_crowded_relay_is_halved_but_not_at_once_nor_for_ever() {
        let rates = [1.0, 2.0, 0.0, 4.0, 1.0, 1.0];
        assert_eq!(after(rates, true, 3)[1], []);
        assert_eq!(after(rates, true, 4), [vec![3, 0, 1, 2, 4, 5], vec![3]]);
        assert_eq!(after(rates, true, 1000)[1], [3; 6]);
    }

    #[test]
    fn backlogs_that_strike_relays_in_turn_halve_none() {
        let rates = |tenth| {
            std::array::from_fn(|node| if tenth >= 20 && node as u64 == tenth / 5 % 6 { 4.0 } else { 1.0 })
        };
        assert_eq!(after_each(rates, true, 300)[1], []);
    }

    #[test]
    fn one_that_copes_or_has_nearly_all_the_clients_is_left_alone() {
        assert_eq!(after([1.0, 2.0, 0.0, 4.0, 1.0, 1.0], false, 100)[1], []);
        assert_eq!(after([0.0, 9.0, 0.0, 0.0, 1.0, 0.0], true, 100)[1], []);
        assert_eq!(after([0.0; 6], true, 100)[1], []);
    }
}
