#!/usr/bin/env bash
# Audits a cluster whose memory nodes' disks lose power, stall and fill up. Needs root, `ip`, e2fsprogs and
# xfsprogs, and 3 GB of memory. It touches none of the machine's own disks or network.
#
#   scripts/audit-power.sh DIRECTORY_WITH_BINARIES [FAULTS] [MOUNT_OPTIONS]
#
# Each disk is a file on a second file system, whose page cache plays the disk's volatile cache. Shutting that
# file system down loses every write that was not flushed, O_DIRECT ones too. With `nobarrier` for
# MOUNT_OPTIONS the disks ignore syncs, and the audit must fail. AUDIT_COPIES=1 audits a pool of one copy.
set -euo pipefail
if [ $$ != 1 ]; then
    # As the first process of its own namespaces, this script takes every node and mount with it when it ends.
    exec unshare --net --mount --pid --fork --kill-child "$0" "$@"
fi
binaries=$1 faults=${2:-12} options=${3:-defaults} copies=${AUDIT_COPIES:-2} work=$(mktemp -d)
disks=$work/disks memory=(0 1 2) compute=(0 1 2 3) seconds_a_fault=6
pool=127.0.0.1:7100,127.0.0.1:7101,127.0.0.1:7102
memory_pids=() compute_pids=()

power_on() {
    mount -o loop "$disks/platter$1" "$disks/cache$1"
    mount -o "loop,$options" "$disks/cache$1/disk" "$disks/files$1"
    "$binaries/tenure" memory --listen "127.0.0.1:710$1" --dir "$disks/files$1/node" --size 128MiB --allow-volatile \
        >>"$work/memory$1.log" 2>&1 &
    memory_pids[$1]=$!
}

start_compute() {
    "$binaries/tenure" compute --listen "127.0.0.1:70${1}0" --any-key-listen "127.0.0.1:70${1}9" --pool "$pool" \
        --cache 2MiB --threads $(($1 % 2 + 1)) >>"$work/compute$1.log" 2>&1 &
    compute_pids[$1]=$!
}

crash() {
    kill -KILL "$@"
    wait "$@" 2>/dev/null || true
}

cut_power() {
    local node pids=()
    for node in "$@"; do pids+=("${memory_pids[node]}"); done
    crash "${pids[@]}"
    for node in "$@"; do xfs_io -x -c shutdown "$disks/cache$node"; done
    for node in "$@"; do
        umount "$disks/files$node"
        # The loop device lets go of its file a moment later.
        until umount --quiet "$disks/cache$node"; do sleep 0.1; done
    done
}

start_in_random_order() {
    local step
    shuf --echo "$@" >"$work/order"
    while read -ra step; do
        sleep "0.$((RANDOM % 4))"
        "${step[@]}"
    done <"$work/order"
}

stall() {
    fsfreeze --freeze "$disks/cache$1"
    sleep 2
    fsfreeze --unfreeze "$disks/cache$1"
}

# A directory's version, in the superblock after its checksum and name, rises from 2 at its first placement.
have_all_placed() {
    local node
    for node in "${memory[@]}"; do
        if (($(od -An -tu4 -j16 -N4 "$disks/files$node/node/disk/image") < 3)); then
            echo "memory node $node placed no write, so the load was too light" >&2
            return 1
        fi
    done
}

ip link set lo up
# On tmpfs, a shutdown or a freeze that misses its mount fails, and cannot reach a real disk.
# Memory nodes see through the loop devices to it, and so need --allow-volatile.
mkdir "$disks"
mount -t tmpfs none "$disks"
for node in "${memory[@]}"; do
    mkdir "$disks/cache$node" "$disks/files$node"
    mkfs.ext4 -q "$disks/platter$node" 400M >/dev/null
    mount -o loop "$disks/platter$node" "$disks/cache$node"
    mkfs.ext4 -q -b 4096 "$disks/cache$node/disk" 300M >/dev/null
    umount "$disks/cache$node"
    power_on "$node"
done
"$binaries/tenure" init --pool "$pool" --copies "$copies"
for node in "${compute[@]}"; do start_compute "$node"; done
sleep 3

nodes=127.0.0.1:7000,127.0.0.1:7010,127.0.0.1:7020,127.0.0.1:7030
"$binaries/tenure-audit" run --nodes "$nodes" --any-key 127.0.0.1:7009,127.0.0.1:7019,127.0.0.1:7029,127.0.0.1:7039 --memory "$pool" --copies "$copies" \
    --sentries 32 --out "$work/record.json" --duration $((faults * seconds_a_fault + 10))s &
audit=$!
# Only a busy memory node places writes (D1, D2). With one copy, even this is too little.
"$binaries/tenure" bench steady --address "$nodes" --keys 600 --value-size 100KB --skew 0 --writes 50% \
    --closed 16 --threads 1 --duration $((faults * seconds_a_fault))s --out "$work/bench" >"$work/bench.log" 2>&1 &
bench=$!
for ((fault = 0; fault < faults; fault++)); do
    sleep $seconds_a_fault &
    turn=$! node=$((RANDOM % 3))
    sleep "1.$RANDOM"
    echo "$(date +%s) fault $((fault % 6))"
    case $((fault % 6)) in
        0 | 1)
            cut_power "$node"
            power_on "$node"
            ;;
        2)
            cut_power "${memory[@]}"
            start_in_random_order "${memory[@]/#/power_on }"
            ;;
        3)
            crash "${compute_pids[@]}"
            cut_power "${memory[@]}"
            start_in_random_order "${memory[@]/#/power_on }" "${compute[@]/#/start_compute }"
            ;;
        4) stall "$node" ;;
        5)
            # The disk stays full from now on.
            cat /dev/zero >>"$disks/files$node/filler" 2>/dev/null || sync "$disks/files$node/filler"
            cut_power "$node"
            power_on "$node"
            ;;
    esac
    wait $turn
done
if ! wait $audit || ! wait $bench || ! "$binaries/tenure" check --pool "$pool" || { ((copies == 2)) && ! have_all_placed; }; then
    echo "kept $work" >&2
    exit 1
fi
umount --lazy "$disks"
rm -r "$work"
