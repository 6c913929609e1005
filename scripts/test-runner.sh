#!/usr/bin/env bash
# Cargo starts every program of this workspace through this script, which keeps tests from starving each other.
#
# A test's cluster keeps several cores busy, and many tests judge waits or forbid takeovers. To them, a node that is
# short of CPU, or of a disk that dozens share, is one more fault. See journal/steady-tests.md.
set -euo pipefail

# Only tests are built into deps/.
if [[ $1 == */deps/* ]]; then
    # Cargo can leave out a package, but then builds the rest anew with other features. It cannot leave out a program.
    program=${1##*/}
    [[ " ${SKIP_TEST_PROGRAMS:-} " != *" ${program%-*} "* ]] || exit 0
    export RUST_TEST_THREADS=${RUST_TEST_THREADS:-$((($(nproc) + 3) / 4))}
    free_gib=$(df --output=avail --block-size=1G /dev/shm | tail -1)
    # Memory nodes write with O_DIRECT, which tmpfs has had since Linux 6.6.
    if [ -z "${TMPDIR:-}" ] && ((free_gib >= 2 * RUST_TEST_THREADS + 2)) && probe=$(mktemp --tmpdir=/dev/shm); then
        dd if=/dev/zero of="$probe" bs=4k count=1 oflag=direct 2>/dev/null && export TMPDIR=/dev/shm
        rm "$probe"
    fi
fi
exec "$@"
