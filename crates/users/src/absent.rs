//! Valkey's commands that Tenure lacks. A rule may name one, so that a file can be brought along. Any other unknown name
//! may be a misspelt prohibition.

const ABSENT: &str = "\
    acl|deluser acl|help acl|load acl|save acl|setuser bgrewriteaof bgsave client|caching client|capa \
    client|getredir client|help client|import-source client|no-evict client|no-touch client|pause \
    client|reply client|tracking client|trackinginfo client|unblock client|unpause cluster|addslots \
    cluster|addslotsrange cluster|bumpepoch cluster|cancelslotmigrations cluster|count-failure-reports \
    cluster|countkeysinslot cluster|delslots cluster|delslotsrange cluster|failover cluster|flushslot \
    cluster|flushslots cluster|forget cluster|getkeysinslot cluster|getslotmigrations cluster|help \
    cluster|links cluster|meet cluster|migrateslots cluster|replicas cluster|replicate cluster|reset \
    cluster|saveconfig cluster|set-config-epoch cluster|setslot cluster|slaves cluster|slot-stats \
    cluster|syncslots commandlog commandlog|get commandlog|help commandlog|len commandlog|reset command|help \
    config|help config|resetstat config|rewrite debug dump failover function|dump function|help \
    function|restore lastsave latency|doctor latency|graph latency|help latency|reset lolwut memory|doctor \
    memory|help memory|malloc-stats memory|purge memory|stats migrate module module|help module|list \
    module|load module|loadex module|unload monitor move object|help pfdebug pfselftest psync pubsub|help \
    replconf replicaof restore restore-asking role save script|debug script|help shutdown slaveof \
    slowlog|help swapdb sync waitaof xgroup|help xinfo|help";

pub fn is_absent(name: &str) -> bool {
    ABSENT.split(' ').any(|absent| absent == name)
}
