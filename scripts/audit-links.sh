#!/usr/bin/env bash
# Audits a cluster whose nodes each have a network namespace, while links drop packets in one direction.
# Needs `ip`, and either root or user namespaces. It touches none of the machine's own network.
#
#   scripts/audit-links.sh DIRECTORY_WITH_BINARIES [CUTS]
set -euo pipefail
if [ $$ != 1 ]; then
    # As the first process of its own PID namespace, this script takes every node with it when it ends.
    exec unshare --map-root-user --net --mount --pid --fork --kill-child "$0" "$@"
fi
binaries=$1 cuts=${2:-12} work=$(mktemp -d)
net=192.0.2 memory=(1 2 3) compute=(11 12 13 14)
# Longer than the promised 5 s, so that the cluster must work round a cut and cannot sit it out.
cut_seconds=7 calm_seconds=3

mount -t tmpfs none /run
ip link add switch up type bridge
ip address add $net.254/24 dev switch
for host in "${memory[@]}" "${compute[@]}"; do
    ip netns add "host$host"
    ip link add "port$host" up master switch type veth peer name wire netns "host$host"
    ip -n "host$host" address add "$net.$host/24" dev wire
    ip -n "host$host" link set wire up
    ip -n "host$host" link set lo up
done

addresses() {
    local port=$1 list
    shift
    list=$(printf "$net.%s:$port," "$@")
    echo "${list%,}"
}

start() {
    local host=$1
    shift
    nsenter --net="/run/netns/host$host" "$binaries/tenure" "$@" >"$work/$host.log" 2>&1 &
}

# Sends the frames from each of the first hosts to each of the second to a hardware address that nobody has.
drop() {
    echo "$(date +%s) dropping from $1 to $2"
    for from in $1; do
        for to in $2; do
            ip -n "host$from" neighbour replace "$net.$to" lladdr 02:00:00:00:00:01 dev wire nud permanent
        done
    done
}

head -c 24 /dev/urandom | base64 >"$work/secret"
export TENURE_SECRET_FILE=$work/secret
pool=$(addresses 7100 "${memory[@]}")
for host in "${memory[@]}"; do
    start "$host" memory --listen "$net.$host:7100" --dir "$work/disk$host" --size 128MiB
done
"$binaries/tenure" init --pool "$pool"
for host in "${compute[@]}"; do
    start "$host" compute --listen "$net.$host:7000" --any-key-listen "$net.$host:7001" --pool "$pool" \
        --no-password --cache 2MiB --threads $((host % 2 + 1))
done
sleep $calm_seconds

"$binaries/tenure-audit" run --nodes "$(addresses 7000 "${compute[@]}")" --out "$work/record.json" \
    --any-key "$(addresses 7001 "${compute[@]}")" --duration $((cuts * (cut_seconds + calm_seconds) + 5))s &
audit=$!
for ((cut = 0; cut < cuts; cut++)); do
    sleep $calm_seconds
    node=${compute[RANDOM % 4]} member=${memory[RANDOM % 3]}
    case $((cut % 6)) in
        0) drop "$node" "${memory[*]}" ;;
        1) drop "${memory[*]}" "$node" ;;
        2) drop "$node" "$member" ;;
        3) drop "$member" "$node" ;;
        4) drop "$node" "${compute[*]}" ;;
        5) drop "${memory[*]} ${compute[*]}" "$node" ;;
    esac
    sleep $cut_seconds
    for host in "${memory[@]}" "${compute[@]}"; do
        ip -n "host$host" neighbour flush dev wire nud permanent
    done
done
if ! wait $audit || ! "$binaries/tenure" check --pool "$pool"; then
    echo "kept $work" >&2
    exit 1
fi
rm -r "$work"
