"""A default go-redis client of a healthy node's any-key port pipelines `GET a`, `INCR b`. That node owns b. The owner
of a is killed. No connection of the client breaks.

Right: b rises by one for each pipeline. --control kills nobody.
"""

import time

from harness.checks import Bug
from harness.cluster import Cluster
from harness.libraries import Steps
from harness.network import text
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=5)
    gate, sent, extra = cluster.compute[0], 0, []
    application = Steps(lab, text(gate.any_key), "anykey")
    for victim in cluster.compute[1:4]:
        a, b = cluster.keys_on(victim, 1)[0], cluster.keys_on(gate, 1, f"count{victim.listen[1]}:%d")[0]
        assert application("pipe", a, b) == "ok 1"
        sent = 1
        if not control:
            victim.signal(9)
        end = time.time() + 1.5
        while time.time() < end:
            answer = application("pipe", a, b)
            sent += 1
            if int(answer.split()[1]) != sent:
                extra.append(f"pipeline {sent} answered {answer[:40]!r}")
                sent = int(answer.split()[1])
        with Connection(gate.any_key) as client:
            assert int(client.call("GET", b)) == sent
        cluster.settle()
    closed = cluster.reading("unknown_outcomes")
    if extra:
        raise Bug(
            f"{len(extra)} pipelines applied their INCR several times, with {closed} connections closed: {extra[:4]}"
        )
    return "each INCR was applied once"


if __name__ == "__main__":
    main(case)
