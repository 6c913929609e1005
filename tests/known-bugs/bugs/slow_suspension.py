"""Two compute nodes share 4,096 partitions, the default for a pool that holds 40 GB. One of three memory nodes is killed. Five seconds
later a second is restarted, with its disk as it was.

Right: the first node's seats were suspended within two seconds, so every key can be read. The control has 64 partitions.
With --silent there are 64, the first node is frozen, and the second restarts 50 s later. The compute nodes restart halfway,
which the control leaves out.
"""

import sys
import time

from harness.checks import Crew, judge, wait_for
from harness.clients import Client, named_values
from harness.fleet import Fleet
from harness.protocol import Error, Pinned
from harness.script import main


def case(lab, control):
    is_silent = "--silent" in sys.argv
    partitions = 64 if control or is_silent else 4096
    fleet = Fleet(lab, compute=0, mib=160, partitions=partitions, init_args=["--segment-size", "4KiB"])
    front, _ = [fleet.join(any_key=True) for _ in range(2)]
    fleet.settle(120)
    values = named_values("key", 64)
    Client(fleet).load(values)
    wait_for(lambda: fleet.status()["safe_to_stop_a_memory_node"], "a memory node is safe to stop", 60)
    first, second, _ = fleet.memory
    if is_silent:
        first.freeze()
        time.sleep(20)
        for node in fleet.compute:
            if not control:
                node.kill()
                node.start()
            time.sleep(5)
        time.sleep(20)
    else:
        first.kill()
        time.sleep(5)
    fleet.restart_memory(second)
    time.sleep(10)

    replies = {}
    with Crew() as crew:
        for key in values:
            crew.repeat(lambda key=key: replies.update({key: Pinned(front.any_key).ask([("GET", key)])}), 0.5)
        time.sleep(4)
    served = sum(replies[key] == [value] for key, value in values.items())
    errors = [reply for answer in replies.values() for reply in answer if isinstance(reply, Error)]
    return judge(
        served == len(values), f"10 s after the restart, {served} of {len(values)} keys could be read {errors[:1]}"
    )


main(case)
