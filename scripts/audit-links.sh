#!/usr/bin/env bash
# Audits a cluster whose nodes each have a network namespace, while links drop packets, one way or both.
# Needs `ip`, either root or user namespaces, and for packet loss `nft`.
# It touches none of the machine's own network.
#
#   scripts/audit-links.sh DIRECTORY_WITH_BINARIES [CUTS] [KINDS]
#
# KINDS is a list such as "9 10", of the cases at the end of this file. The default is 0 to 13, in turn.
# AUDIT_COPIES=1 audits a pool of one copy.
set -euo pipefail
if [ $$ != 1 ]; then
    # As the first process of its own PID namespace, this script takes every node with it when it ends.
    exec unshare --map-root-user --net --mount --pid --fork --kill-child "$0" "$@"
fi
binaries=$1 cuts=${2:-14} copies=${AUDIT_COPIES:-2} work=$(mktemp -d)
net=192.0.2 keepers=(1 2 3) added=4 fourth=5 compute=(11 12 13 14)
# Longer than the promised 5 s, so that the cluster must work round a cut and cannot sit it out.
short_cut_seconds=7 long_cut_seconds=21 calm_seconds=3
read -ra kinds <<<"${3:-$(echo {0..13})}"
# Full founders spill onto one another, and nobody can serve a value that a split parts from its home.
# So a split is timed only where they have room. Where they have not, its answers are still checked.
founders=("${keepers[@]}") founder_mib=48 least_threads=1 sentries=16 init_flags=() audit_flags=()
case " ${kinds[*]} " in
    " 14 ") founder_mib=384 ;;
    " 15 ") audit_flags=(--outages) ;;
    " 16 ") founders+=("$fourth") founder_mib=384 sentries=128 ;;
    " 17 " | " 21 ") founders+=("$fourth") founder_mib=384 sentries=128 least_threads=20 init_flags=(--partitions 128) ;;
    *" "1[4-7]" "* | *" 21 "*) echo "kinds 14 to 17 and 21 each need a run of their own" >&2 && exit 2 ;;
esac
memory=("${founders[@]}" "$added")
# The added node needs a founder for its partner, so small founders grow by more than the copies.
((copies == 1 || (founder_mib *= founder_mib == 48 ? 3 : 2)))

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

sever() {
    drop "$1" "$2"
    drop "$2" "$1"
}

mend() {
    for host in "${memory[@]}" "${compute[@]}"; do
        ip -n "host$host" neighbour flush dev wire nud permanent
    done
    [ ! -v is_lossy ] || ip -all netns exec nft flush ruleset >/dev/null
    unset is_lossy
}

# Loses a percentage of the packets from the first hosts to the second. They are lost on arrival, so no sender knows.
lose() {
    echo "$(date +%s) losing $3% from $1 to $2"
    is_lossy=1
    for to in $2; do
        ip netns exec "host$to" nft "table ip loss { chain input { type filter hook input priority 0
            ip saddr { $(for from in $1; do echo "$net.$from,"; done) } numgen random mod 100 < $3 drop; }; }"
    done
}

# Breaks a link for about a lease at a time, so that packets come late and verdicts are borderline.
# The last two arguments, if given, bound its times down and up in tenths of a second.
flap() {
    local end=$((SECONDS + cut_seconds))
    while ((SECONDS < end)); do
        sever "$1" "$2"
        sleep "$((RANDOM % ${3:-6}))e-1"
        mend
        sleep "$((RANDOM % ${4:-6}))e-1"
    done
}

# The hosts of the second list that are not in the first.
except() {
    local host
    for host in $2; do
        [[ " $1 " == *" $host "* ]] || echo -n "$host "
    done
}

# Parts the first hosts from the rest of the second. Both sides reach any host that is in neither list.
split() {
    sever "$1" "$(except "$1" "$2")"
}

seconds_of() {
    echo $(($1 < 11 ? short_cut_seconds : long_cut_seconds))
}

