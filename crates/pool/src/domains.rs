//! Which members may fail together.
//!
//! A member's **host** is the one in its present address. Its **zone** is the one that an operator named, or else its
//! host. The directory's `domain` cannot serve for either: it orders the ring, and so stays when a member moves.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};

use crate::by_member::ByMember;
use crate::records::{Entry, Stage, checksum, checksum_of, domain_of};
use crate::spelling::are_one_name;
use crate::{Layout, MemberId, Members, Pool};

/// What two members have in common that some other member does not. From the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sharing {
    Nothing,
    /// One that was named.
    Zone,
    Host,
}

#[derive(Clone, Copy)]
struct Site {
    host: u64,
    /// What copies are kept apart by. It may be a former host.
    zone: u64,
    /// That zone is taken to be one that an operator named.
    is_named: bool,
    domain: u32,
    is_active: bool,
}

impl Site {
    /// The zone that the pool tells its operator of.
    fn stated_zone(&self) -> u64 {
        if self.is_named { self.zone } else { self.host }
    }
}

pub(crate) struct Domains {
    sites: ByMember<Site>,
    /// By [`zones_by_spelling`].
    zones: BTreeMap<u32, u32>,
    /// Among the members that take new segments.
    spans_hosts: bool,
    spans_zones: bool,
    /// The ring's zones were named, so hosts say nothing of which members fail together.
    has_names: bool,
}

/// The same for each way of writing one host.
fn host_of(address: &str) -> u64 {
    let host = tenure_host::host_and_port(address).map_or(address, |(host, _)| host).to_ascii_lowercase();
    let name = match host.parse::<IpAddr>() {
        Ok(IpAddr::V6(ip)) if ip.is_loopback() => Ipv4Addr::LOCALHOST.to_string(),
        Ok(ip) => ip.to_canonical().to_string(),
        Err(_) if host == "localhost" => Ipv4Addr::LOCALHOST.to_string(),
        Err(_) => host.trim_end_matches('.').into(),
    };
    checksum(name.as_bytes())
}

fn is_on_loopback(address: &str) -> bool {
    let host = tenure_host::host_and_port(address).map_or(address, |(host, _)| host);
    host.eq_ignore_ascii_case("localhost")
        || host.parse().is_ok_and(|ip: IpAddr| ip.to_canonical().is_loopback())
}

/// For each domain, one that stands for all the spellings of its name.
fn zones_by_spelling(directory: &BTreeMap<MemberId, Entry>) -> BTreeMap<u32, u32> {
    let mut zones = BTreeMap::from_iter(directory.values().map(|entry| (entry.domain, entry.domain)));
    let is_host = |entry: &Entry| entry.domain == domain_of(None, &entry.address);
    let named = || directory.values().filter(|entry| !is_host(entry));
    let doubtful =
        BTreeSet::from_iter(named().filter(|entry| !entry.has_plain_zone).map(|entry| entry.domain));
    for other in BTreeSet::from_iter(named().map(|entry| entry.domain)) {
        for one in doubtful.iter().filter(|&&one| are_one_name(one, other)) {
            let (kept, merged) = (zones[one], zones[&other]);
            zones.values_mut().filter(|zone| **zone == merged).for_each(|zone| *zone = kept);
        }
    }
    zones
}

impl Domains {
    pub fn new(layout: &Layout, directory: &BTreeMap<MemberId, Entry>) -> Domains {
        // An entry does not say whether its domain stands for a name or for its first host. It is a host if some member
        // is there still, and the ring's zones were named all together or not at all. A former host that is taken for a
        // zone only keeps copies further apart than they need be.
        let hosts = BTreeSet::from_iter(directory.values().map(|entry| domain_of(None, &entry.address)));
        let is_in_ring = |member: MemberId| u32::from(member.0) < layout.ring;
        let is_ring_named =
            directory.iter().all(|(&id, entry)| !is_in_ring(id) || !hosts.contains(&entry.domain));
        let zones = zones_by_spelling(directory);
        let site = |(&id, entry): (&MemberId, &Entry)| {
            let is_named = !hosts.contains(&entry.domain) && (is_ring_named || !is_in_ring(id));
            let host = host_of(&entry.address);
            let zone = if is_named { zones[&entry.domain].into() } else { host };
            let (domain, is_active) = (zones[&entry.domain], entry.stage == Stage::Active);
            (id, Site { host, zone, is_named: is_named && !entry.has_no_zone, domain, is_active })
        };
        let sites = ByMember::from_iter(directory.iter().map(site));
        let has_names = sites.iter().any(|(id, site)| is_in_ring(id) && site.is_named);
        let spans = |place: fn(&Site) -> u64| {
            BTreeSet::from_iter(sites.values().filter(|site| site.is_active).map(place)).len() > 1
        };
        Domains {
            spans_hosts: spans(|site| site.host),
            spans_zones: spans(|site| site.zone),
            has_names,
            sites,
            zones,
        }
    }

