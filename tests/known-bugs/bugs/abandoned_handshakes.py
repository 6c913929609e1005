"""15,000 clients begin TLS handshakes at one compute node, and give up. Another client has a connection open already.

Right: that client never waits as long as 0.5 s. --control has the 15,000 connect and send nothing.
"""

import contextlib
import socket
import ssl
import time

from harness.checks import Crew, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

CLIENTS = 15_000


def case(lab, control):
    cluster = Cluster(lab, compute=1, tls=True)
    address, outgoing = cluster.compute[0].listen, ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        cluster.tls.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname=address[0]).do_handshake()
    hello, bystander, waits = outgoing.read(), Connection(address, 30, cluster.tls), []

    def read():
        began = now()
        bystander.call("GET", "key")
        waits.append(now() - began)

    with Crew() as crew:
        crew.repeat(read, 0.005)
        clients = [socket.create_connection(address, 10) for _ in range(CLIENTS)]
        for client in clients:
            with client, contextlib.suppress(OSError):
                client.sendall(b"" if control else hello)
        time.sleep(3)
    return judge(max(waits) < 0.5, f"an open connection waited {max(waits):.2f} s")


main(case)
