//! C34: a process does not mix disks that may be of two pools.
//!
//! An unproven alias may lead to a copy, and so may a given address at which no member has answered. The directory's
//! addresses would then lead to the original. Which of those answer, and how soon, says nothing of which is the pool. So the
//! side is chosen by `--pool`, and if that names both, the operator must record the moves.
//!
//! C48: a worker uses no unproven alias at all. A copy bears no trace of what its original has been told since.

use std::rc::Rc;

use futures_util::future::try_join_all;
use tenure_host::hooks;
use tenure_verbs::Link;

use crate::member::Member;
use crate::{MemberId, Pool, PoolError};

/// Why a member is looked for where it is.
#[derive(Clone, Copy, PartialEq)]
enum Way {
    /// A given address leads there, and so does the directory's.
    Named,
    /// An unproven alias.
    Alias,
    /// Only the directory's address, since the given one has a twin.
    Twin,
    /// Only the directory's address.
    Unnamed,
    /// It tells nothing of sides: it is lost or declared, or has come since the process started.
    Neutral,
}

impl Member {
    fn way(&self) -> Way {
        match () {
            _ if self.is_lost() || self.is_declared.get() => Way::Neutral,
            _ if self.has_unproven_alias() => Way::Alias,
            _ if self.has_rival() => Way::Twin,
            _ if *self.address() != self.entry.borrow().address => Way::Named,
            _ if *self.first_address.borrow() != Some(self.address()) => Way::Neutral,
            _ if self.was_unnamed.get() => Way::Unnamed,
            _ => Way::Named,
        }
    }
}

impl Pool {
    /// For every command but `move-memory`, which must reach moves that have yet to be recorded.
    pub fn keep_to_one_side(&self) {
        // It overlaps those parts of C26, and would hide their absence.
        let is_overlapped = hooks::sabotaged("C26") || hooks::sabotaged("C26.alias");
        self.0.keeps_to_one_side.set(!(is_overlapped || hooks::sabotaged("C34")));
        self.leave_other_side();
    }

    /// C48: for a handle that serves clients, or acts with no operator.
    pub(crate) fn keep_to_recorded_disks(&self) {
        self.0.needs_proof_of_aliases.set(!hooks::sabotaged("C48"));
        self.keep_to_one_side();
    }

    /// C43: for a command whose operator has said where this member's disk is.
    pub fn declare(&self, id: MemberId) {
        _ = self.member(id).map(|member| member.is_declared.set(true));
    }

    /// For a private handle with the same members.
    pub(crate) fn take_side_of(&self, pool: &Pool) {
        self.0.keeps_to_one_side.set(pool.0.keeps_to_one_side.get());
        self.0.unexplained_addresses.replace(pool.0.unexplained_addresses.borrow().clone());
        for (own, member) in self.0.members.borrow().values().zip(pool.0.members.borrow().values()) {
            own.moves.replace(member.moves.borrow().clone());
            own.unproven_alias.replace(member.unproven_alias.borrow().clone());
            own.first_address.replace(member.first_address.borrow().clone());
            own.was_unnamed.set(member.was_unnamed.get());
            own.is_declared.set(member.is_declared.get());
        }
    }

    /// C43: before a change that cannot be undone. Fails if disks of both sides answer, and keeps to one from then on.
    pub async fn insist_on_one_side(&self) -> Result<(), PoolError> {
        self.keep_to_one_side();
        let members = Vec::from_iter(self.0.members.borrow().values().cloned());
        if members.iter().any(|member| self.is_barred(member)) {
            self.compare_aliases().await;
        }
        self.insist_on_not_superseded()?;
        let judge = async |member: &Rc<Member>| {
            if let Some(rival) = member.rival().filter(|_| member.way() == Way::Twin) {
                let cause =
                    format!("--pool has a copy of its disk, at {rival}. Stop one, and correct --pool");
                return Err(member.unreachable(cause));
            }
            let answers = self.is_barred(member) && self.is_served_at(member.id, &member.address()).await;
            if answers { self.insist_on_not_barred(member) } else { Ok(()) }
        };
        try_join_all(members.iter().map(judge)).await.map(drop)
    }

