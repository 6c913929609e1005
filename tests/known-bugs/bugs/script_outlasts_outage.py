"""A script pops a job and publishes 40 MB to a channel that is out of reach for 8 s.

Right: the script's reply has the job. --control publishes 1 MB.
"""

import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.network import free_address
from harness.protocol import Connection
from harness.script import main

SCRIPT = """
for _ = 1, ARGV[2] do redis.call('PUBLISH', ARGV[1], string.rep('x', 100000)) end
return redis.call('LPOP', KEYS[1])
"""


def case(lab, control):
    cluster = Cluster(lab, compute=1, mib=48, partitions=8)
    listen = free_address()
    proxy = lab.proxy(listen)
    near, far = cluster.compute[0], cluster.add(listen, proxy.address)
    cluster.settle()
    (jobs,), (channel,) = cluster.keys_on(near, 1), cluster.keys_on(far, 1)
    client = Connection(near.any_key, 30)
    client.call("RPUSH", jobs, "job")
    proxy.requests.clear()
    client.send([("EVAL", SCRIPT, 1, jobs, channel, 10 if control else 400)])
    time.sleep(8)
    proxy.sever()
    reply = client.read()
    return judge(reply == b"job", f"the script got {reply!r}, and {client.call('LLEN', jobs)} jobs are left")


main(case)
