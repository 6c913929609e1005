#!/usr/bin/env bash
# Audits a rolling upgrade from an earlier release, in which nodes of both releases also crash and freeze.
# Needs `ip`, and either root or user namespaces. It touches none of the machine's own network.
#
#   scripts/audit-upgrade.sh DIRECTORY_WITH_BINARIES EARLIER_TENURE [MEMORY_NODES]
set -euo pipefail
if [ $$ != 1 ]; then
    # As the first process of its own PID namespace, this script takes every node with it when it ends.
    exec unshare --map-root-user --net --pid --fork --kill-child "$0" "$@"
fi
binaries=$1 old=$2 new=$1/tenure work=$(mktemp -d) seconds_a_step=4
# A node is known by its port.
mapfile -t memory < <(seq 7100 $((7099 + ${3:-5})))
compute=(7000 7001 7002 7003 7004)
# Not a flag, because earlier releases would refuse that.
export TENURE_ALLOW_VOLATILE=true
declare -A release pid

addresses() {
    local list
    list=$(printf '127.0.0.1:%s,' "$@")
    echo "${list%,}"
}

start() {
    local flags=(memory --dir "$work/disk$1" --size 96MiB)
    (($1 >= 7100)) || flags=(compute --pool "$pool" --cache 2MiB --threads $(($1 % 2 + 1))
        --any-key-listen "127.0.0.1:$(($1 + 10))")
    "${release[$1]}" "${flags[@]}" --listen "127.0.0.1:$1" >>"$work/$1.log" 2>&1 &
    pid[$1]=$!
}

await_health() {
    local end=$((SECONDS + 60))
    until [[ $("$new" status --json --log off --pool "$pool") == *'"ok": true'* ]]; do
        ((SECONDS < end))
        sleep 0.1
    done
}

upgrade() {
    echo "$(date +%s) upgrading $1"
    kill -TERM "${pid[$1]}"
    wait "${pid[$1]}"
    release[$1]=$new
    start "$1"
    await_health
}

strike() {
    echo "$(date +%s) striking $1, which runs ${release[$1]}"
    if ((RANDOM % 2)); then
        kill -STOP "${pid[$1]}"
        sleep "1.$RANDOM"
        kill -CONT "${pid[$1]}"
    else
        kill -KILL "${pid[$1]}"
        wait "${pid[$1]}" 2>/dev/null || true
        sleep "0.$RANDOM"
        start "$1"
    fi
    await_health
}

trap '(($? == 0)) && rm -r "$work" || echo "kept $work" >&2' EXIT
ip link set lo up
pool=$(addresses "${memory[@]}")
for node in "${memory[@]}" "${compute[@]}"; do
    release[$node]=$old
    start "$node"
done
"$old" init --pool "$pool" --partitions 64
await_health

# The manual upgrades the memory nodes first. A random order mixes the releases in more ways.
mapfile -t order < <(shuf --echo "${memory[@]}" "${compute[@]}")
"$binaries/tenure-audit" run --nodes "$(addresses "${compute[@]}")" --memory "$pool" --hot-clients 2 \
    --any-key "$(addresses "${compute[@]/700/701}")" --sentries 64 --out "$work/record.json" \
    --duration $((${#order[@]} * 2 * seconds_a_step + 10))s &
audit=$!
for node in "${order[@]}"; do
    sleep $seconds_a_step
    upgrade "$node"
    sleep 1
    strike "${compute[RANDOM % 5]}"
done
# The faults must all have come under load.
kill -0 $audit
wait $audit
"$new" check --pool "$pool"