    /// For drills of C15, which must hold even if a worker reaches a twin.
    pub fn mix_sides(&self) {
        self.0.keeps_to_one_side.set(false);
    }

    /// Those that this process has reached only at an address that the directory lacks.
    pub fn unrecorded_members(&self) -> Vec<MemberId> {
        self.found_by(Way::Alias).iter().map(|member| member.id).collect()
    }

    /// `link` has just been made to the member.
    pub(crate) async fn insist_on_own_side(&self, member: &Member, link: &Link) -> Result<(), PoolError> {
        if self.is_barred(member) && member.has_unproven_alias() {
            self.compare_alias(member, link).await;
        }
        if self.is_barred(member) {
            self.compare_aliases().await;
        }
        self.insist_on_not_barred(member)
    }

    pub(crate) fn insist_on_not_barred(&self, member: &Member) -> Result<(), PoolError> {
        if !self.is_barred(member) {
            return Ok(());
        }
        self.insist_on_use_of(member)?;
        hooks::probe("pool: kept to one side");
        let describe = |member: &Rc<Member>| {
            let (id, listed) = (member.id, &member.entry.borrow().address);
            match member.has_unproven_alias().then(|| member.address()).or(member.rival()) {
                Some(given) => {
                    format!("memory node {id} is recorded at {listed}, and --pool has it at {given}")
                }
                None => format!("memory node {id} is recorded at {listed}, which --pool lacks"),
            }
        };
        let doubted =
            Some(self.apart()).filter(|apart| !apart.is_empty()).unwrap_or_else(|| self.found_by(Way::Alias));
        Err(member.unreachable(format!(
            "--pool has addresses that the pool has not recorded, so those may be copies: {}. Correct --pool, or run \
             `tenure move-memory` for each node that has moved",
            Vec::from_iter(doubted.iter().map(describe)).join("; ")
        )))
    }

    /// Links that were made before an address answered must be judged again.
    pub(crate) fn leave_other_side(&self) {
        for member in self.0.members.borrow().values().filter(|member| self.is_barred(member)) {
            member.doubt();
            member.side.for_each(Link::close);
        }
    }

    fn is_barred(&self, member: &Member) -> bool {
        self.0.keeps_to_one_side.get()
            && match member.way() {
                Way::Named => !self.quorum_among(|other| other.way() == Way::Alias).is_empty(),
                Way::Alias => self.0.needs_proof_of_aliases.get() || self.is_stray(member),
                Way::Twin | Way::Unnamed => !self.apart().is_empty(),
                Way::Neutral => false,
            }
    }

    /// Whether it is reached by an unproven alias, beside members that are where the directory has them.
    pub(crate) fn is_stray(&self, member: &Member) -> bool {
        let has = |way| !self.found_by(way).is_empty();
        member.way() == Way::Alias
            && (has(Way::Named) || (has(Way::Unnamed) || has(Way::Twin)) && self.apart().is_empty())
    }

    /// The members of which `--pool` may name copies, if those are enough to be a pool of their own.
    fn apart(&self) -> Vec<Rc<Member>> {
        let (unnamed, silent) = (self.found_by(Way::Unnamed), self.0.unexplained_addresses.borrow());
        let found = self.found_by(Way::Alias).len() + self.found_by(Way::Twin).len();
        // C41: a disk that was replaced elsewhere leaves a silent address too, and --pool need not be corrected for that.
        let explains_one = |member: &&Rc<Member>| {
            found == 0 && silent.iter().any(|address| member.entry.borrow().may_have_had_a_disk_at(address))
        };
        let departed =
            self.0.members.borrow().values().filter(|it| it.is_lost()).filter(explains_one).count();
        let unfound = silent.len().saturating_sub(departed).min(unnamed.len());
        let unfound = unfound.saturating_sub(unnamed.iter().filter(explains_one).count());
        if found + unfound < self.members().len().clamp(1, 2) {
            return Vec::new();
        }
        self.quorum_among(|member| match member.way() {
            Way::Alias | Way::Twin => true,
            Way::Unnamed => unfound > 0,
            Way::Named | Way::Neutral => false,
        })
    }

    fn found_by(&self, way: Way) -> Vec<Rc<Member>> {
        self.0.members.borrow().values().filter(|member| member.way() == way).cloned().collect()
    }
}