head -c 24 /dev/urandom | base64 >"$work/secret"
export TENURE_SECRET_FILE=$work/secret TENURE_NO_TLS=true TENURE_ALLOW_VOLATILE=true
pool=$(addresses 7100 "${founders[@]}")
for host in "${memory[@]}"; do
    start "$host" memory --listen "$net.$host:7100" --dir "$work/disk$host" \
        --size $((host == added ? copies * 384 : founder_mib))MiB
done
"$binaries/tenure" init --pool "$pool" --copies "$copies" "${init_flags[@]}"
for host in "${compute[@]}"; do
    start "$host" compute --listen "$net.$host:7000" --any-key-listen "$net.$host:7001" --pool "$pool" \
        --no-password --cache 2MiB --threads $((host % 2 + least_threads))
done
sleep $calm_seconds
# More than small founders hold, so that partitions also depend on a memory node that is not their home.
"$binaries/tenure" add-memory --pool "$pool" --address "$net.$added:7100"
sleep $calm_seconds
"$binaries/tenure" bench load --address "$net.${compute[0]}:7000" --keys 180k --out "$work/load" >"$work/load.log"

duration=5
for ((cut = 0; cut < cuts; cut++)); do
    ((duration += calm_seconds + $(seconds_of "${kinds[cut % ${#kinds[@]}]}")))
done
"$binaries/tenure-audit" run --nodes "$(addresses 7000 "${compute[@]}")" --out "$work/record.json" \
    --any-key "$(addresses 7001 "${compute[@]}")" --sentries $sentries --duration ${duration}s "${audit_flags[@]}" &
audit=$!
for ((cut = 0; cut < cuts; cut++)); do
    sleep $calm_seconds
    index=$((RANDOM % 4))
    node=${compute[index]} peer=${compute[(index + 1) % 4]} member=${keepers[RANDOM % 3]}
    kind=${kinds[cut % ${#kinds[@]}]}
    cut_seconds=$(seconds_of "$kind")
    echo "$(date +%s) cut of kind $kind"
    sleep "$cut_seconds" &
    case $kind in
        0) drop "$node" "${memory[*]}" ;;
        1) drop "${memory[*]}" "$node" ;;
        2) drop "$node" "$member" ;;
        3) drop "$member" "$node" ;;
        4) drop "$node" "${compute[*]}" ;;
        5) drop "${memory[*]} ${compute[*]}" "$node" ;;
        6) sever "$node" "$added" ;;
        7) sever "$node $peer" "${memory[*]}" ;;
        8) sever "$node" "$peer" ;;
        9 | 11) flap "$node" "${memory[*]}" ;;
        10 | 12) flap "$node" "$member" ;;
        13) flap "$node" "${memory[RANDOM % 4]}" $((RANDOM % 12 + 2)) $((RANDOM % 12 + 2)) ;;
        14 | 15 | 17) split "$node $peer $member" "${keepers[*]} ${compute[*]}" ;;
        16) split "$node $fourth" "${memory[*]} ${compute[*]}" ;;
        18) lose "$node" "${memory[*]} ${compute[*]}" 25 ;;
        19)
            lose "$(except "$node" "${compute[*]}")" "${memory[*]}" 15
            lose "${memory[*]}" "$(except "$node" "${compute[*]}")" 15
            ;;
        20)
            lose "${compute[*]}" "${memory[*]}" 15
            lose "${memory[*]}" "${compute[*]}" 15
            ;;
        21)
            for ((end = SECONDS + cut_seconds; SECONDS < end; )); do
                split "$node $fourth" "${memory[*]} ${compute[*]}"
                sleep "$((RANDOM % 40))e-1"
                mend
                sleep "$((RANDOM % 20))e-1"
            done
            ;;
    esac
    wait $!
    mend
done
wait $audit || failed=1
if ! "$binaries/tenure" check --pool "$pool" || [ -v failed ]; then
    echo "kept $work" >&2
    exit 1
fi
rm -r "$work"
