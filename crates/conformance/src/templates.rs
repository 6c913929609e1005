//! The commands that a [`Script`](crate::Script) draws.
//!
//! Each lower-case word is a placeholder, for one of its [`CHOICES`] or else for a word that the script makes. It is
//! drawn at most once if `?` follows, up to three times if `*` does, and up to many times if `+` does. After `#`, it
//! is drawn a few times, which are counted first.

/// Each has its own keys, so that most commands find the type that they are for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    Plain,
    SortedSets,
    Geo,
    Sets,
    Hashes,
    Lists,
    Streams,
    Bitmaps,
    Counting,
}

impl Family {
    pub const ALL: &[Family] = &[
        Family::Plain,
        Family::SortedSets,
        Family::Geo,
        Family::Sets,
        Family::Hashes,
        Family::Lists,
        Family::Streams,
        Family::Bitmaps,
        Family::Counting,
    ];

    pub(crate) fn templates(self) -> &'static [&'static str] {
        match self {
            Family::Plain => PLAIN,
            Family::SortedSets => SORTED_SETS,
            Family::Geo => GEO,
            Family::Sets => SETS,
            Family::Hashes => HASHES,
            Family::Lists => LISTS,
            Family::Streams => STREAMS,
            Family::Bitmaps => BITMAPS,
            Family::Counting => COUNTING,
        }
    }
}

#[rustfmt::skip]
const PLAIN: &[&str] = &[
    "GET key", "SET key value", "SET key value option*", "SET key number option*", "SETNX key value",
    "SETEX key seconds value", "PSETEX key milliseconds value", "GETSET key value", "GETEX key option*",
    "GETDEL key", "DELIFEQ key value", "MGET key key*", "MSET key value pair*", "MSETNX key value pair*",
    "MSETEX 2 key value key value option*", "MSETEX count key value option*", "APPEND key value", "STRLEN key",
    "GETRANGE key index index", "SUBSTR key index index", "SETRANGE key index value", "INCR key", "DECR key",
    "INCRBY key number", "DECRBY key number", "INCRBYFLOAT key decimal", "DEL key key*", "UNLINK key",
    "EXISTS key key*", "TOUCH key key*", "TYPE key", "RENAME key key", "RENAMENX key key", "COPY key key copying*",
    "EXPIRE key seconds condition*", "PEXPIRE key milliseconds condition*", "EXPIREAT key date condition*",
    "PEXPIREAT key instant condition*", "PERSIST key", "TTL key", "PTTL key", "EXPIRETIME key", "PEXPIRETIME key",
    "HSET key field value entry*", "HSET key field number", "HMSET key field value entry*",
    "HSETNX key field value", "HGET key field", "HMGET key field field*", "HGETALL key", "HKEYS key", "HVALS key",
    "HLEN key", "HEXISTS key field", "HSTRLEN key field", "HDEL key field field*", "HGETDEL key FIELDS 2 field field",
    "HGETDEL key FIELDS index field field*", "HINCRBY key field number", "HINCRBYFLOAT key field decimal",
    "HSCAN key 0 scanning*", "OBJECT REFCOUNT absent", "OBJECT ENCODING absent", "OBJECT FREQ absent",
    "OBJECT IDLETIME absent", "MEMORY USAGE absent sampling?",
];

/// What is mixed into every other family.
#[rustfmt::skip]
pub(crate) const SHARED: &[&str] = &[
    "DEL key", "DEL key", "TYPE key", "EXISTS key", "RENAME key key", "COPY key key REPLACE", "EXPIRE key seconds",
    "EXPIRE key seconds", "TTL key", "TTL key", "TTL key", "PERSIST key", "SET key text NX", "GETDEL key", "GETDEL key",
];

