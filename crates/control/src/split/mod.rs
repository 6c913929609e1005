//! Where a partition may be served while the network is split.
//!
//! Each side then has a planner of its own, finds the other side's nodes dead, and takes over the partitions whose
//! homes it can reach. Neither can learn who has the rest. But if a home and some nodes fell silent together, they
//! may be on the same side, and a client that reaches both is better off asking one of those nodes than waiting here.
//!
//! Both sides may reach a home that keeps no board, and would take its partitions from each other for ever. So each
//! planner flies a [`flag`] there, and the side with the lesser plan, whose [`lookout`]s see that, gives way.
//!
//! A side with no keeper has no planner. Its workers serve the homes where no flag flies: see [`stand_in`].

mod flag;
mod lookout;
mod stand_in;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, host_and_port, now, random_below};
use tenure_pool::MemberId;

use crate::control::Shared;
use crate::{NodeId, State, View};
pub use flag::fly;
pub use lookout::{Lookout, doubt, look_out, plain_homes, watch};

/// A node fell silent with a home if it was found dead at most this long before the home was given up.
const TOGETHER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct FarSide {
    silent_homes: BTreeSet<MemberId>,
    /// The addresses that no live node has, and since when.
    vanished: BTreeMap<String, Instant>,
    /// Every other node's, while this worker reaches a home but no keeper, and so hears of nobody's silence.
    unheard: Vec<String>,
}

impl FarSide {
    fn note_silent_homes(&mut self, homes: BTreeSet<MemberId>, now: Instant) {
        if homes.is_empty() {
            self.vanished.retain(|_, since| now - *since < TOGETHER);
        }
        self.silent_homes = homes;
    }

    fn note_unheard(&mut self, addresses: Vec<String>) {
        self.unheard = addresses;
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

    fn seems_split(&self) -> bool {
        !self.vanished.is_empty() && !self.silent_homes.is_empty()
    }

    #[inline]
    pub fn is_deserted(&self) -> bool {
        self.vanished.is_empty() && self.unheard.is_empty()
    }

    /// Any of them, because some may really be dead. One on the home's own host most likely died with it.
    pub fn node_near(&self, home: MemberId, home_address: &str) -> Option<&str> {
        let host = |address| host_and_port(address).map(|(host, _)| host);
        if !self.silent_homes.contains(&home) {
            return None;
        }
        let nodes = Vec::from_iter(
            self.vanished.keys().chain(&self.unheard).filter(|node| host(node) != host(home_address)),
        );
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
