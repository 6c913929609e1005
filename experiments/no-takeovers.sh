#!/usr/bin/env bash
# Counts takeovers in a cluster that nothing harms. The nodes share the first half of the cores.
#
#   experiments/no-takeovers.sh TENURE saturated|stalled MINUTES
#
# `stalled` freezes the memory nodes' file systems for a second in every three: each in turn, and then all. It needs root.
set -euo pipefail
tenure=$1 mode=$2 minutes=$3 work=$(mktemp -d) half=$(($(nproc) / 2)) nodes=(0 1 2 3)
pool=127.0.0.1:7100,127.0.0.1:7101,127.0.0.1:7102,127.0.0.1:7103
finish() {
    jobs -p | xargs kill
    wait || true
    [ "$mode" != stalled ] || umount "$work"/disk?
    rm -rf "$work"/disk*
}
trap finish EXIT

for n in "${nodes[@]}"; do
    mkdir "$work/disk$n"
    if [ "$mode" = stalled ]; then
        truncate -s 3G "$work/disk$n.image"
        mkfs.ext4 -q "$work/disk$n.image"
        mount -o loop "$work/disk$n.image" "$work/disk$n"
    fi
    taskset -c "0-$((half - 1))" "$tenure" memory --listen "127.0.0.1:710$n" --dir "$work/disk$n/data" --size 768MiB 2>"$work/memory$n.log" &
done
"$tenure" init --pool $pool
for n in "${nodes[@]}"; do
    taskset -c "0-$((half - 1))" "$tenure" compute --listen "127.0.0.1:700$n" --pool $pool --threads 1 --cache 3MiB 2>"$work/compute$n.log" &
done
sleep 3
bench=(taskset -c "$half-$((2 * half - 1))" "$tenure" bench --address 127.0.0.1:7000 --keys 1M --out "$work/bench")
"${bench[@]}" load

thaw() {
    for n in "${nodes[@]}"; do fsfreeze -u "$work/disk$n" 2>/dev/null || true; done
}
stall_disks() {
    trap 'thaw; exit' TERM
    while true; do
        for stalled in "${nodes[@]}" "${nodes[*]}"; do
            sleep 2
            for n in $stalled; do fsfreeze -f "$work/disk$n"; done
            sleep 1
            thaw
        done
    done
}
load=(--closed 32k)
if [ "$mode" = stalled ]; then
    load=(--rate 30k)
    stall_disks &
fi
count() { cat "$work"/compute?.log | grep -c 'took over a partition' || true; }
before=$(count)
# In pieces, because the generator keeps every request for its check.
for ((minute = 0; minute < minutes; minute += 2)); do
    "${bench[@]}" steady --skip-load --duration 120s "${load[@]}"
    echo "after $((minute + 2)) minutes: $(($(count) - before)) takeovers; logs in $work"
done
