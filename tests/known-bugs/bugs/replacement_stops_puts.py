"""Three memory nodes of 48 MiB on one host hold 46 MB. One dies, and is replaced with `repair --lost --address` by a node of the
same size on a second host, which `add-memory` refuses as too small. Then the keys are overwritten.

Right: the replacement is refused too, or no overwrite is. --control puts it on the first host.
"""

from harness.checks import Bug
from harness.clients import Client
from harness.hosts import Hosts
from harness.protocol import Error, owner_in
from harness.script import main


def case(lab, control):
    pool = Hosts(lab, [1, 1, 1], mib=48)
    values = pool.fill(46000)
    spare = pool.spare_on(1 if control else 2)
    if not control and pool.do("add-memory", "--address", spare) == 0:
        return "add-memory took the node, so it is not too small"
    pool.await_safe()
    pool.destroy(pool.memory.pop())
    code = pool.do("repair", "--lost", 2, "--address", spare, seconds=50)
    said = pool.output.strip().splitlines()[-1]
    if code and "nothing was changed" in said:
        return said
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
                    raise Bug(f"after {start} overwrites: {reply[:80]}. repair had exited {code}: {said}")
    return f"{len(keys)} overwrites got no OOM"


main(case)