#[rustfmt::skip]
const SORTED_SETS: &[&str] = &[
    "ZADD key scored+", "ZADD key scored+", "ZADD key scored+", "ZADD key level+", "ZADD key adding* score member scored?",
    "ZADD key adding score member", "ZINCRBY key score member", "ZREM key member+", "ZPOPMIN key amount?",
    "ZPOPMAX key amount?", "ZMPOP #key end popping?", "ZMPOP few key end", "ZCARD key", "ZSCORE key member",
    "ZMSCORE key member+", "ZRANK key member withscore?", "ZREVRANK key member withscore?",
    "ZRANDMEMBER key amount? withscores?", "ZSCAN key 0 scanning* COUNT 99999", "ZRANGE key place place ranging*",
    "ZRANGE key 0 -1 WITHSCORES", "ZRANGE key bound bound BYSCORE ranging*", "ZRANGE key name name BYLEX ranging*",
    "ZREVRANGE key place place ranging?", "ZRANGEBYSCORE key bound bound ranging*",
    "ZREVRANGEBYSCORE key bound bound ranging*", "ZRANGEBYLEX key - + ranging?", "ZREVRANGEBYLEX key + - ranging?",
    "ZRANGEBYLEX key name name ranging?", "ZREVRANGEBYLEX key name name ranging?", "ZRANGESTORE key key place place ranging?",
    "ZRANGESTORE key key bound bound BYSCORE ranging*", "ZCOUNT key bound bound", "ZLEXCOUNT key name name",
    "ZREMRANGEBYRANK key place place", "ZREMRANGEBYSCORE key bound bound", "ZREMRANGEBYLEX key name name",
    "ZUNION #key combining*", "ZINTER #key combining*", "ZDIFF #key combining?", "ZUNION 2 key key WEIGHTS weight weight WITHSCORES",
    "ZUNIONSTORE key #key combining?", "ZINTERSTORE key #key combining?", "ZINTERSTORE key 2 key key WEIGHTS weight weight combining?",
    "ZDIFFSTORE key #key", "ZINTERCARD #key limiting?", "ZUNIONSTORE key few key", "ZINTERCARD few key", "SADD key member+",
    "BZPOPMIN key key* timeout", "BZPOPMAX key key* timeout", "BZMPOP timeout #key end popping?",
    "SORT key ALPHA",
];

#[rustfmt::skip]
const GEO: &[&str] = &[
    "GEOADD key located+", "GEOADD key located+", "GEOADD key located+", "GEOADD key adding* point member",
    "GEOPOS key member*", "GEOHASH key member*", "GEODIST key member member unit?", "ZREM key member", "ZSCORE key member",
    "SORT_RO key BY nosort sorting*", "GEOSEARCH key centre shape finding*", "GEOSEARCH key centre shape finding*", "GEOSEARCH key shape finding* centre",
    "GEOSEARCH key centre shape COUNT whole ASC WITHDIST", "GEOSEARCH key BYPOLYGON polygon finding*",
    "GEOSEARCH key centre? centre? shape? finding*", "GEOSEARCHSTORE key key centre shape finding?",
    "GEORADIUS key point distance unit finding*", "GEORADIUS key point distance unit finding? STORE key",
    "GEORADIUS_RO key point distance unit finding*", "GEORADIUSBYMEMBER key member distance unit finding*",
    "GEORADIUSBYMEMBER key member distance unit STORE key finding?", "GEORADIUSBYMEMBER_RO key member distance unit finding*",
];

#[rustfmt::skip]
const SETS: &[&str] = &[
    "SADD key member+", "SADD key member+", "SADD key member+", "SREM key member+", "SMOVE key key member", "SPOP key amount?",
    "SCARD key", "SISMEMBER key member", "SMISMEMBER key member+", "SMEMBERS key", "SRANDMEMBER key amount?",
    "SSCAN key 0 scanning* COUNT 99999", "SUNION key key*", "SINTER key key*", "SDIFF key key*", "SUNIONSTORE key key key*",
    "SINTERSTORE key key key?", "SDIFFSTORE key key key?", "SINTERCARD #key limiting?", "SINTERCARD few key",
    "SORT key ALPHA sorting*", "SORT key BY nosort STORE key",
];

