#!/usr/bin/env bash
# Runs a local Valkey Cluster, tuned in its favour, as the peer for `tenure bench`.
#
#   valkey-cluster.sh start SHARDS durable|volatile
#   valkey-cluster.sh join COUNT     add empty shards and rebalance
#   valkey-cluster.sh leave COUNT    drain and remove the newest shards
#   valkey-cluster.sh stop           and delete the data
#
# `join` and `leave` fit `tenure bench --event-command`. Settings come from the environment:
#   VALKEY_DIR (bench-results/valkey), VALKEY_PORT (the first; 7400), VALKEY_CPUS (as for taskset; all),
#   VALKEY_REPLICAS (for each shard, given to `start`; 1), VALKEY_FLAGS (more flags for every node).
set -euo pipefail

directory=$(realpath -m "${VALKEY_DIR:-bench-results/valkey}")
first_port=${VALKEY_PORT:-7400}
cpus=${VALKEY_CPUS:-$(taskset -pc $$ | awk '{print $NF}')}

fail() {
    echo "error: $*" >&2
    exit 1
}

ports() {
    find "$directory" -mindepth 1 -maxdepth 1 -type d -name '[0-9]*' -printf '%f\n' | sort -n
}

# A shard has consecutive ports, and its primary has the first.
shard_size() {
    echo $(($(cat "$directory/replicas") + 1))
}

shard_count() {
    echo $(($(ports | wc -l) / $(shard_size)))
}

wait_until() {
    for _ in $(seq 600); do
        if "$@" 2>/dev/null; then return; fi
        sleep 0.05
    done
    fail "gave up waiting for: $*"
}

# Succeeds only for the node that this script started there.
is_ours() {
    valkey-cli -p "$1" config get dir | grep -qxF "$directory/$1"
}

knows_cluster() {
    local info
    info=$(valkey-cli -p "$1" cluster info)
    [[ $info == *cluster_state:ok*cluster_slots_ok:16384* && $info == *"cluster_known_nodes:$2"$'\r'* ]]
}

is_in_sync() {
    valkey-cli -p "$1" info replication | grep -q master_link_status:up
}

knows_replicas() {
    [[ $(valkey-cli -p "$1" cluster nodes | grep -c slave) == "$2" ]]
}

is_gone() {
    ! is_ours "$1"
}

start_node() {
    local port=$1 persistence extra
    case $(cat "$directory/mode") in
        # The log is never rewritten, which spares it the forks and their pauses.
        durable) persistence=(--appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0) ;;
        volatile) persistence=(--appendonly no) ;;
    esac
    read -ra extra <<<"${VALKEY_FLAGS:-}"
    mkdir "$directory/$port"
    taskset -c "$cpus" valkey-server --bind 127.0.0.1 --port "$port" --dir "$directory/$port" --logfile log \
        --daemonize yes --pidfile "$directory/$port/pid" --save '' --cluster-enabled yes \
        --cluster-require-full-coverage no --cluster-allow-replica-migration no --latency-tracking no \
        --activerehashing no --tcp-backlog 4096 --repl-diskless-sync-delay 0 \
        --client-output-buffer-limit replica 0 0 0 "${persistence[@]}" "${extra[@]}"
    wait_until is_ours "$port"
}

stop_node() {
    if is_ours "$1" 2>/dev/null; then
        valkey-cli -p "$1" shutdown nosave now
        wait_until is_gone "$1"
    fi
    rm -r "${directory:?}/$1"
}

wait_for_agreement() {
    local count
    count=$(ports | wc -l)
    for port in $(ports); do wait_until knows_cluster "$port" "$count"; done
}

# Makes replicas of the nodes from port $1 on that are not the first of their shards.
replicate() {
    local place
    for port in $(ports); do
        place=$(((port - first_port) % $(shard_size)))
        ((port >= $1 && place > 0)) || continue
        valkey-cli -e -p "$port" cluster replicate "$(valkey-cli -p $((port - place)) cluster myid)" >/dev/null
        wait_until is_in_sync "$port"
    done
    for port in $(ports); do wait_until knows_replicas "$port" $(($(ports | wc -l) - $(shard_count))); done
}

