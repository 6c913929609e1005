"""A transaction of 65,000 SETs and 8.4 MiB. With --watch: 30,000 keys watched 100 at a time, which nobody writes, and one SET.

Right: both commit, being within "16 MiB and 65,536 keys". --control uses 10,000 keys.
"""

import sys

from harness.checks import Bug
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    connection = Connection(Cluster(lab, compute=1, mib=256).compute[0].listen, 20)
    for _ in range(3):
        if "--watch" in sys.argv:
            connection.pipeline(
                [
                    ["WATCH", *(f"{{w}}{j}" for j in range(i, i + 100))]
                    for i in range(0, 10000 if control else 30000, 100)
                ]
            )
            commands = [["SET", "{w}x", 1]]
        else:
            commands = [["SET", f"{{a}}{i}", "v" * 100] for i in range(10000 if control else 65000)]
        replies = connection.pipeline([["MULTI"], *commands, ["EXEC"]])
        if isinstance(replies[-1], list):
            return "it committed"
    raise Bug(f"3 tries of 3 got {next(reply for reply in replies if reply not in ('OK', 'QUEUED'))}")


if __name__ == "__main__":
    main(case)
