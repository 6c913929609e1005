# shellcheck shell=bash
# What the scripts that write fixtures share. Source it with the fixture's kind and the path to tenure.
# FIXTURE_NAME stands in for the version of a build that is no release.
tenure=$(realpath "$2")
fixture="$(realpath "$(dirname "$0")/..")/crates/tenure/tests/$1/${FIXTURE_NAME:-$("$tenure" --version | cut -d' ' -f2)}.tar.gz"
[ ! -e "$fixture" ] || { echo "$fixture exists, and a released fixture never changes" >&2; exit 1; }
work=$(mktemp -d)
trap 'jobs -p | xargs -r kill -9; rm -rf "$work"' EXIT
cd "$work" || exit
export TENURE_ALLOW_VOLATILE=true

# The pool remembers its addresses, so they are ones at which nothing else will listen.
export host=127.77.0.1

# A crash, so that opening the pool needs the journals replayed and the partitions taken over.
crash_and_pack() {
    jobs -p | xargs kill -9
    wait 2>/dev/null
    touch initialised
    mkdir -p "$(dirname "$fixture")"
    tar --owner=0 --group=0 --sort=name -c -- * | gzip -9n >"$fixture"
    du -h "$fixture"
}
