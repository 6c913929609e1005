"""Three memory nodes of 48 MiB on one host hold 48 MB. A fourth is added on a second host, and the keys are overwritten twice.

Right: no overwrite is refused, as none was before. --control adds the node on the first host.
"""

import time

from harness.checks import Bug
from harness.clients import Client
from harness.hosts import Hosts
from harness.protocol import Error, owner_in
from harness.script import main


def case(lab, control):
    pool = Hosts(lab, [1, 1, 1], mib=48)
    values = pool.fill(48000)
    pool.fill(48000, size=999)
    said = pool.grow(1 if control else 2)
    time.sleep(1)
    client, keys = Client(pool), list(values) * 2
    client.refresh()
    for start in range(0, len(keys), 500):
        groups = {}
        for key in keys[start : start + 500]:
            groups.setdefault(owner_in(client.slots, key), []).append(("SET", key, values[key]))
        for address, commands in groups.items():
            connection = client.connect(address)
            connection.send(commands)
            for reply in connection.read_some(len(commands)):
                if isinstance(reply, Error) and reply.startswith("OOM"):
                    raise Bug(f"after {start} overwrites: {reply[:80]}. add-memory had said: {said[-200:]}")
    return f"{len(keys)} overwrites got no OOM"


main(case)
