#!/usr/bin/env bash
# Writes crates/tenure/tests/releases/VERSION.tar.gz, or VERSION-one-copy.tar.gz: a small pool and a backup, which all later
# releases must open. Run it once for each release and number of copies. Needs valkey-cli.
# Usage: scripts/write-release-fixture.sh PATH_TO_TENURE COPIES
set -euo pipefail
copies=$2
[ "$copies" = 2 ] || FIXTURE_NAME=${FIXTURE_NAME:-$("$1" --version | cut -d' ' -f2)}-one-copy
# shellcheck source=scripts/fixture.sh
source "$(dirname "$0")/fixture.sh" releases "$1"

export TENURE_LOG=warn TENURE_POOL=$host:15401,$host:15402,$host:15403
for node in 0 1 2; do
    "$tenure" memory --listen "$host:$((15401 + node))" --dir "memory-$node" --size 2MiB &
    last_memory_node=$!
done
"$tenure" init --copies "$copies" --partitions 4 --segment-size 8KiB --cells 32
"$tenure" compute --listen $host:15400 --cache 64KiB &
node() { valkey-cli -e -h $host -p 15400 "$@"; }
counter() { node INFO | tr -d '\r' | sed -n "s/^$1://p"; }
until node CLUSTER INFO 2>/dev/null | grep -q cluster_state:ok; do sleep 0.1; done
# Its writes leave receipts.
"$tenure" gateway --listen $host:15404 --cluster $host:15400 &
cli() { valkey-cli -e -h $host -p 15404 "$@" >/dev/null; }
until cli EXISTS trip 2>/dev/null; do sleep 0.1; done

# Each line of `expected` is a command and, after a tab, its reply. That is flattened, with spaces between its parts.
expect() { printf '%s\t%s\n' "$1" "$2" >>expected; }
padding=$(printf '.%.0s' {1..200})
deadline=4102444800000 # The year 2100.

# Large enough to have pages.
{
    echo HSET hash "$(seq 700 | sed 's/.*/field:& &/' | paste -sd' ')"
    echo SADD set member:{1..700}
    echo ZADD sorted "$(seq 700 | sed 's/.*/& member:&/' | paste -sd' ')"
    echo RPUSH list item:{1..700}
    echo MULTI
    seq 700 | sed 's/.*/XADD stream &-1 number &/'
    echo EXEC
} | cli

# Rounds of overwrites make checkpoints, and then cleaning.
round=0
while [ $round -lt 3 ] || [ "$(counter checkpoints)" -lt 4 ] || [ "$(counter cleaned_segments)" -lt 4 ]; do
    round=$((round + 1))
    for key in {1..400}; do echo "SET string:$key $key:$round$padding"; done | node >/dev/null
    [ $round -gt 1 ] || cli MSET '{old}a' survivor '{old}b' doomed
done
for key in {1..398}; do expect "GET string:$key" "$key:$round$padding"; done
expect 'GET {old}a' survivor

large=$(seq -s, 1 9000)
cli SET spans-segments "$large"
expect 'GET spans-segments' "$large"
cli HSET trip driver ada fare 12
expect 'HGET trip driver' ada
cli SET lasting value PXAT $deadline
expect 'PEXPIRETIME lasting' $deadline
cli GEOADD places 13.4 52.5 berlin 2.35 48.85 paris
expect 'GEOSEARCH places FROMLONLAT 13 52 BYRADIUS 100 km' berlin
cli SADD small-set one
expect 'SMEMBERS small-set' one
cli RPUSH small-list one two
expect 'LRANGE small-list 0 -1' 'one two'
cli XADD small-stream 1-1 name value
expect 'XRANGE small-stream - +' '1-1 name value'
cli SETBIT bits 1000 1
expect 'BITPOS bits 1' 1000
cli PFADD counted one two three
expect 'PFCOUNT counted' 3
cli XGROUP CREATE stream workers 0
cli XREADGROUP GROUP workers ada COUNT 3 STREAMS stream '>'
cli FUNCTION LOAD $'#!lua name=library\nredis.register_function("fetch", function(keys) return redis.call("GET", keys[1]) end)'
expect 'FCALL fetch 1 lasting' value
cli CONFIG SET notify-keyspace-events xE
expect 'CONFIG GET notify-keyspace-events' 'notify-keyspace-events xE'
cli -n 3 SET lasting third
cli -n 15 RPUSH list item:{1..700}

if [ "$copies" = 2 ]; then
    "$tenure" repair --after 10m
    # Its seats are suspended within two seconds, and its disk lacks what follows.
    kill -9 "$last_memory_node"
    sleep 3
fi

# These stay in the logs' tails, and in the collections' buffers.
cli HINCRBY trip fare 30
expect 'HGET trip fare' 42
cli SET string:399 newest
expect 'GET string:399' newest
cli DEL string:400 '{old}b'
expect 'EXISTS string:400' 0
expect 'EXISTS {old}b' 0
cli SET empty ''
expect 'GET empty' ''
cli HDEL hash field:700
cli HPEXPIREAT hash $deadline FIELDS 1 field:1
cli PEXPIREAT hash $((deadline + 1))
expect 'HLEN hash' 699
expect "HMGET hash $(seq -s' ' -f field:%g 699)" "$(seq -s' ' 699)"
expect 'HPEXPIRETIME hash FIELDS 2 field:1 field:2' "$deadline -1"
expect 'PEXPIRETIME hash' $((deadline + 1))
cli SREM set member:700
expect 'SCARD set' 699
expect "SMISMEMBER set $(seq -s' ' -f member:%g 700)" "$(printf '1 %.0s' {1..699})0"
cli ZADD sorted 0 member:700
expect 'ZRANGE sorted 0 -1' "member:700 $(seq -s' ' -f member:%g 699)"
expect 'ZSCORE sorted member:350' 350
cli LPOP list
expect 'LRANGE list 0 -1' "$(seq -s' ' -f item:%g 2 700)"
cli XACK stream workers 1-1
expect 'XPENDING stream workers' '2 2-1 3-1 ada 2'
expect 'XRANGE stream - +' "$(seq 700 | sed 's/.*/&-1 number &/' | paste -sd' ')"

# Fields that have expired by the backup. Only those of `read` are found so, and the others are still stored.
for key in partly read wholly timed; do
    cli HSET "$key" field:{1..40}{,-value}
    cli HPEXPIRE "$key" 1000 FIELDS 40 field:{1..40}
done
for key in partly read; do
    cli HSET "$key" kept value
    expect "HGETALL $key" 'kept value'
done
cli PEXPIREAT timed $deadline
expect 'EXISTS wholly' 0
expect 'EXISTS timed' 0
sleep 1.2
cli HGET read field:1
"$tenure" backup backup --cluster $host:15400
cli SET fleeting value PX 500
expect 'EXISTS fleeting' 0
expect 'SELECT 3' OK
expect 'GET lasting' third
expect 'FCALL fetch 1 lasting' third
expect 'SELECT 15' OK
expect DBSIZE 1
expect 'LRANGE list 0 -1' "$(seq -s' ' -f item:%g 700)"

crash_and_pack
