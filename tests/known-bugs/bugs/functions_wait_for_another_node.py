"""The compute node that holds the libraries is paused. A client of a gateway then runs a script and a function, on another node's key.

Right outcome: the function takes no more than 100 ms longer than the script.
--control pauses a third node, which holds neither.
"""

from harness.checks import expect, judge, now, wait_for
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

LIBRARY = "#!lua name=it\nredis.register_function('one', function() return 1 end)"


def case(lab, control):
    cluster, waits = Cluster(lab, compute=3), {}
    client = Connection(cluster.start_gateway().listen, 20)
    wait_for(lambda: client.call("FUNCTION", "LOAD", "REPLACE", LIBRARY) == b"it", "the library loads")
    expect(client.call("FCALL", "one", 0), 1, "the first call")
    holder = cluster.owner("{16}")
    healthy, third = (node for node in cluster.compute if node is not holder)
    key = cluster.keys_on(healthy, 1)[0]
    (third if control else holder).freeze()
    for command, what in [("EVAL", "return 1"), ("FCALL", "one")]:
        began = now()
        expect(client.call(command, what, 1, key), 1, command)
        waits[command] = round(now() - began, 3)
    return judge(waits["FCALL"] <= waits["EVAL"] + 0.1, f"the waits in seconds were {waits}")


main(case)
