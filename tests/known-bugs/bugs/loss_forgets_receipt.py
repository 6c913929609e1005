"""A pool of one copy saves an `INCRBY` whose answer never reaches its gateway, which is paused. The receipt rots, and the
loss is accepted. Then the gateway wakes, and repeats the write.

Right: it has run once. --control: nothing rots, and no loss is accepted.
"""

import signal

from harness.checks import expect, judge, wait_for
from harness.cluster import Cluster
from harness.network import free_address
from harness.protocol import Connection
from harness.script import main
from harness.storage import flip

STEP = 7654321


def case(lab, control):
    cluster = Cluster(lab, compute=0, memory=1, mib=48, partitions=4, init_args=["--copies", "1"])
    (memory,), listen = cluster.memory, free_address()
    proxy = lab.proxy(listen)
    owner = cluster.add(listen, proxy.address)
    cluster.settle()
    gateway = cluster.start_gateway()
    client = Connection(gateway.listen, 40)
    # A channel's first write runs only once its gateway has heard a question from the owner (S290).
    expect(client.call("SET", "other", "value"), "OK", "a first write")
    proxy.replies.clear()
    client.send([("INCRBY", "key", STEP)])
    wait_for(lambda: Connection(owner.any_key).call("GET", "key") == b"%d" % STEP, "the write is saved")
    gateway.freeze()
    # So that the receipt is indexed, and no longer read from the log.
    Connection(owner.any_key).pipeline([("SET", f"{{key}}{n}", bytes(1000)) for n in range(8000)])
    owner.drain()
    proxy.sever()
    if not control:
        memory.drain()
        image = memory.disk / "disk" / "image"
        flip(image, image.read_bytes().index(b":%d\r\n" % STEP) + 1)
        memory.start()
        memory.wait_listening()
        cluster.tool("accept-loss", "--member", "0")
    owner.start()
    cluster.settle()
    gateway.signal(signal.SIGCONT)
    reply, value = client.read(), Connection(owner.any_key).call("GET", "key")
    return judge(value == b"%d" % STEP, f"INCRBY {STEP} got {reply}, and the key holds {value}")


main(case)