#[rustfmt::skip]
const HASHES: &[&str] = &[
    "HSET key valued+", "HSET key valued+", "HSET key member long", "HSETNX key member value", "HDEL key member+", "HGET key member",
    "HMGET key member+", "HGETALL key", "HKEYS key", "HVALS key", "HLEN key", "HEXISTS key member", "HSTRLEN key member",
    "HINCRBY key member whole", "HINCRBYFLOAT key member quarters", "HGETDEL key fields", "HRANDFIELD key amount? withvalues?",
    "HSCAN key 0 scanning* COUNT 99999", "HEXPIRE key seconds condition? fields", "HPEXPIRE key milliseconds condition* fields",
    "HEXPIREAT key date condition? fields", "HPEXPIREAT key instant condition? fields", "HPERSIST key fields", "HTTL key fields",
    "HPTTL key fields", "HEXPIRETIME key fields", "HPEXPIRETIME key fields", "HGETEX key option? option? fields",
    "HSETEX key hsetting* FIELDS #valued", "HSETEX key EX seconds FIELDS #valued", "SET key text KEEPTTL",
];

#[rustfmt::skip]
const LISTS: &[&str] = &[
    "LPUSH key member+", "RPUSH key member+", "LPUSH key whole+", "RPUSH key whole+", "LPUSHX key member+", "RPUSHX key whole",
    "LPOP key amount?", "RPOP key amount?", "LMPOP #key side popping?", "LMPOP few key side", "LMOVE key key side side",
    "RPOPLPUSH key key", "BLPOP key key* timeout", "BRPOP key key* timeout", "BLMPOP timeout #key side popping?",
    "BLMOVE key key side side timeout", "BRPOPLPUSH key key timeout", "LLEN key", "LINDEX key place", "LRANGE key place place",
    "LRANGE key 0 -1", "LPOS key member locating*", "LSET key place member", "LINSERT key beside member member",
    "LINSERT key beside 2 member", "LREM key amount member", "LTRIM key place place", "SORT key sorting*", "SORT_RO key sorting*",
    "SORT key sorting* STORE key", "SORT key BY nosort sorting*",
];

#[rustfmt::skip]
const STREAMS: &[&str] = &[
    "XADD key rising field text", "XADD key rising field text", "XADD key rising field text", "XADD key rising field text entry*",
    "XADD key rising field text", "XADD key rising field text", "XADD key trimming? nomkstream? rising field text",
    "XADD key id field text", "XTRIM key trimming trimming?", "XDEL key id id*", "XSETID key id setting*", "XLEN key",
    "XRANGE key from to popping?", "XREVRANGE key to from popping?", "XREAD reading* STREAMS key after",
    "XREAD reading* STREAMS key key after after", "XREADGROUP GROUP group consumer reading* STREAMS key >",
    "XREADGROUP GROUP group consumer COUNT 2 STREAMS key >", "XREADGROUP GROUP group consumer reading* STREAMS key key after >",
    "XREADGROUP GROUP group consumer STREAMS key 0", "XACK key group id id*", "XPENDING key group",
    "XPENDING key group idling? from to amount consumer?", "XCLAIM key group consumer idle id id* claiming*",
    "XAUTOCLAIM key group consumer idle from popping? justid?", "XGROUP CREATE key group after grouping*",
    "XGROUP CREATE key group 0", "XGROUP SETID key group after grouping?", "XGROUP DESTROY key group",
    "XGROUP CREATECONSUMER key group consumer", "XGROUP DELCONSUMER key group consumer", "XINFO STREAM key",
    "XINFO STREAM key FULL popping?", "XINFO GROUPS key", "XINFO CONSUMERS key group",
];

#[rustfmt::skip]
const BITMAPS: &[&str] = &[
    "SETBIT key offset bit", "SETBIT key offset bit", "GETBIT key offset", "BITCOUNT key place? place? span?", "GET key",
    "BITCOUNT key place place span?", "BITPOS key bit place? place? span?", "BITPOS key bit place place span",
    "BITOP operator key key key*", "BITFIELD key packing packing*", "BITFIELD_RO key packing?", "SET key text",
    "APPEND key member", "APPEND key member", "LCS key key matching*",
];

