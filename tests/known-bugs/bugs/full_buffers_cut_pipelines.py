"""A front whose buffers fill ends clients in mid-pipeline, so that redis-py would apply their writes twice.

Twelve clients of a gateway each send 40 MB of `ECHO`s and `INCR`s, whose replies are as long. None reads until all have sent.
Right: every request has a reply, and just those `INCR`s ran that got no error. With --control there is one client.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.checks import check, judge
from harness.cluster import Cluster
from harness.protocol import Connection, encode
from harness.script import main

LOADERS, INCRS, PADDING = 12, 8000, "x" * 5000


def case(lab, control):
    cluster = Cluster(lab, compute=1, mib=48, partitions=8)
    gateway = cluster.start_gateway()
    clients = {f"count:{number}": Connection(gateway.listen, 60) for number in range(1 if control else LOADERS)}

    def send(key):
        clients[key].socket.sendall(encode([("ECHO", PADDING), ("INCR", key)]) * INCRS)

    def read(key):
        replies = clients[key].read_some(2 * INCRS)
        return len(replies), sum(isinstance(reply, int) for reply in replies)

    with ThreadPoolExecutor(LOADERS) as threads:
        list(threads.map(send, clients))
        replies, counted = zip(*threads.map(read, clients), strict=True)
    applied = tuple(int(cluster.ask(gateway, "GET", key) or 0) for key in clients)
    check(control or "client buffers are full" in gateway.log.read_text(), "the buffers never filled")
    cut = sum(count < 2 * INCRS for count in replies)
    return judge(not cut and applied == counted, f"{cut} clients were cut short; {sum(applied)} INCRs ran, and {sum(counted)} said so")


main(case)
