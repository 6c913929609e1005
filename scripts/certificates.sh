#!/usr/bin/env bash
# Makes DIR/node.pem and DIR/node.key for all nodes to share, signed by DIR/ca.pem, which is made if it is missing.
# Usage: scripts/certificates.sh DIR NAME...     Each NAME is a host name or an IP address.
set -euo pipefail
if [ $# -lt 2 ]; then
    echo "usage: $0 DIR NAME..." >&2
    exit 2
fi
mkdir -p "$1"
cd "$1"
shift

names=()
for name in "$@"; do
    if [[ $name =~ ^[0-9.]+$|: ]]; then names+=("IP:$name"); else names+=("DNS:$name"); fi
done
new_certificate=(openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256)

if [ ! -e ca.pem ]; then
    "${new_certificate[@]}" -days 3650 -subj "/CN=Tenure authority $(date +%FT%T)" -keyout ca.key -out ca.pem \
        -addext keyUsage=critical,keyCertSign
fi
"${new_certificate[@]}" -days 365 -subj /CN=Tenure -keyout node.key -out node.pem -CA ca.pem -CAkey ca.key \
    -addext basicConstraints=critical,CA:FALSE -addext "subjectAltName=$(IFS=,; echo "${names[*]}")"
