#!/usr/bin/env bash
# Saturates a Tenure cluster, and durable Valkey Cluster on the same cores, with many kinds of traffic.
#
#   workloads.sh [PATTERN]    only the rows whose names match
#
# Settings come from the environment: TENURE (target/release/tenure), CORES (16),
# SYSTEMS ("tenure valkey"), COPIES (2, which gives Valkey a replica a shard; or 1), OUT (bench-results/workloads).
# The servers get the first CORES of this script's cores, and the generator the rest.
set -euo pipefail

tenure=${TENURE:-target/release/tenure}
out=${OUT:-bench-results/workloads}
copies=${COPIES:-2}
cores=${CORES:-16}
valkey=$(dirname "$0")/valkey-cluster.sh
mapfile -t cpus < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
export VALKEY_DIR=$out/valkey VALKEY_PORT=${VALKEY_PORT:-7400} VALKEY_REPLICAS=$((copies - 1))
VALKEY_CPUS=$(IFS=,; echo "${cpus[*]:0:cores}")
generator_cpus=$(IFS=,; echo "${cpus[*]:cores}")
export VALKEY_CPUS
trap '"$valkey" stop' EXIT

# The name, keys and requests in flight for each core, the pool's size over the data's for each copy, and other flags.
rows() {
    cat <<'ROWS'
steady 64000 2000 1.5
uniform 64000 2000 1.5 --skew 0
skew-1.2 64000 2000 1.5 --skew 1.2
half-writes 64000 2000 1.5 --writes 50%
deletes 64000 2000 1.5 --deletes 10%
expiring 64000 2000 1.5 --expiring 50%
absent 64000 2000 1.5 --absent 50%
mget-16 64000 128 1.5 --mget 16
32B 250000 2000 2.5 --value-size 32 --overwrite 1
64KiB 1000 64 1.5 --value-size 64KiB
1MiB 64 8 1.5 --value-size 1MiB
ROWS
}

measure() {
    local system=$1 ratio=$2
    shift 2
    if [[ $system == tenure ]]; then
        "$tenure" bench steady "$@" --server-cores "$cores" --compute $((cores * 3 / 4)) --copies "$copies" --pool-ratio "$ratio"
    else
        "$valkey" start "$cores" durable
        taskset -c "$generator_cpus" "$tenure" bench steady "$@" --address "127.0.0.1:$VALKEY_PORT"
        "$valkey" stop
    fi
}

mkdir -p "$out"
rows | grep -E "^(${1:-.*}) " | while read -r name keys in_flight ratio rest; do
    read -ra flags <<<"$rest"
    for system in ${SYSTEMS:-tenure valkey}; do
        run=$out/$name-$system
        measure "$system" "$ratio" --keys $((keys * cores)) --closed $((in_flight * cores)) --duration 5s \
            --out "$run" "${flags[@]}" >"$run.txt" 2>&1 </dev/null
        echo "$name, $system:"
        grep -E '^(loaded|answered|pool|CPU|errors|answers)' "$run.txt" | sed 's/^/    /'
    done
done
