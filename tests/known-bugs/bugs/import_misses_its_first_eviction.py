"""Imports from a quiet Valkey that is just under its maxmemory, evicts, and has values of 2 MB.

Right: the import fails if it makes its source evict a key. --control raises maxmemory first.
"""

import time

from harness.checks import check, judge
from harness.cluster import Cluster
from harness.network import text
from harness.protocol import Connection
from harness.script import main
from harness.valkey import start_valkey

KEYS = 40


def figure(source, name):
    return int(source.call("INFO").decode().split(f"\n{name}:")[1].split()[0])


def case(lab, control):
    cluster, valkey = Cluster(lab, compute=1, mib=128, partitions=8), start_valkey(lab)
    source = Connection(valkey)
    with Connection(valkey) as writer:
        writer.pipeline([("SET", f"trip:{number}", "x") for number in range(KEYS // 2)])
        for number in range(KEYS // 2):
            writer.call("SETRANGE", f"map:{number}", 2_000_000, "x")
    source.call("CONFIG", "SET", "maxmemory-policy", "allkeys-lru", "lazyfree-lazy-eviction", "no")
    # A server allocates a histogram for each command that it runs for the first time.
    for _ in range(3):
        source.call("DBSIZE")
        source.call("CONFIG", "SET", "maxmemory", 2 * figure(source, "used_memory"))
        time.sleep(1)
    source.call("CONFIG", "SET", "maxmemory", figure(source, "used_memory") + (200 << 20 if control else 50_000))
    check(source.call("DBSIZE") == KEYS and not figure(source, "evicted_keys"), "nothing is evicted before the import")

    words = ["import", "--from", text(valkey), "--cluster", text(cluster.compute[0].address), "--jobs", "1"]
    done = lab.attempt(lab.binary, *words)
    evicted, copied = figure(source, "evicted_keys"), cluster.ask(cluster.compute[0], "DBSIZE")
    seen = f"exit {done.returncode}, with {copied} of {KEYS} keys copied and {evicted} evicted: {done.stderr}"
    return judge(done.returncode or copied == KEYS, seen)


main(case)
