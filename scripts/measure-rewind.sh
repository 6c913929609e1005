#!/usr/bin/env bash
# Archives KEYS keys of 1 KB, overwrites a tenth of them, and times the rewind. It prints both tools' peak memory.
# Usage: scripts/measure-rewind.sh TENURE_BINARY KEYS. Needs valkey-cli on PATH, and 4 KB a key in TMPDIR.
set -euo pipefail
tenure=$1 keys=$2
port=${PORT:-12700}
work=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -r "$work"' EXIT

await() { until grep -q "$1" "$2"; do kill -0 $! && sleep 0.1 || exit 1; done; }
cli() { valkey-cli -p $((port - 1)) "$@"; }
# Writes every STEP-th key. Neighbours share a slot, so that few batches are needed.
write() {
    base64 -w1024 /dev/urandom | awk -v keys="$keys" -v step="$1" \
        '(key = (NR - 1) * step) >= keys { exit } { printf "SET trip:{%d}:%d %s\r\n", key / 80, key, $0 }' | cli --pipe || true
}
sample() { seq 0 $((keys / 100 / 10 * 10)) $((keys - 1)) | awk '{ printf "GET trip:{%d}:%d\n", $1 / 80, $1 }' | cli | cksum; }

"$tenure" dev --port "$port" --compute 2 --dir "$work/cluster" --size $((keys / 1000 + 200))MiB >"$work/dev.out" </dev/null &
await 'is ready' "$work/dev.out"
write 1
began=$SECONDS
"$tenure" archive "$work/archive" --cluster "127.0.0.1:$port" 2>"$work/archive.out" &
archiver=$!
await 'covers every second' "$work/archive.out"
echo "The first copy took $((SECONDS - began)) s, and $(du -sh "$work/archive" | cut -f1)"
good=$(sample)
sleep 2 && second=$(date +%s) && sleep 1
write 10
[ "$(sample)" != "$good" ]

"$tenure" rewind --from "$work/archive" --to "$second" --match 'trip:*' --cluster "127.0.0.1:$port" &
rewind=$! began=$SECONDS
while peak=$(grep VmHWM "/proc/$rewind/status" 2>/dev/null); do last=$peak && sleep 0.1; done
wait $rewind
[ "$(sample)" = "$good" ]
echo "The rewind took $((SECONDS - began)) s, with $last. The archiver had $(grep VmHWM "/proc/$archiver/status")"
