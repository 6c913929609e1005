#!/usr/bin/env bash
# Prints the requests that a CPU second serves, with TLS everywhere and with none, in alternating runs.
# Usage: scripts/measure-tls.sh PATH_TO_TENURE ROUNDS [FLAGS FOR tenure bench steady]
set -euo pipefail
tenure=$1 rounds=$2
shift 2
work=$(mktemp -d -p .)
trap 'rm -rf "$work"' EXIT
"$(dirname "$0")/certificates.sh" "$work" 127.0.0.1 2>/dev/null
identity="--tls-cert=$work/node.pem --tls-key=$work/node.key" trust="--tls-ca=$work/ca.pem"

measure() {
    "$tenure" bench steady --keys 200k --pool-ratio 4 --overwrite 0 --compute 2 --duration 5s --out "$work/out" \
        "$@" 2>/dev/null | grep '^CPU'
}
for _ in $(seq "$rounds"); do
    echo "plain $(measure "$@")"
    echo "TLS   $(measure "$@" "$trust" --init-flags "$trust" --memory-flags "$identity" --compute-flags "$identity $trust")"
done