is_migrating() {
    valkey-cli -p "$1" cluster getslotmigrations | grep -A1 -x state | grep -qvxE 'state|success|failed|cancelled|--'
}

# Shares the slots equally among the first $1 shards, by atomic slot migration, from all givers at once.
rebalance() {
    valkey-cli -p "$first_port" cluster nodes | grep master | sort -k2,2V | awk -v keep="$1" '
        function quota(node) { return node > keep ? 0 : int(16384 * node / keep) - int(16384 * (node - 1) / keep) }
        {
            id[NR] = $1; split($2, address, /[:@]/); port[NR] = address[2]
            for (field = 9; field <= NF; field++) {
                last = split($field, ends, "-")
                for (slot = ends[1] + 0; slot <= ends[last] + 0; slot++) { owner[slot] = NR; held[NR]++ }
            }
        }
        END {
            taker = 1
            for (slot = 0; slot < 16384; slot++) {
                giver = owner[slot]
                if (held[giver] <= quota(giver)) continue
                while (held[taker] >= quota(taker)) taker++
                for (first = slot; owner[slot] == giver && held[giver] > quota(giver) && held[taker] < quota(taker); slot++) {
                    held[giver]--; held[taker]++
                }
                moves[giver] = moves[giver] " slotsrange " first " " --slot " node " id[taker]
            }
            for (giver in moves) print port[giver], "cluster migrateslots" moves[giver]
        }' | xargs -r -L1 valkey-cli -e -p >/dev/null
    for port in $(ports); do
        while is_migrating "$port"; do sleep 0.1; done
        if valkey-cli -p "$port" cluster getslotmigrations | grep -qx failed; then fail "a migration failed on $port"; fi
    done
}

start() {
    local count=$1 mode=$2 replicas=${VALKEY_REPLICAS:-1} shard
    [[ $replicas == [0-9] ]] || fail "VALKEY_REPLICAS is from 0 to 9"
    [[ $mode == durable || $mode == volatile ]] || fail "the mode is durable or volatile"
    [[ ! -e $directory ]] || fail "$directory exists; stop that cluster first"
    mkdir -p "$directory"
    echo "$mode" >"$directory/mode"
    echo "$replicas" >"$directory/replicas"
    for ((index = 0; index < count * (replicas + 1); index++)); do
        local port=$((first_port + index))
        start_node "$port"
        valkey-cli -p "$port" cluster set-config-epoch $((index + 1))
        if ((index % (replicas + 1) == 0)); then
            shard=$((index / (replicas + 1)))
            valkey-cli -p "$port" cluster addslotsrange $((16384 * shard / count)) $((16384 * (shard + 1) / count - 1))
        fi
        valkey-cli -p "$port" cluster meet 127.0.0.1 "$first_port"
    done >/dev/null
    wait_for_agreement
    replicate "$first_port"
}

join() {
    local last
    last=$(ports | tail -1)
    for port in $(seq $((last + 1)) $((last + $1 * $(shard_size)))); do
        start_node "$port"
        for other in $(ports); do valkey-cli -p "$port" cluster meet 127.0.0.1 "$other"; done >/dev/null
    done
    wait_for_agreement
    replicate $((last + 1))
    rebalance "$(shard_count)"
}

leave() {
    rebalance $(($(shard_count) - $1))
    for port in $(ports | tail -n $(($1 * $(shard_size))) | tac); do
        valkey-cli -p "$first_port" cluster forget "$(valkey-cli -p "$port" cluster myid)" >/dev/null
        stop_node "$port"
    done
}

case ${1:-} in
    start) start "${2:?how many shards?}" "${3:?durable or volatile?}" ;;
    join | leave)
        [[ -e $directory/mode ]] || fail "there is no cluster in $directory"
        # Valkey rebalances once at a time, so a change waits for the one before.
        if [[ ${3:-} != locked ]]; then exec flock --close "$directory/mode" "$0" "$1" "${2:?how many?}" locked; fi
        "$1" "$2"
        ;;
    stop)
        [[ -e $directory/mode ]] || exit 0
        for port in $(ports); do stop_node "$port"; done
        rm -r "$directory"
        ;;
    *) fail "expected start, join, leave or stop" ;;
esac
