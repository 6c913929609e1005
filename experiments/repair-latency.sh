#!/usr/bin/env bash
# Compares latency at a steady rate with and without `repair`, after a memory node has been emptied. Repair runs for
# four seconds in ten, so that a machine whose speed drifts treats both alike.
#
#   experiments/repair-latency.sh TENURE [RATE]
set -euo pipefail
tenure=$1 rate=${2:-50k} work=$(mktemp -d) cores=$(nproc)
pool=127.0.0.1:7100,127.0.0.1:7101,127.0.0.1:7102,127.0.0.1:7103
trap 'jobs -p | xargs kill; wait || true; rm -rf "$work"/disk*' EXIT

serve() {
    exec taskset -c "0-$((cores * 3 / 4 - 1))" "$tenure" "$@" 2>>"$work/$1.log"
}
for n in 0 1 2 3; do
    serve memory --listen "127.0.0.1:710$n" --dir "$work/disk$n" --size 1536MiB &
done
victim=$!
"$tenure" init --pool $pool
for n in 0 1 2 3; do
    serve compute --listen "127.0.0.1:700$n" --pool $pool --threads 1 --cache 3MiB &
done
sleep 3
bench=(taskset -c "$((cores * 3 / 4))-$((cores - 1))" "$tenure" bench --address 127.0.0.1:7000 --keys 1400k --out "$work/bench")
"${bench[@]}" load >/dev/null
kill -9 $victim
wait $victim || true
serve memory --listen 127.0.0.1:7103 --dir "$work/disk4" --size 1536MiB &
sleep 3

start=$(($(date +%s) + 3))
"${bench[@]}" steady --skip-load --start-at $start --warmup 2s --duration 80s --rate "$rate" >"$work/bench.log" 2>&1 &
load=$!
for ((spells = 0; spells < 8; spells++)); do
    while (($(date +%s) < start + 2 + 10 * spells)); do sleep 0.05; done
    if timeout 4 "$tenure" repair --pool $pool >>"$work/repair.log" 2>&1; then break; fi
    "$tenure" repair --pool $pool --cancel >>"$work/repair.log" 2>&1
done
wait $load
python3 - "$work/bench/timeline.json" $spells <<'PYTHON'
import json, statistics, sys

seconds, spells = json.load(open(sys.argv[1]))["seconds"], int(sys.argv[2])
# Owners begin within a second of the command, and stop within two of its end.
for name, offsets in ("repairing", range(1, 5)), ("between", range(7, 10)):
    for command in "get", "set":
        p99 = [seconds[10 * spell + offset][command]["p99_ms"] for spell in range(spells) for offset in offsets]
        print(f"{name:9} {command} p99 of {len(p99)} seconds: median {statistics.median(p99):.2f} ms, worst {max(p99):.2f}")
PYTHON