#[rustfmt::skip]
const COUNTING: &[&str] = &[
    "PFADD key member+", "PFADD key fresh+", "PFADD key member*", "PFCOUNT key", "PFCOUNT key key*", "PFMERGE key key*", "DEL key",
];

#[rustfmt::skip]
pub(crate) const CHOICES: &[(&str, &[&str])] = &[
    ("pair", &["key value"]),
    ("entry", &["field value"]),
    ("value", &["text", "text", "number", "decimal"]),
    ("option", &[
        "NX", "XX", "get", "IFEQ value", "KEEPTTL", "PERSIST", "EX seconds", "px milliseconds", "EXAT date", "PXAT instant",
    ]),
    ("condition", &["NX", "XX", "gt", "LT", "LT", "GT", "SOON"]),
    ("copying", &["REPLACE", "replace", "DB 0", "DB 1", "OTHER"]),
    ("scanning", &["MATCH pattern", "MATCH pattern", "COUNT index", "NOVALUES", "NOSCORES"]),
    ("few", &["0", "-1", "9", "x"]),
    ("amount", &["1", "2", "index", "index", "rank", "0", "x", "-9223372036854775808", "9223372036854775807"]),
    ("place", &["index", "index", "rank", "rank", "rank", "0", "-1", "x", "2000000000", "-2000000000"]),
    ("timeout", &["0.001", "0.001", "0.001", "0.001", "-1", "x", "1e30"]),
    ("limiting", &["LIMIT amount"]),
    ("popping", &["COUNT amount"]),

    ("scored", &["whole member", "whole member", "quarters member"]),
    ("level", &["0 member"]),
    ("score", &["whole", "whole", "quarters", "quarters", "inf", "-inf", "+inf", "1e22", "1.5e-9", "nan", "1e999", "1e-999", "x", ""]),
    ("weight", &["whole", "whole", "0.5", "0", "-1", "inf", "x"]),
    ("adding", &["NX", "XX", "ch", "CH", "GT", "LT", "INCR", "incr"]),
    ("bound", &["whole", "whole", "(whole", "(whole", "quarters", "-inf", "-inf", "+inf", "inf", "(inf", "(-inf", "score", "(", "number"]),
    ("name", &["[name", "[name", "[name", "(name", "(name", "(name", "-", "-", "+", "+", "x"]),
    ("ranging", &["WITHSCORES", "withscores", "REV", "LIMIT natural place", "LIMIT 1 2", "LIMIT 0 -1"]),
    ("withscore", &["WITHSCORE"]),
    ("withscores", &["WITHSCORES"]),
    ("end", &["MIN", "max", "MAX", "min", "LEFT"]),
    ("combining", &["WITHSCORES", "WITHSCORES", "AGGREGATE MIN", "AGGREGATE max", "AGGREGATE SUM", "AGGREGATE X", "WEIGHTS 2"]),

    ("located", &["east north member"]),
    ("point", &["east north", "east north", "east north", "east north", "east north", "east north", "181 north", "east -86", "x 0"]),
    ("unit", &["km", "km", "KM", "km", "mi", "mi", "m", "ft", "yards"]),
    ("distance", &["length", "length", "length", "length", "length", "length", "0", "-1", "x"]),
    ("centre", &["FROMMEMBER member", "FROMLONLAT point", "fromlonlat point"]),
    ("shape", &["BYRADIUS distance unit", "BYBOX distance length unit"]),
    ("polygon", &["3 east north east north point", "5 east north east north east north east north east north", "few east north"]),
    ("finding", &["WITHDIST", "WITHCOORD", "withhash", "ASC", "ASC", "DESC", "COUNT amount", "COUNT 3", "COUNT 99999 ANY"]),

    ("valued", &["member whole", "member text"]),
    ("long", &["x", "kilobytes"]),
    ("fields", &["FIELDS #member", "FIELDS #member", "FIELDS #member", "fields #member", "FIELDS index member", "OTHER 1 member"]),
    ("withvalues", &["WITHVALUES"]),
    ("hsetting", &["NX", "XX", "FNX", "fxx", "KEEPTTL", "EX seconds", "PX milliseconds", "EXAT date", "PXAT instant", "PERSIST"]),

    ("side", &["LEFT", "right", "left", "RIGHT", "LEFT", "RIGHT", "UP"]),
    ("beside", &["BEFORE", "after", "before", "AFTER", "ON"]),
    ("locating", &["RANK amount", "COUNT amount", "COUNT 0", "MAXLEN amount"]),
    ("sorting", &["ALPHA", "ALPHA", "DESC", "ASC", "LIMIT place place", "GET #", "GET nothing"]),
    ("sampling", &["SAMPLES index"]),

    ("id", &["recent", "recent", "recent", "recent", "recent", "recent", "recent", "recent", "0", "1-x", "-", "0-0"]),
    ("from", &["-", "-", "id", "id", "(recent", "(18446744073709551615-18446744073709551615"]),
    ("to", &["+", "+", "id", "id", "(recent", "(0-0"]),
    ("after", &["0", "0", "id", "id", "$", "+", ">"]),
    ("trimming", &["MAXLEN natural", "MAXLEN = amount", "MINID id", "MINID = id", "MAXLEN ~ 9999 limiting?", "limiting"]),
    ("setting", &["ENTRIESADDED amount", "ENTRIESADDED 9999", "MAXDELETEDID id"]),
    ("reading", &["COUNT amount", "COUNT 1", "COUNT 3", "NOACK", "BLOCK 1", "BLOCK -1"]),
    ("group", &["g", "g", "g", "gg"]),
    ("consumer", &["ana", "bo", "ana", "bo", ""]),
    ("idle", &["0", "0", "0", "-1", "5000000", "x"]),
    ("idling", &["IDLE idle"]),
    ("claiming", &["FORCE", "JUSTID", "IDLE 9000000", "IDLE x", "TIME 5", "RETRYCOUNT index", "LASTID id", "SOON"]),
    ("justid", &["JUSTID"]),
    ("nomkstream", &["NOMKSTREAM"]),
    ("grouping", &["MKSTREAM", "MKSTREAM", "ENTRIESREAD index"]),

    ("bit", &["0", "1", "0", "1", "1", "1", "2", "x"]),
    ("offset", &["natural", "natural", "natural", "natural", "index", "70", "4294967296", "x"]),
    ("span", &["BIT", "BIT", "byte", "WORD"]),
    ("operator", &["AND", "or", "XOR", "NOT", "not", "NOR"]),
    ("width", &["u1", "u4", "i5", "u8", "i8", "i16", "u63", "i64", "i1", "u64", "x"]),
    ("spot", &["offset", "offset", "#0", "#2"]),
    ("packing", &[
        "GET width spot", "GET width spot", "SET width spot number", "SET width spot rank", "INCRBY width spot number",
        "INCRBY width spot rank", "OVERFLOW SAT", "OVERFLOW fail", "OVERFLOW WRAP",
    ]),
    ("matching", &["LEN", "IDX", "IDX", "WITHMATCHLEN", "MINMATCHLEN index"]),
];

#[cfg(test)]
mod tests {
    use super::Family;

    #[test]
    fn every_command_shared_with_valkey_has_a_template() {
        let templates: Vec<_> = Family::ALL.iter().flat_map(|family| family.templates()).collect();
        let keyed = tenure_commands::commands().filter(|command| command.is_keyed());
        for command in keyed.filter(|command| !command.name.starts_with("tenure.")) {
            let prefix = command.name.to_uppercase().replace('|', " ") + " ";
            assert!(templates.iter().any(|template| template.starts_with(&prefix)), "{prefix}");
        }
    }
}
