//! The libraries that get courtesies, by the name that they declare with `CLIENT SETINFO LIB-NAME`.
//!
//! Add none: a gateway is the remedy. Each quirk names the test, in `tenure`'s `serving`, that fails without it.

use std::time::Duration;

use Quirk::*;

#[derive(Clone, Copy)]
pub enum Quirk {
    /// It routes a redirected command anew while later ones go ahead, so it has no order to lose, and it fails what a
    /// close leaves unanswered. `a_slot_that_has_come_back`.
    ScattersRedirects,
    /// It tries only a few of a pool's connections for a command, but renews those that were closed. The same test.
    HasFewTries,
    /// After `MOVED` it asks for the map on the same connection, and reports a close there. The same test.
    AsksWhereRedirected,
    /// If a close leaves part of a pipeline unanswered, it sends the whole again. `given_up::bursts`.
    ResendsWholePipelines,
    /// It does so too if a pipeline's first reply is `TRYAGAIN`, whatever the others are. `gateway::refusals`.
    ResendsBehindRefusals,
    /// It does so if any reply is. The same tests.
    ResendsAroundRefusals,
    /// Its plain client takes `LOADING` for a broken connection, and `TRYAGAIN` for a mistake. `software_that_cannot_be_changed`.
    KnowsOnlyLoading,
    /// Its time-out is for each reply. `given_up::bursts`.
    TimesEachReply,
    /// It scans the owner of the first slot that is left, and takes all that node's slots for done. So its maps give slot 0
    /// to the lister, and any node serves it that slot. `a_library_that_scans_by_slots`.
    ScansFromFirstSlot,
    /// It scans nodes in the map's order, and skips one that has gone. `a_library_that_skips_departed_nodes`.
    ScansInOrder,
    /// It drops no node from its map but by fetching another, so only the lister need list for it. `scanning_each_node`.
    KeepsEveryNode,
    /// It scans a node on one connection, and uses the keys on others. `keys_that_a_pool_has_listed`.
    ScansByPool,
    /// It drops a node whose connection ends, and fetches no map. `a_library_that_drops_a_living_lister`.
    ForgetsNodes,
    /// It sends a script's text only once. `a_flush_does_not_take_a_script`.
    SendsScriptsOnce,
    /// A refused connection does not make it fetch a map. `leaving`.
    KeepsItsMap,
    /// It fails the requests that it has for a node when a new map omits that node. `a_leaver_stays_for_a_node_redis`.
    FailsLeaversRequests,
    /// It reports a redirect in a pipeline, which has one slot. `pipelines_are_forwarded`.
    PipelinesBySlot,
    /// The same, but it spreads a pipeline over the nodes. The same test.
    PipelinesByNode,
    /// Its cluster client cannot select a database, so one that has selected asks only one node. `a_client_that_adds_up`.
    SelectsOnOneNode,
    /// It never has a sharded channel at two nodes, and copes badly with being sent after one.
    /// `a_sharded_subscription_stays_at_no_former_owner`.
    KeepsItsChannels,
}

pub const IOREDIS: &str = "ioredis";
pub const BLOCKING_REDIS_RS: &str = "redis-rs, blocking";
pub const NAMELESS_GO_REDIS: &str = "nameless go-redis";
pub const NAMELESS_REDIS_RS: &str = "nameless redis-rs";

/// A library has the first row that its name begins with.
const LIBRARIES: [(&[&str], &[Quirk]); 11] = [
    (
        &["redis-py"],
        &[
            KeepsItsChannels,
            HasFewTries,
            ResendsWholePipelines,
            TimesEachReply,
            KnowsOnlyLoading,
            SelectsOnOneNode,
            KeepsEveryNode,
        ],
    ),
    (
        &["valkey-py"],
        &[
            KeepsItsChannels,
            HasFewTries,
            ResendsWholePipelines,
            TimesEachReply,
            KnowsOnlyLoading,
            KeepsEveryNode,
        ],
    ),
    (
        &["go-redis"],
        &[
            KeepsItsChannels,
            HasFewTries,
            ResendsWholePipelines,
            ResendsBehindRefusals,
            ScansByPool,
            KeepsEveryNode,
            KeepsItsMap,
            SelectsOnOneNode,
        ],
    ),
    (&[NAMELESS_GO_REDIS], &[KeepsItsChannels, ResendsBehindRefusals]),
    (&[NAMELESS_REDIS_RS], &[ResendsAroundRefusals]),
    (&[IOREDIS, "iovalkey"], &[ScattersRedirects, ForgetsNodes, SendsScriptsOnce]),
    (
        &["node-redis"],
        &[ScattersRedirects, ScansInOrder, KeepsEveryNode, FailsLeaversRequests, PipelinesBySlot],
    ),
    (&["glide"], &[KeepsItsChannels, ScattersRedirects, ScansFromFirstSlot, KeepsEveryNode]),
    (&[BLOCKING_REDIS_RS], &[AsksWhereRedirected, PipelinesByNode, ResendsAroundRefusals, KeepsEveryNode]),
    (&["redis-rs"], &[AsksWhereRedirected, ResendsAroundRefusals, KeepsEveryNode]),
    (&["coredis", "jedis", "lettuce", "rueidis"], &[KeepsEveryNode]),
];
/// A program can give GLIDE or redis-rs any name.
const OF_OTHER_NAMES: &[Quirk] = &[ScansFromFirstSlot, ResendsAroundRefusals];

/// go-redis keeps a map this long, from 9.18 on.
pub const LONGEST_MAP_LIFE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Default)]
pub struct Quirks(u32);

impl Quirks {
    pub fn of(library: &str) -> Quirks {
        let quirks = row(library).unwrap_or(if library.is_empty() { &[] } else { OF_OTHER_NAMES });
        Quirks(quirks.iter().fold(0, |bits, &quirk| bits | 1 << quirk as u16))
    }

    #[inline]
    pub fn has(self, quirk: Quirk) -> bool {
        self.0 & 1 << quirk as u16 != 0
    }
}

fn row(library: &str) -> Option<&'static [Quirk]> {
    LIBRARIES.iter().find(|(names, _)| is_among(library, names)).map(|&(_, quirks)| quirks)
}

pub fn is_among(library: &str, names: &[&str]) -> bool {
    names.iter().any(|name| library.get(..name.len()).is_some_and(|start| start.eq_ignore_ascii_case(name)))
}

/// Of a library that [`KeepsItsMap`].
pub fn map_life(version: &str) -> Duration {
    let numbers: Option<Vec<u32>> = version.split('.').take(2).map(|number| number.parse().ok()).collect();
    if matches!(numbers.as_deref(), Some([9, ..=17])) { Duration::from_secs(10) } else { LONGEST_MAP_LIFE }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_library_gets_a_new_courtesy() {
        let rows = LIBRARIES.iter().flat_map(|(_, quirks)| *quirks).chain(OF_OTHER_NAMES);
        assert_eq!(rows.fold(0_u32, |bits, &quirk| bits | 1 << quirk as u16).count_ones(), 20);
    }

    #[test]
    fn only_a_go_redis_that_is_known_to_be_older_gets_the_shorter_wait() {
        let lives = ["9.7.3", "9.17.2", "9.18.0-beta.1", "10.0.0", "", "x.y"].map(map_life);
        assert_eq!(lives.map(|life| life.as_secs()), [10, 10, 60, 60, 60, 60]);
    }
}
