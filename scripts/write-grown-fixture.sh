#!/usr/bin/env bash
# Writes crates/tenure/tests/grown/VERSION.tar.gz: a pool whose three founders were filled, so that its logs go on in
# the two members that were added. It is for the last release of a format that `tenure migrate` reads. Needs valkey-cli.
# Usage: scripts/write-grown-fixture.sh PATH_TO_TENURE
set -euo pipefail
# shellcheck source=scripts/fixture.sh
source "$(dirname "$0")/fixture.sh" grown "$1"

export TENURE_LOG=error TENURE_POOL=$host:25401,$host:25402,$host:25403
for node in 0 1 2 3 4; do
    "$tenure" memory --listen "$host:$((25401 + node))" --dir "memory-$node" --size "$((node < 3 ? 1 : 3))MiB" &
done
"$tenure" init --partitions 8 --segment-size 8KiB --cells 32
"$tenure" compute --listen $host:25400 --cache 64KiB &
cli() { valkey-cli -h $host -p 25400 "$@"; }
until cli CLUSTER INFO 2>/dev/null | grep -q cluster_state:ok; do sleep 0.1; done

padding=$(printf '.%.0s' {1..900})
write() { for key in $(seq "$1" "$2"); do echo "SET key:$key $key:$3$padding"; done | cli; }
last=0
until [[ $(write $((last + 1)) $((last + 20)) 1) == *OOM* ]]; do last=$((last + 20)); done
for node in 3 4; do "$tenure" add-memory --address "$host:$((25401 + node))"; done
sleep 2
write $((last - 100)) $((last + 200)) 2 >/dev/null
cli DEL key:1 >/dev/null

# Each line of `expected` is a command and, after a tab, its reply.
printf 'EXISTS key:1\t0\n' >expected
for key in $(seq 2 $((last + 200))); do
    printf 'GET key:%s\t%s\n' "$key" "$key:$((key < last - 100 ? 1 : 2))$padding"
done >>expected
"$tenure" check

crash_and_pack
