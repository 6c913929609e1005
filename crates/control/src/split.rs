//! Where a partition may be served while the network is split.
//!
//! Each side then has a planner of its own, finds the other side's nodes dead, and takes over the partitions whose
//! homes it can reach. Neither can learn who has the rest. But if a home and some nodes fell silent together, they
//! may be on the same side, and a client that reaches both is better off asking one of those nodes than waiting here.
//!
//! Both sides may reach a home that keeps no board, and would take its partitions from each other for ever. The side
//! without the first keeper gives way.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, hooks, now, random_below};
use tenure_pool::MemberId;

use crate::control::Shared;
use crate::{NodeId, State, View};

/// A node fell silent with a home if it was found dead at most this long before the home was given up.
const TOGETHER: Duration = Duration::from_secs(3);

/// How long a home is left to the other side. Its owners there may really die, and nothing here would show that.
const CESSION: Duration = Duration::from_millis(2500);
const FIRST_KEEPER: MemberId = MemberId(0);

#[derive(Default)]
pub struct FarSide {
    /// Until when.
    ceded_homes: BTreeMap<MemberId, Instant>,
    silent_homes: BTreeSet<MemberId>,
    /// The addresses that no live node has, and since when.
    vanished: BTreeMap<String, Instant>,
}

impl FarSide {
    pub fn note_silent_homes(&mut self, homes: BTreeSet<MemberId>, now: Instant) {
        if homes.is_empty() {
            self.vanished.retain(|_, since| now - *since < TOGETHER);
        }
        if !homes.contains(&FIRST_KEEPER) {
            self.ceded_homes.clear();
        }
        self.silent_homes = homes;
    }

    /// A partition that this worker took over has been taken from it in turn.
    pub fn note_loss(&mut self, home: MemberId, now: Instant) {
        let is_outranked = !self.vanished.is_empty() && self.silent_homes.contains(&FIRST_KEEPER);
        if is_outranked && home != FIRST_KEEPER {
            hooks::probe("control: a home was left to the other side of a split");
            self.ceded_homes.insert(home, now + CESSION);
        }
    }

    pub fn ceded_homes(&self, now: Instant) -> impl Iterator<Item = MemberId> {
        let is_split = !self.vanished.is_empty();
        self.ceded_homes.iter().filter(move |&(_, &until)| is_split && now < until).map(|(&home, _)| home)
    }

    /// A node that was leaving, or whose connection broke, `has_ended` and is on no side.
    fn note_plan(&mut self, old: &View, new: &View, has_ended: impl Fn(NodeId) -> bool, now: Instant) {
        for node in old.nodes().iter().filter(|node| !new.node(node.id).is_some_and(|node| node.alive)) {
            if node.workers.iter().any(|worker| worker.state == State::Active) && !has_ended(node.id) {
                self.vanished.insert(node.address.clone(), now);
            }
        }
        if !self.vanished.is_empty() {
            new.nodes()
                .iter()
                .filter(|node| node.alive)
                .for_each(|node| _ = self.vanished.remove(&node.address));
        }
    }

    #[inline]
    pub fn is_deserted(&self) -> bool {
        self.vanished.is_empty()
    }

    /// Any of them, because some may really be dead. One on the home's own host most likely died with it.
    pub fn node_near(&self, home: MemberId, home_address: &str) -> Option<&str> {
        fn host(address: &str) -> Option<&str> {
            Some(address.rsplit_once(':')?.0)
        }
        if !self.silent_homes.contains(&home) {
            return None;
        }
        let nodes = Vec::from_iter(self.vanished.keys().filter(|node| host(node) != host(home_address)));
        nodes.get(random_below(nodes.len().max(1) as u64) as usize).map(|node| node.as_str())
    }
}

pub async fn watch_plans(shared: Rc<Shared>) {
    let mut old = shared.log.view();
    loop {
        shared.log.changed.until(|| !Rc::ptr_eq(&old.plan.workers, &shared.log.view().plan.workers)).await;
        let new = shared.log.view();
        shared.far_side.borrow_mut().note_plan(&old, &new, |node| shared.suspects(node), now());
        old = new;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::Plan;
    use crate::worker::tests::worker;

    const HOME: MemberId = MemberId(1);

    fn view(state: State) -> View {
        View::new(Plan { workers: Rc::new([(7, Rc::new(worker(7, state)))].into()), ..Plan::empty(1) })
    }

    /// The node is found dead, and the home is given up `later_s`.
    fn far_side(last_state: State, has_ended: bool, later_s: u64) -> FarSide {
        let (mut far_side, later) = (FarSide::default(), Instant(0) + Duration::from_secs(later_s));
        far_side.note_plan(&view(last_state), &view(State::Dead), |_| has_ended, Instant(0));
        far_side.note_silent_homes([].into(), later);
        far_side.note_silent_homes([HOME].into(), later);
        far_side
    }

    #[test]
    fn only_the_side_without_the_first_keeper_gives_way_and_only_for_a_while() {
        let (mut split, shared_home) = (far_side(State::Active, false, 0), MemberId(3));
        split.note_loss(shared_home, Instant(0));
        assert_eq!(split.ceded_homes(Instant(0)).count(), 0);
        split.note_silent_homes([FIRST_KEEPER].into(), Instant(0));
        split.note_loss(shared_home, Instant(0));
        assert_eq!(Vec::from_iter(split.ceded_homes(Instant(0))), [shared_home]);
        assert_eq!(split.ceded_homes(Instant(0) + CESSION).count(), 0);
        split.note_silent_homes([shared_home].into(), Instant(0));
        assert_eq!(split.ceded_homes(Instant(0)).count(), 0);
    }

    #[test]
    fn only_a_node_that_fell_silent_with_the_home_is_named_and_only_until_it_is_back() {
        tenure_host::os::block_on(async {
            let mut split = far_side(State::Active, false, 1);
            split.note_silent_homes([HOME].into(), Instant(0) + 100 * TOGETHER);
            assert_eq!(split.node_near(HOME, "m:7100"), Some("n7:7000"));
            assert_eq!(split.node_near(MemberId(0), "m:7100"), None);
            assert_eq!(split.node_near(HOME, "n7:7100"), None);
            split.note_plan(&view(State::Dead), &view(State::Active), |_| false, Instant(0));
            assert_eq!(split.node_near(HOME, "m:7100"), None);

            assert_eq!(far_side(State::Active, false, 4).node_near(HOME, "m:7100"), None);
            assert_eq!(far_side(State::Active, true, 1).node_near(HOME, "m:7100"), None);
            assert_eq!(far_side(State::Leaving, false, 1).node_near(HOME, "m:7100"), None);
        })
        .unwrap();
    }
}
