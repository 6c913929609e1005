#!/usr/bin/env bash
# Times `import --follow` of KEYS keys of 1 KB beside writers: the first copy, the lag and the cut-over.
# Usage: scripts/measure-follow.sh TENURE_BINARY KEYS [WRITES A SECOND]. Needs Valkey 9 on PATH.
set -euo pipefail
tenure=$1 keys=$2 writes=${3:-20000}
port=${PORT:-12700}
source_port=$((port + 99))
work=$(mktemp -d)
trap 'jobs -p | xargs kill; wait; rm -r "$work"' EXIT

await() { until grep -q "$1" "$2"; do kill -0 $! && sleep 0.1 || exit 1; done; }
valkey-server --bind 127.0.0.1 --port $source_port --save '' --dir "$work" >/dev/null &
"$tenure" dev --port "$port" --dir "$work/cluster" --memory 4 --size 1GiB >"$work/dev.out" </dev/null &
await 'is ready' "$work/dev.out"
write=(SET 'trip:__rand_int__' "$(head -c 750 /dev/urandom | base64 -w0)")
valkey-benchmark -p $source_port -n "$keys" -r "$keys" --sequential -P 50 -q "${write[@]}" >/dev/null

valkey-benchmark -p $source_port -n 2000000000 -r "$keys" --rps "$writes" -q "${write[@]}" >/dev/null &
writers=$!
"$tenure" import --follow --from "127.0.0.1:$source_port" --cluster "127.0.0.1:$port" 2>"$work/import.out" &
import=$!
await Following "$work/import.out"
valkey-cli -p $source_port CONFIG RESETSTAT >/dev/null
sleep 15
echo "Writes in 15 s: $(valkey-cli -p $source_port INFO commandstats | grep -o 'cmdstat_set:calls=[0-9]*')"
kill $writers
kill -USR1 $import
TIMEFORMAT='The cut-over took %1R s'
time wait $import
cat "$work/import.out"
