#!/usr/bin/env bash
# Saturates a Tenure cluster, and durable Valkey Cluster on the same cores, with many kinds of traffic.
#
#   workloads.sh [PATTERN]    only the rows whose names match
#
# Settings come from the environment: TENURE (target/release/tenure), CORES (16),
# SYSTEMS ("tenure valkey"), COPIES (2, which gives Valkey a replica a shard; or 1), OUT (bench-results/workloads),
# VALKEY_PORT (7400, the first of the ports that either system listens on).
# The servers get the first CORES of this script's cores, and the generator the rest.
set -euo pipefail

tenure=${TENURE:-target/release/tenure}
out=${OUT:-bench-results/workloads}
copies=${COPIES:-2}
cores=${CORES:-16}
compute=$((cores * 3 / 4))
valkey=$(dirname "$0")/valkey-cluster.sh
mapfile -t cpus < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
export VALKEY_DIR=$out/valkey VALKEY_PORT=${VALKEY_PORT:-7400} VALKEY_REPLICAS=$((copies - 1))
VALKEY_CPUS=$(IFS=,; echo "${cpus[*]:0:cores}")
generator_cpus=$(IFS=,; echo "${cpus[*]:cores}")
export VALKEY_CPUS
nodes=()

stop() {
    "$valkey" stop
    if ((${#nodes[@]})); then
        kill -KILL "${nodes[@]}"
        wait "${nodes[@]}" || true
    fi 2>/dev/null
    nodes=()
    rm -rf "$out/scratch"
}
trap stop EXIT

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
tls 64000 2000 1.5
threads 64000 2000 1.5
any-key 64000 2000 1.5
commands 64000 2000 1.5
ROWS
}

# For the rows that need more than the cluster that `tenure bench` starts. Any-key ports follow the others.
start_tenure() {
    local ratio=$1 keys=$2 pool=() port size
    size=$(awk "BEGIN { print int($keys * $ratio * $copies / 4000) }")
    for port in $(seq $((VALKEY_PORT + 2 * compute)) $((VALKEY_PORT + 2 * compute + 3))); do
        taskset -c "$VALKEY_CPUS" "$tenure" memory --listen "127.0.0.1:$port" --dir "$out/scratch/$port" --size "${size}MiB" &
        nodes+=($!) pool+=(--pool "127.0.0.1:$port")
    done
    "$tenure" init "${pool[@]}" --copies "$copies"
    for port in $(seq "$VALKEY_PORT" $((VALKEY_PORT + compute - 1))); do
        taskset -c "$VALKEY_CPUS" "$tenure" compute "${pool[@]}" --cache "$((keys / 100 / compute))KiB" \
            --listen "127.0.0.1:$port" --any-key-listen "127.0.0.1:$((port + compute))" &
        nodes+=($!)
    done
    until (($(valkey-cli -p "$VALKEY_PORT" cluster nodes | grep -c 'connected [0-9]') == compute)); do
        for node in "${nodes[@]}"; do kill -0 "$node"; done
        sleep 1
    done
}

time_commands() {
    local key='{tag}__rand_int__' command words
    for command in "HSET $key a __data__ b __data__" "HGETALL $key" "MULTI ; INCR n$key ; SET s$key __data__ ; EXEC"; do
        read -ra words <<<"$command"
        taskset -c "$generator_cpus" valkey-benchmark -p "$VALKEY_PORT" --cluster -P 64 -r 100 -c $((cores * 12)) \
            --threads $((${#cpus[@]} - cores)) -n $((cores * 600000)) --csv -- "${words[@]}" |
            awk -F '"' -v name="${words[0]}" 'END { printf "answered   %d a second of %s\n", $4, name }'
    done
}

measure() {
    local name=$1 system=$2 ratio=$3 keys=$4
    shift 4
    local bench=("$tenure" bench steady --keys "$keys" "$@") scratch=$out/scratch
    local cluster=(--server-cores "$cores" --copies "$copies" --pool-ratio "$ratio")
    local trust="--tls-ca=$scratch/ca.pem" identity="--tls-cert=$scratch/node.pem --tls-key=$scratch/node.key"
    mkdir -p "$scratch"
    case $system-$name in
        valkey-*) "$valkey" start "$cores" durable ;;
        *-any-key | *-commands) start_tenure "$ratio" "$keys" ;;
    esac
    case $system-$name in
        *-commands) time_commands ;;
        valkey-*) taskset -c "$generator_cpus" "${bench[@]}" --address "127.0.0.1:$VALKEY_PORT" ;;
        *-any-key)
            taskset -c "$generator_cpus" "${bench[@]}" --plain \
                --address "$(seq -s , -f '127.0.0.1:%g' $((VALKEY_PORT + compute)) $((VALKEY_PORT + 2 * compute - 1)))"
            ;;
        *-tls)
            "$(dirname "$0")/certificates.sh" "$scratch" 127.0.0.1
            "${bench[@]}" "${cluster[@]}" --compute "$compute" \
                "$trust" --init-flags "$trust" --memory-flags "$identity" --compute-flags "$identity $trust"
            ;;
        *-threads) "${bench[@]}" "${cluster[@]}" --compute $(((compute + 3) / 4)) --compute-threads 4 ;;
        *) "${bench[@]}" "${cluster[@]}" --compute "$compute" ;;
    esac
    stop
}

mkdir -p "$out"
while read -r name keys in_flight ratio rest; do
    read -ra flags <<<"$rest"
    for system in ${SYSTEMS:-tenure valkey}; do
        [[ $system-$name != valkey-@(tls|threads|any-key) ]] || continue
        run=$out/$name-$system
        measure "$name" "$system" "$ratio" $((keys * cores)) --closed $((in_flight * cores)) --duration 5s \
            --out "$run" "${flags[@]}" >"$run.txt" 2>&1 </dev/null
        echo "$name, $system:"
        grep -E '^(loaded|answered|pool|CPU|errors|answers)' "$run.txt" | sed 's/^/    /'
    done
done < <(rows | grep -E "^(${1:-.*}) ")
