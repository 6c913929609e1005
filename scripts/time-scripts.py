#!/usr/bin/env python3
"""Times the script commands through redis-py, one at a time, on each server in turn. Prints medians in ms.

Usage: time-scripts.py HOST:PORT...   Each must serve any key. It writes keys that start with `timed:`.
"""

import itertools
import json
import statistics
import sys
import time
from collections.abc import Callable
from typing import Any

from redis import Redis

SECONDS_EACH = 1.5
LIMITER = "local n = redis.call('incr', KEYS[1]) if n == 1 then redis.call('expire', KEYS[1], 60) end return n"
GET = "return redis.call('get', KEYS[1])"
PADDING = "".join(f"if ARGV[1] == 'case {number}' then return {number} end\n" for number in range(1300))
DOCUMENT = json.dumps([{"id": number, "name": f"driver {number}", "at": [52.5, 13.4]} for number in range(2000)])
serials = itertools.count()


def known(script: str, key: str, *arguments: str, command: str = "EVALSHA") -> Callable[[Any], list[Any]]:
    return lambda client: [command, client.script_load(script), 1, f"timed:{key}", *arguments]


# Each gives the command to time.
CASES: dict[str, Callable[[Any], list[Any]]] = {
    "INCR, for comparison": lambda _: ["INCR", "timed:count"],
    "EVALSHA, a rate limiter": known(LIMITER, "count"),
    "EVAL, a rate limiter": lambda _: ["EVAL", LIMITER, 1, "timed:count"],
    "EVAL, 56 KB of script": lambda _: ["EVAL", PADDING + LIMITER, 1, "timed:count"],
    "EVAL_RO, a short value": lambda _: ["EVAL_RO", GET, 1, "timed:count"],
    "EVALSHA_RO, a short value": known(GET, "count", command="EVALSHA_RO"),
    "EVALSHA, write 1 MB": known("return redis.call('set', KEYS[1], ARGV[1])", "long", "x" * 10**6),
    "EVALSHA_RO, read 1 MB": known(GET, "long", command="EVALSHA_RO"),
    "EVALSHA, 10,000 commands": known("for i = 1, 1e4 do redis.call('hincrby', KEYS[1], i % 100, 1) end", "hash"),
    "EVALSHA, cjson on 110 KB": known("return #cjson.encode(cjson.decode(ARGV[1]))", "none", DOCUMENT),
    "EVALSHA, gmatch on 110 KB": known("local n = 0 for _ in ARGV[1]:gmatch('%d+') do n = n + 1 end", "none", DOCUMENT),
    "EVALSHA, 100,000 table.insert": known("local t = {} for i = 1, 1e5 do table.insert(t, i) end", "none"),
    "EVALSHA, a million loops": known("local n = 0 for i = 1, 1e6 do n = n + i % 3 end", "none"),
    "SCRIPT LOAD, short": lambda _: ["SCRIPT", "LOAD", f"{LIMITER} -- {next(serials)}"],
    "SCRIPT LOAD, 56 KB": lambda _: ["SCRIPT", "LOAD", f"{PADDING} -- {next(serials)}"],
    "SCRIPT EXISTS, 1,000 names": lambda _: ["SCRIPT", "EXISTS", *["0" * 40] * 1000],
}


def seconds_for(client: Any, case: Callable[[Any], list[Any]]) -> float:
    command = case(client)
    began = time.perf_counter()
    client.execute_command(*command)
    return time.perf_counter() - began


def main() -> None:
    clients: list[Any] = [Redis.from_url(f"redis://{address}") for address in sys.argv[1:]]
    print(f"{'':32}", *(f"{address:>16}" for address in sys.argv[1:]))
    for name, case in CASES.items():
        rounds, end = [], time.monotonic() + SECONDS_EACH
        while time.monotonic() < end:
            rounds.append([seconds_for(client, case) for client in clients])
        print(f"{name:32}", *(f"{statistics.median(times) * 1000:16.3f}" for times in zip(*rounds)), flush=True)
    for client in clients:
        client.script_flush()


if __name__ == "__main__":
    main()