    #[inline]
    fn sharing(&self, one: MemberId, other: MemberId) -> Sharing {
        if !self.spans_hosts && !self.spans_zones {
            return Sharing::Nothing;
        }
        match (self.sites.get(&one), self.sites.get(&other)) {
            (Some(one), Some(other)) if self.spans_hosts && one.host == other.host => Sharing::Host,
            (Some(one), Some(other)) if self.spans_zones && one.zone == other.zone => Sharing::Zone,
            _ => Sharing::Nothing,
        }
    }

    /// Whether the member is in a zone that was named, and that tells it from some other member.
    pub fn has_named_zone(&self, member: MemberId) -> bool {
        self.spans_zones && self.sites[&member].zone != self.sites[&member].host
    }

    /// Whether the member is in the zone, or was first on the host, whose name has this hash.
    pub fn is_in(&self, member: MemberId, domain: u32) -> bool {
        self.zones.get(&domain) == Some(&self.sites[&member].domain)
    }

    /// Up to `count` of `members`, each the first that shares least with those chosen before it.
    pub fn first_apart(&self, mut members: Vec<MemberId>, count: usize) -> Members {
        let mut chosen = Members::new();
        while chosen.len() < count {
            let shared = |&at: &usize| chosen.iter().map(|&other| self.sharing(other, members[at])).max();
            let Some(at) = (0..members.len()).min_by_key(shared) else { break };
            chosen.push(members.remove(at));
        }
        chosen.sort_unstable();
        chosen
    }

    /// Gives away each of `seats` that shares more with another than some other member would. The first always stays.
    /// `draw` spreads the seats that move. True if any did.
    pub fn separate(&self, seats: &mut Members, draw: u32) -> bool {
        let placed = seats.clone();
        for &seat in placed.iter().skip(1).rev() {
            let others = Members::from_iter(seats.iter().copied().filter(|&other| other != seat));
            let sharing = |member| others.iter().map(|&other| self.sharing(other, member)).max();
            if sharing(seat) == Some(Sharing::Nothing) {
                continue;
            }
            let candidates =
                self.sites.iter().filter(|(member, site)| site.is_active && !seats.contains(member));
            // Each has a rank of its own, so one that comes or goes moves no seat between two others.
            let rank = |member: MemberId| {
                let mixed = checksum_of(&[&draw.to_le_bytes(), &member.0.to_le_bytes()]);
                mixed.wrapping_mul(mixed.rotate_left(32) | 1)
            };
            let best = candidates.map(|(member, _)| (sharing(member), rank(member), member)).min();
            if let Some((_, _, member)) = best.filter(|&(shared, ..)| shared < sharing(seat)) {
                *seats = others.into_iter().chain([member]).collect();
            }
        }
        *seats != placed
    }
}

impl Pool {
    /// Of a segment's copies, or any other two members.
    #[inline]
    pub fn sharing(&self, pair: &[MemberId]) -> Sharing {
        let &[one, other] = pair else { return Sharing::Nothing };
        self.placement().domains.sharing(one, other)
    }

    /// The least that any two of `members` share. `None` if there are not two.
    pub fn least_sharing(&self, members: impl IntoIterator<Item = MemberId>) -> Option<Sharing> {
        let mut members = members.into_iter();
        let first = members.next()?;
        // If all the rest are where the first is, they are all in one place.
        members.map(|other| self.sharing(&[first, other])).min()
    }

    /// The members that take new segments, by zone.
    pub fn zones(&self) -> Vec<Vec<MemberId>> {
        let mut zones = BTreeMap::<u64, Vec<MemberId>>::new();
        for (member, site) in self.placement().domains.sites.iter().filter(|(_, site)| site.is_active) {
            zones.entry(site.stated_zone()).or_default().push(member);
        }
        zones.into_values().collect()
    }

    pub fn has_named_zones(&self) -> bool {
        self.placement().domains.has_names
    }

    /// Why members of different [zones](Self::zones) may fail together, and what to do. It knows the machines only of those
    /// that this handle has used.
    pub fn doubt_of_zones(&self) -> Option<String> {
        let (placement, mut first_on) = (self.placement(), BTreeMap::new());
        let Domains { sites, has_names, .. } = &placement.domains;
        self.members().into_iter().find_map(|id| {
            // C49
            if *has_names && !sites[&id].is_named {
                return Some(format!(
                    "memory node {id} has no zone, though others have; drain it, and add it again with --zone"
                ));
            }
            // C50: addresses on loopback are chosen to act out several hosts, and mislead nobody.
            let member = self.member(id).ok().filter(|it| !is_on_loopback(&it.entry.borrow().address))?;
            let first = *first_on.entry(member.machine.get()?).or_insert(id);
            (sites[&first].stated_zone() != sites[&id].stated_zone()).then(|| {
                format!(
                    "memory nodes {first} and {id} run on one machine, but pass for two zones or hosts; move one to \
                     another machine"
                )
            })
        })
    }

