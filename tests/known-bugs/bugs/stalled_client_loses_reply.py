"""A client sends `INCR` and stands still for 20 s, while its gateway stops cleanly. Then it writes before it reads.
With --kill the gateway stays, `CLIENT KILL` ends the connection, and the client stands still for 5 s.

Right: no write fails, since Node would drop the unread reply and send the `INCR` again. --control stands still for 1 s.
"""

import signal
import sys
import time

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    gateway = Cluster(lab, compute=1).start_gateway()
    client = Connection(gateway.listen)
    expect(client.call("SET", "count", 0), "OK", "the first write")
    number = client.call("CLIENT", "ID")
    client.send([("INCR", "count")])
    time.sleep(0.2)
    if is_killed := "--kill" in sys.argv:
        expect(Connection(gateway.listen).call("CLIENT", "KILL", "ID", number), 1, "the kill")
    else:
        gateway.signal(signal.SIGTERM)
    time.sleep(1 if control else 5 if is_killed else 20)
    try:
        for _ in range(2):
            client.send([("PING",)])
            time.sleep(0.05)
    except OSError as error:
        return judge(False, f"with a reply unread, a write got {error}")
    return judge(client.read() == 1, "the reply was read")


main(case)
