"""Six clients of a gateway each send a BLPOP of 0.3 s, and 50 MB of writes behind it. Nothing fails.

Right: every write is done. --pause sends no BLPOP, and pauses the gateway for 0.3 s. --control does neither.
"""

import collections
import contextlib
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection, encode
from harness.script import main

LOADERS, WRITES = 6, 5000


def case(lab, control):
    gateway, pauses = Cluster(lab, compute=1, mib=48, partitions=8).start_gateway(), "--pause" in sys.argv
    first = ("PING",) if control or pauses else ("BLPOP", "none", 0.3)
    # These store nothing.
    pipeline = encode([first, *[("SREM", f"set:{n}", "x" * 10_000) for n in range(WRITES)]])

    def send(client):
        with contextlib.suppress(OSError):
            client.socket.sendall(pipeline)

    clients = [Connection(gateway.listen, 30) for _ in range(LOADERS)]
    with ThreadPoolExecutor(2 * LOADERS) as threads:
        threads.map(send, clients)
        replies = threads.map(lambda client: client.read_some(1 + WRITES)[1:], clients)
        if pauses and not control:
            time.sleep(0.05)
            gateway.freeze()
            time.sleep(0.3)
            gateway.signal(signal.SIGCONT)
        counts = collections.Counter(reply for some in replies for reply in some)
    return judge(counts[0] == LOADERS * WRITES, f"of {LOADERS * WRITES} writes: {dict(counts)}, at {gateway.peak_mib()} MiB")


main(case)