    /// Whether all active members are on one host, and `address` is on another.
    pub fn is_second_host(&self, address: &str) -> bool {
        let domains = &self.placement().domains;
        let is_elsewhere = |site: &Site| !site.is_active || site.host != host_of(address);
        !domains.spans_hosts && domains.sites.values().all(is_elsewhere)
    }

    /// A member without which all the others would be on one host, where no write is acknowledged.
    pub fn lone_member(&self) -> Option<MemberId> {
        let active = Vec::from_iter(self.members().into_iter().filter(|&member| self.is_active(member)));
        active.iter().copied().find(|&member| {
            self.least_sharing(active.iter().copied().filter(|&other| other != member)) == Some(Sharing::Host)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each member has a zone's name or none, its first host, and its present one.
    fn domains(members: &[(Option<&str>, &str, &str)]) -> Domains {
        let entry = |&(zone, first, present): &(Option<&str>, &str, &str)| Entry {
            address: format!("{present}:1"),
            domain: domain_of(zone, &format!("{first}:1")),
            ..Entry::example()
        };
        let layout = Layout { ring: members.len() as u32, ..Layout::example() };
        Domains::new(&layout, &(0..).map(MemberId).zip(members.iter().map(entry)).collect())
    }

    fn with_first(domains: &Domains) -> Vec<Sharing> {
        domains.sites.iter().skip(1).map(|(other, _)| domains.sharing(MemberId(0), other)).collect()
    }

    #[test]
    fn a_member_that_moves_leaves_its_former_host_behind() {
        let moved = domains(&[(None, "a", "a"), (None, "a", "c"), (None, "b", "a"), (None, "d", "d")]);
        assert_eq!(with_first(&moved), [Sharing::Nothing, Sharing::Host, Sharing::Nothing]);
    }

    #[test]
    fn a_named_zone_stays_with_its_member_and_does_not_hide_a_host() {
        let named = domains(&[(Some("x"), "a", "a"), (Some("x"), "b", "d"), (Some("y"), "c", "a")]);
        assert_eq!(with_first(&named), [Sharing::Zone, Sharing::Host]);
    }

    #[test]
    fn a_member_with_no_zone_is_noticed_only_beside_founders_that_have_one() {
        for (founders, added, is_doubted) in
            [(Some("x"), None, true), (Some("x"), Some("y"), false), (None, Some("y"), false)]
        {
            let check = async move {
                let pool = Pool::new(Layout { ring: 2, ..Layout::example() }, &tenure_verbs::Secrets::none());
                for (id, zone) in (0..).zip([founders, founders, added]) {
                    let address = format!("host-{id}:1");
                    let (domain, stage) = (domain_of(zone, &address), Stage::Active);
                    pool.learn(MemberId(id), Entry { address, domain, stage, ..Entry::example() });
                }
                assert_eq!(pool.doubt_of_zones().is_some(), is_doubted);
            };
            tenure_host::os::block_on(check).unwrap();
        }
    }

    #[test]
    fn a_zone_that_an_earlier_format_spelt_in_two_ways_is_one() {
        let names = ["east", " east", " west", " east\r"];
        let named = domains(&Vec::from_iter(
            names.iter().zip(["a", "b", "c", "d"]).map(|(&it, at)| (Some(it), at, at)),
        ));
        assert_eq!(with_first(&named), [Sharing::Zone, Sharing::Nothing, Sharing::Zone]);
    }

    #[test]
    fn one_host_however_it_is_written_is_nothing_to_avoid() {
        let alone = domains(&["127.0.0.1", "127.0.0.1", "LocalHost", "[::1]"].map(|host| (None, host, host)));
        assert_eq!(with_first(&alone), [Sharing::Nothing; 3]);
    }

    #[test]
    fn a_seat_leaves_a_host_that_has_two_only_for_one_that_has_none() {
        let separated = |hosts: &[&str]| {
            let mut seats = Members::from_iter((0..3).map(MemberId));
            _ = domains(&Vec::from_iter(hosts.iter().map(|&host| (None, "a", host)))).separate(&mut seats, 0);
            Vec::from_iter(seats.iter().map(|seat| seat.0))
        };
        assert_eq!(separated(&["a", "a", "b", "b", "c"]), [0, 2, 4]);
        assert_eq!(separated(&["a", "a", "b", "b"]), [0, 1, 2]);
        assert_eq!(separated(&["a", "a", "a", "b"]), [0, 1, 3]);
        assert!([[0, 3, 4], [0, 4, 3]].map(Vec::from).contains(&separated(&["a", "a", "a", "b", "c"])));
    }
}
