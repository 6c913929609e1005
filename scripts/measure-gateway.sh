#!/usr/bin/env bash
# One gateway in front of Tenure, beside one twemproxy in front of Redis servers that save nothing.
# Usage: measure-gateway.sh TENURE PROXY_CORE SERVER_CORES CLIENT_CORES [NODES] [FIRST_PORT]
# Needs Debian's nutcracker, redis-server and redis-tools. Prints each proxy's rate, its CPU time a request, and the median.
set -euo pipefail
tenure=$1 proxy_core=$2 server_cores=$3 client_cores=$4 nodes=${5:-8} port=${6:-7000}
gateway=$((port - 1)) twemproxy=$((port - 2)) keys=100000
work=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -r "$work"' EXIT

await() { until redis-cli -p "$1" exists key 2>/dev/null | grep -qx '[01]'; do sleep 0.1; done; }
ticks() { awk '{ print $14 + $15 }' "/proc/$1/stat"; }

# NAME PID PORT REQUESTS FLAG...
measure() {
    local before line
    before=$(ticks "$2")
    line=$(taskset -c "$client_cores" redis-benchmark -p "$3" -n "$4" --csv "${@:5}" 2>/dev/null | tail -n 1 | tr -d '"')
    awk -F, -v name="$1" -v cpu=$((($(ticks "$2") - before) * 1000000000 / $(getconf CLK_TCK) / $4)) \
        '{ printf "%-34s %8.0f/s %6.2f us  p50 %.3f ms\n", name, $2, cpu / 1000, $5 }' <<<"$line"
}

taskset -c "$server_cores" "$tenure" dev --compute "$nodes" --cache 256MiB --port "$port" --gateway-port 0 --dir "$work/cluster" \
    >"$work/dev.out" </dev/null &
until grep -q ready "$work/dev.out"; do sleep 0.1; done
taskset -c "$proxy_core" "$tenure" gateway --listen "127.0.0.1:$gateway" --cluster "127.0.0.1:$port" --log warn &
declare -A pids=([gateway]=$!)

printf 'pool:\n  listen: 127.0.0.1:%d\n  redis: true\n  preconnect: true\n  hash: murmur\n  servers:\n' $twemproxy >"$work/twemproxy.yml"
for redis in $(seq $((port + 200)) $((port + 199 + nodes))); do
    taskset -c "$server_cores" redis-server --bind 127.0.0.1 --port "$redis" --save '' --dir "$work" >/dev/null &
    echo "    - 127.0.0.1:$redis:1" >>"$work/twemproxy.yml"
    await "$redis"
done
taskset -c "$proxy_core" /usr/sbin/nutcracker -c "$work/twemproxy.yml" -a 127.0.0.1 -s $((port - 3)) -o /dev/null &
pids[twemproxy]=$!

for proxy in gateway twemproxy; do
    await "${!proxy}"
    for command in set get; do
        load=(-t "$command" -d 1000 -r "$keys" --threads 4)
        count=$([ $command = get ] && echo 2000000 || echo 600000)
        measure "$proxy $command, multiplexed" "${pids[$proxy]}" "${!proxy}" "$count" -c 28 -P 128 "${load[@]}"
        measure "$proxy $command, pooled" "${pids[$proxy]}" "${!proxy}" $((count / 5)) -c 224 "${load[@]}"
    done
    redis-cli -p "${!proxy}" set lone value >/dev/null
    measure "$proxy, one at a time" "${pids[$proxy]}" "${!proxy}" 5000 -c 1 get lone
done
owner=$(redis-cli -p "$port" get lone | grep -oP 'MOVED.*:\K\d+' || echo "$port")
measure "Tenure direct, one at a time" $$ "$owner" 5000 -c 1 get lone
measure "Redis direct, one at a time" $$ "$redis" 5000 -c 1 get lone
