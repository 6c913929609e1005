#!/usr/bin/env bash
# Runs evenings whose sizes, skews, expiry, bursts and events differ from those of `tenure bench evening`.
#
#   evenings.sh [PATTERN [FLAG...]]    only those whose names match, with more flags for `tenure bench`
#
# Settings come from the environment: TENURE (target/release/tenure), OUT (bench-results/evenings), and
# PERCENT (100), which scales rates and keys. 100 suits a machine of 32 cores.
set -euo pipefail

tenure=${TENURE:-target/release/tenure}
out=${OUT:-bench-results/evenings}
percent=${PERCENT:-100}
pattern=${1:-.*}
more=("${@:2}")

# The name, the peak rate, the keys, and other flags.
evening() {
    local name=$1 rate=$2 keys=$3
    shift 3
    [[ $name =~ ^($pattern)$ ]] || return 0
    echo "$name:"
    "$tenure" bench steady --duration 45s --rate $((rate * percent / 100)) --keys $((keys * percent / 100)) \
        --out "$out/$name" "$@" "${more[@]}"
}

# Small sessions with a mild skew, most of which expire. The fleet grows in steps, and each step loses a node.
evening sessions 600000 4000000 --value-size 200 --pool-ratio 2 --cache-share 3% --skew 0.7 --writes 25% \
    --expiring 80% --expiry 10s --deletes 2% --absent 10% --compute 4 \
    --profile "0s=30%, 6s=30%, 14s=60%, 18s=60%, 26s=100%, 34s=100%, 38s=30%" \
    --events "2s join 4; 8s kill 1 newest; 14s join 5; 28s kill 1 random; 39s leave 4; 42s leave 3"

# A crowd leaves a stadium. The skew is steep, and three times the rate triples within 0.2 s, on a new hot set.
evening stadium 750000 2000000 --value-size 500 --skew 1.15 --writes 5% --compute 6 \
    --profile "0s=20%, 8s=20%, 8200ms=60%, 12s=60%, 13s=20%, 20s=33%, 20200ms=100%, 24s=100%, 25s=33%, 30s=33%, 30200ms=100%, 35s=100%, 36s=20%" \
    --events "8s shift; 9s join 6; 20s shift; 30s shift; 32s freeze 1 busiest for 2s; 38s leave 8"

# Large documents, often rewritten. Nodes are replaced at the peak, as in a rolling update, and two die together.
evening documents 60000 120000 --value-size 16KiB --skew 0.9 --writes 20% --expiring 10% --expiry 3s --drift 10s --compute 3 \
    --profile "0s=25%, 5s=25%, 15s=100%, 36s=100%, 39s=25%" \
    --events "2s join 7; 16s join 2; 19s leave 2 random; 22s join 2; 25s leave 2 random; 31s kill 2 busiest; 40s leave 5"
