//! Which memory nodes a worker asks for the time: a few, on as many machines as it can.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::net::IpAddr;

use rustc_hash::FxBuildHasher;
use tenure_host::{Instant, host_and_port, machine, now, random};
use tenure_pool::{Lane, MemberId, Pool};
use tenure_verbs::{ClockRegister, Link};

use super::span::Span;

const TIME_SOURCES_SIZE: usize = 3;
/// Enough to outvote one. A link is made just for the time only while there are fewer.
const ENOUGH_MACHINES: usize = 3;

pub(super) struct Reading {
    pub member: MemberId,
    pub machine: u128,
    pub span: Span,
}

#[derive(Default)]
pub(super) struct TimeSources {
    members: BTreeMap<MemberId, Candidate>,
    /// The fleet has seen all members on one machine.
    pub were_on_one_machine: bool,
}

struct Candidate {
    /// Differs between workers, so that a fleet's questions spread over the pool.
    rank: u128,
    /// Known once it has answered.
    machine: Option<u128>,
    /// Since when it has owed an answer.
    asked_at: Option<Instant>,
}

impl TimeSources {
    pub fn choose(&mut self, pool: &Pool) -> Vec<MemberId> {
        let mut candidates = pool.members();
        for &member in &candidates {
            let stranger = || Candidate { rank: random(), machine: None, asked_at: None };
            self.members.entry(member).or_insert_with(stranger);
        }
        let is_linked = |member| live_link(pool, member).is_some();
        candidates.sort_by_cached_key(|&member| {
            (!is_linked(member), self.members[&member].asked_at, self.members[&member].rank)
        });
        let mut machines = BTreeSet::from([machine()]);
        let (mut chosen, mut spares): (Vec<_>, Vec<_>) = candidates.into_iter().partition(|&member| {
            (is_linked(member) || machines.len() < ENOUGH_MACHINES)
                && machines.insert(self.likely_machine(pool, member))
        });
        spares.retain(|&member| is_linked(member) || self.members[&member].machine.is_none());
        chosen.append(&mut spares);
        chosen.truncate(TIME_SOURCES_SIZE);
        for member in &chosen {
            self.members.entry(*member).and_modify(|candidate| candidate.asked_at = Some(now()));
        }
        chosen
    }

    pub fn note(&mut self, reading: &Reading) {
        self.members
            .entry(reading.member)
            .and_modify(|candidate| (candidate.machine, candidate.asked_at) = (Some(reading.machine), None));
    }

    /// Whether the pool seems to have no clock but this machine's.
    pub fn is_all_here(&self, pool: &Pool) -> bool {
        let heard = || self.members.values().filter_map(|member| member.machine);
        (self.were_on_one_machine && heard().next().is_some() && heard().all(|heard| heard == machine()))
            || self.members.keys().all(|&member| self.likely_machine(pool, member) == machine())
    }

    fn machine_of(&self, member: MemberId) -> Option<u128> {
        self.members.get(&member)?.machine
    }

    /// Of a member that has never answered, there is only the address to go by.
    fn likely_machine(&self, pool: &Pool, member: MemberId) -> u128 {
        self.machine_of(member).unwrap_or_else(|| {
            let host = host_of(pool, member).unwrap_or_default();
            let is_here = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
            let mut known = self.members.iter().filter_map(|(&other, known)| Some((other, known.machine?)));
            match known.find(|&(other, _)| host_of(pool, other).as_ref() == Some(&host)) {
                Some((_, machine)) => machine,
                None if is_here => machine(),
                None => FxBuildHasher.hash_one(host).into(),
            }
        })
    }
}

fn host_of(pool: &Pool, member: MemberId) -> Option<String> {
    Some(host_and_port(&pool.address(member)?)?.0.to_owned())
}

/// Tries twice, because a machine that wakes from a long pause finds its connections closed.
pub(super) async fn read(pool: &Pool, member: MemberId) -> Option<Reading> {
    match read_once(pool, member).await {
        None => read_once(pool, member).await,
        reading => reading,
    }
}

async fn read_once(pool: &Pool, member: MemberId) -> Option<Reading> {
    let link = match live_link(pool, member) {
        Some(link) => link,
        None => pool.link(member, Lane::Control).await.ok()?,
    };
    let asked = now();
    let ClockRegister { machine, unix_ms } = link.read_clock().await.ok()?;
    Some(Reading { member, machine: machine.get(), span: Span::of_reading(unix_ms.get(), asked, now()) })
}

fn live_link(pool: &Pool, member: MemberId) -> Option<Link> {
    [Lane::Control, Lane::Request].into_iter().find_map(|lane| pool.live_link(member, lane))
}
