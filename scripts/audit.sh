#!/usr/bin/env bash
# The outside check of docs/promises.md, on this machine, with fresh seeds, for two copies and for one.
# audit-power.sh, which needs root, is the rest of it.
#
#   scripts/audit.sh [ROUNDS]     each test repeats its faults this many times; 3 by default
set -euo pipefail
cd "$(dirname "$0")/.."
export AUDIT_ROUNDS=${1:-3} AUDIT_DOWN_SECONDS=60
# On disk, so that kills meet commits in flight.
export TMPDIR=${TMPDIR:-/tmp}

cargo test --release -p tenure-audit
cargo test --release -p tenure --test cli -- --ignored
cargo build --release -p tenure -p tenure-audit
binaries=${CARGO_TARGET_DIR:-target}/release
for copies in 2 1; do
    export AUDIT_COPIES=$copies
    cargo test --release -p tenure --test audit -- --nocapture --include-ignored
    scripts/audit-links.sh "$binaries" $((AUDIT_ROUNDS * 14))
    scripts/audit-links.sh "$binaries" $((AUDIT_ROUNDS * 2)) 14
    scripts/audit-links.sh "$binaries" "$AUDIT_ROUNDS" 15
    scripts/audit-links.sh "$binaries" $((AUDIT_ROUNDS * 2)) 16
    scripts/audit-links.sh "$binaries" "$AUDIT_ROUNDS" 17
    scripts/audit-links.sh "$binaries" $((AUDIT_ROUNDS * 2)) "18 19"
    scripts/audit-links.sh "$binaries" "$AUDIT_ROUNDS" 21
done
# Heavy packet loss makes clients wait too long (K13), so it comes last, where its failure hides no other.
for copies in 2 1; do
    AUDIT_COPIES=$copies scripts/audit-links.sh "$binaries" "$AUDIT_ROUNDS" 20
done
