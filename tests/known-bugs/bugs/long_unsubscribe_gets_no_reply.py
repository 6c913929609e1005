"""A client with 200,000 channels of 200 bytes sends a bare UNSUBSCRIBE, and reads. Nothing fails.

Right: it gets every confirmation. --control has 100,000.
"""

from harness.checks import check, judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    count, width = (100_000, 200) if control else (200_000, 200)
    gateway = Cluster(lab, compute=2).start_gateway()
    client = Connection(gateway.listen, 30)
    for first in range(0, count, 5000):
        client.send([("SUBSCRIBE", *(f"{n:0{width}}" for n in range(first, first + 5000)))])
        check(len(client.read_some(5000)) == 5000, f"it subscribes beyond {first}")
    client.send([("UNSUBSCRIBE",), ("PING",)])
    replies = client.read_some(count + 1)
    log = gateway.log.read_text().splitlines()[-1]
    return judge(replies[-1:] == ["PONG"], f"{len(replies)} replies; the gateway runs: {gateway.running()}; {log}")


main(case)
