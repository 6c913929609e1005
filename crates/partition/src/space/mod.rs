//! The pool's free space, as one worker sees it.
//!
//! There is no allocator to ask and no shared free list: each segment's header says who holds it. A worker
//! keeps sampling headers ([`survey`]), and that one activity finds free segments to claim, measures how
//! full each memory node is, and sweeps up what crashes have left behind. What follows from that is one [`verdict`].

mod balance;
mod candidates;
mod claim;
mod demand;
mod drift;
mod free;
mod headers;
mod holdings;
mod owed;
mod pairs;
mod reserve;
mod shares;
mod shedding;
mod stranding;
mod survey;
#[cfg(test)]
pub(crate) mod testing;
mod throttle;
mod verdict;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use rustc_hash::FxHashSet;
use tenure_host::{now, spawn};
use tenure_pool::{Health, MemberId, PartitionId};

use self::balance::Balance;
pub(crate) use self::claim::{Claimant, Claimed};
pub(crate) use self::demand::Demand;
pub(crate) use self::drift::{Advance, Withheld};
pub(crate) use self::headers::all_headers;
pub use self::headers::used_segments;
pub(crate) use self::reserve::quota;
use self::survey::Knowledge;
use self::throttle::Throttle;
pub(crate) use self::throttle::{Promise, Purpose};
pub(crate) use self::verdict::Room;
use self::verdict::{Accounts, Circumstances};
use crate::Partition;
use crate::segments::Segments;

impl Partition {
    pub(crate) fn claimant(&self) -> Claimant {
        Claimant { partition: self.id, epoch: self.epoch() }
    }
}

pub(crate) struct Space {
    segments: Rc<Segments>,
    members: RefCell<BTreeMap<MemberId, Rc<Knowledge>>>,
    /// The partitions whose orphans this worker may sweep: those it has fenced (S8).
    fenced: RefCell<BTreeMap<PartitionId, Weak<Partition>>>,
    balance: Balance,
    throttle: Throttle,
    accounts: RefCell<Accounts>,
    density: owed::Density,
    others: holdings::OthersHoldings,
    /// Those that are under way.
    pub cycles: Cell<usize>,
    /// By how many those are to stay below the most, since one found no room.
    pub cycles_forgone: Cell<usize>,
    full: Cell<bool>,
    /// From when cleaning leaves no room for copies in different zones, until some is seen again.
    are_zones_full: Cell<bool>,
    /// The generation of each [`Claimed`].
    unreached: RefCell<FxHashSet<u64>>,
}

impl Space {
    pub fn start(segments: Rc<Segments>) -> Rc<Space> {
        let space = Rc::new(Space {
            segments,
            members: RefCell::default(),
            fenced: RefCell::default(),
            balance: Balance::default(),
            throttle: Throttle::default(),
            accounts: RefCell::default(),
            density: Default::default(),
            others: Default::default(),
            cycles: Cell::new(0),
            cycles_forgone: Cell::default(),
            full: Cell::new(false),
            are_zones_full: Cell::new(false),
            unreached: RefCell::default(),
        });
        spawn(survey::patrol(Rc::downgrade(&space)));
        space
    }

    /// S179: whoever needs to know whether space is short asks this.
    pub fn room(&self, members: &[MemberId]) -> Room {
        let (pool, accounts, now) = (&self.segments.pool, *self.accounts.borrow(), now());
        let circumstances = Circumstances {
            now,
            cycles: self.cycles.get(),
            is_held: self.holds_room(),
            // It matters only in a shortage, and takes a look at every member.
            is_outage: accounts.shortage_began(now).is_some()
                && pool.members().into_iter().any(|member| pool.health(member) != Health::Sound),
        };
        Room::judge(members.iter().map(|&member| self.samples(member)), &accounts, circumstances)
    }

    pub fn room_on(&self, member: MemberId) -> Room {
        self.room(&[member])
    }

    /// By the worst of all the members.
    pub fn room_in_pool(&self) -> Room {
        self.room(&self.segments.pool.members())
    }

    pub fn is_full(&self) -> bool {
        self.full.get()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tenure_host::now;
    use tenure_host::os::block_on;
    use tenure_memory::testing::TestNode;
    use tenure_pool::{Options, Pool, add_member, init};
    use tenure_verbs::Secrets;

    use super::testing::CLAIMANT;
    use super::*;
    use crate::{format_member, found_member};

    #[test]
    fn a_new_worker_spills_to_the_member_that_was_added() {
        let nodes = [(); 3].map(|()| TestNode::start(16 << 20));
        let (addresses, secrets) =
            (nodes.each_ref().map(|node| node.address().to_string()), Secrets::default());
        let test = async move {
            let founders = &addresses[..2];
            init(founders, &secrets, &Options { copies: 1, ..Options::default() }, found_member)
                .await
                .unwrap();
            let pool = Pool::open(founders, &secrets).await.unwrap();
            let added = add_member(&pool, &addresses[2], None, format_member).await.unwrap();
            let space = Space::start(Rc::new(Segments::new(pool.clone())));
            space
                .knowledge(pool.seats(CLAIMANT.partition)[0])
                .exhausted_at
                .set(Some(now() + Duration::from_secs(60)));
            let claimed = space.claim_anywhere(CLAIMANT, 1).await;
            assert_eq!(claimed[0].cursor().segment.members()[..], [added]);
        };
        block_on(test).unwrap();
    }
}
