#!/usr/bin/env bash
# Builds target/dist/tenure-VERSION-TARGET.tar.gz, with the binary, the manual and the deployment files.
set -euo pipefail
cd "$(dirname "$0")/.."

stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
cargo install --locked --no-track --quiet --path crates/tenure --root "$stage/tenure" --target-dir target
strip --strip-debug "$stage/tenure/bin/tenure"
git archive HEAD LICENSE '*.md' docs deploy examples scripts/certificates.sh ':!experiments' | tar -x -C "$stage/tenure"

name="$("$stage/tenure/bin/tenure" --version | tr ' ' -)-$(rustc --print host-tuple)"
mv "$stage/tenure" "$stage/$name"
mkdir -p target/dist
cd target/dist
tar --owner=0 --group=0 --sort=name -czf "$name.tar.gz" -C "$stage" "$name"
sha256sum "$name.tar.gz" >"$name.tar.gz.sha256"
echo "$PWD/$name.tar.gz"
