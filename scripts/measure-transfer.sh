#!/usr/bin/env bash
# Times import, backup and restore of a million 1 KB keys, and a checked workload's latency beside each.
# Usage: scripts/measure-transfer.sh TENURE_BINARY [FLAGS FOR THE THREE COMMANDS]. Needs Valkey on PATH.
set -euo pipefail
tenure=$1
shift
port=${PORT:-12700}
source_port=$((port + 99))
work=$(mktemp -d)
trap 'jobs -p | xargs kill; wait; rm -r "$work"' EXIT

valkey-server --bind 127.0.0.1 --port $source_port --save '' --dir "$work" >/dev/null &
"$tenure" dev --port "$port" --dir "$work/cluster" --memory 4 --size 1GiB >"$work/dev.out" </dev/null &
until grep -q 'is ready' "$work/dev.out"; do
    kill -0 $!
    sleep 0.2
done
valkey-benchmark -p $source_port -n 1000000 -r 2000000000 -P 64 -q \
    SET 'trip:__rand_int__' "$(head -c 750 /dev/urandom | base64 -w0)" >/dev/null

transfer() { "$tenure" "$@" --cluster "127.0.0.1:$port"; }
bench() { "$tenure" bench "$@" --address "127.0.0.1:$port" --keys 100k --out "$work/bench"; }
beside_load() {
    echo '== beside 50,000 requests a second'
    bench steady --skip-load --rate 50k --warmup 1s --duration 3s >"$work/bench.out" 2>&1 &
    "$@"
    # The verdict is printed either way.
    wait $! || true
    grep -E '^( +requests|GET|SET|limits|errors|answers)' "$work/bench.out"
}

echo '== alone, with no rate limit'
transfer import --from "127.0.0.1:$source_port" --rate 100GiB
transfer backup "$work/first" --rate 100GiB
transfer restore "$work/first" --overwrite --rate 100GiB

bench load >/dev/null 2>&1
beside_load true
beside_load transfer backup "$work/second" "$@"
beside_load transfer restore "$work/first" --overwrite "$@"
beside_load transfer import --from "127.0.0.1:$source_port" --overwrite "$@"
