#!/usr/bin/env python3
"""Sleeps for 1 ms at a time on one core, and prints a line whenever it wakes 2 ms late or more.

A line has the Unix time at which it woke, how late it was, and how much of that it waited behind this machine's other
threads, all in milliseconds. For the rest, the core itself did not run.
"""

import argparse
import os
import time

SLEEP_NS = 1_000_000
NOTICED_NS = 2_000_000


def watch(core: int) -> None:
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {cores[core % len(cores)]})
    schedstat = os.open("/proc/self/schedstat", os.O_RDONLY)

    def reading() -> tuple[int, int]:
        return int(os.pread(schedstat, 100, 0).split()[1]), time.monotonic_ns()

    queued, woke = reading()
    while True:
        time.sleep(SLEEP_NS / 1e9)
        (queued_before, slept), (queued, woke) = (queued, woke), reading()
        if (late := woke - slept - SLEEP_NS) >= NOTICED_NS:
            print(time.time_ns() // 10**6, late // 10**6, (queued - queued_before) // 10**6, flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("core", type=int, help="counted among those that it may use")
    watch(parser.parse_args().core)
