#!/usr/bin/env bash
# Writes crates/tenure/tests/releases/VERSION.tar.gz: a small pool and a backup, which all later releases must
# open. Run it once for each release. Needs valkey-cli.
# Usage: scripts/write-release-fixture.sh PATH_TO_TENURE
set -euo pipefail
# shellcheck source=scripts/fixture.sh
source "$(dirname "$0")/fixture.sh" releases "$1"

pool=$host:15401,$host:15402,$host:15403
for node in 0 1 2; do
    "$tenure" memory --listen "$host:$((15401 + node))" --dir "memory-$node" --size 2MiB --log warn &
    last_memory_node=$!
done
"$tenure" init --pool $pool --partitions 4 --segment-size 8KiB --cells 32
"$tenure" compute --listen $host:15400 --pool $pool --cache 64KiB --log warn &
cli() { valkey-cli -e -h $host -p 15400 "$@"; }
counter() { cli INFO | tr -d '\r' | sed -n "s/^$1://p"; }
until cli CLUSTER INFO 2>/dev/null | grep -q cluster_state:ok; do sleep 0.1; done

# Each line of `expected` is a command and, after a tab, its reply.
expect() { printf '%s\t%s\n' "$1" "$2" >>expected; }
padding=$(printf '.%.0s' {1..200})
deadline=4102444800000 # The year 2100.

# Rounds of overwrites make checkpoints, and then cleaning.
round=0
while [ $round -lt 3 ] || [ "$(counter checkpoints)" -lt 4 ] || [ "$(counter cleaned_segments)" -lt 4 ]; do
    round=$((round + 1))
    for key in {1..400}; do echo "SET string:$key $key:$round$padding"; done | cli >/dev/null
    [ $round -gt 1 ] || cli MSET '{old}a' survivor '{old}b' doomed
done
for key in {1..398}; do expect "GET string:$key" "$key:$round$padding"; done
expect 'GET {old}a' survivor

large=$(seq -s, 1 9000)
cli SET spans-segments "$large" && expect 'GET spans-segments' "$large"
cli HSET trip driver ada fare 12 && expect 'HGET trip driver' ada
cli SET lasting value PXAT $deadline && expect 'PEXPIRETIME lasting' $deadline

# Its seats are suspended within two seconds, and its disk lacks what follows.
kill -9 "$last_memory_node"
sleep 3

# These stay in the logs' tails.
cli HINCRBY trip fare 30 && expect 'HGET trip fare' 42
cli SET string:399 newest && expect 'GET string:399' newest
cli DEL string:400 && expect 'EXISTS string:400' 0
cli DEL '{old}b' && expect 'EXISTS {old}b' 0
cli SET empty '' && expect 'GET empty' ''
"$tenure" backup backup --cluster $host:15400
cli SET fleeting value PX 500 && expect 'EXISTS fleeting' 0

crash_and_pack
