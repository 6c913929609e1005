"""A small pool is filled with values of 20 KB, and then 40 of them are given deadlines. An `OOM` is tried again for 20 s.

Right: all are taken, since each leaves as much garbage as it writes. --control first deletes a tenth of the keys.
"""

from harness.checks import check, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=1, mib=24, partitions=4)
    client, keys, refusals = Connection(cluster.compute[0].any_key, 20), 0, 0
    while refusals < 3:
        reply = client.call("SET", keys, "x" * 20_000)
        check(reply == "OK" or reply.startswith("OOM"), f"a put got {reply}")
        keys, refusals = keys + (reply == "OK"), refusals + (reply != "OK")
    for key in range(keys - keys // 10, keys) if control else []:
        client.call("DEL", key)
    at_once = None
    for key in range(40):
        began = now()
        while (reply := client.call("EXPIRE", key, 600)) != 1:
            check(str(reply).startswith("OOM"), f"EXPIRE got {reply}")
            at_once = key if at_once is None else at_once
            judge(now() - began < 20, f"{at_once} were taken at once, and {key} in all; the next got OOM for 20 s")
    return f"all were taken, and {40 if at_once is None else at_once} of them at once"


main(case)
