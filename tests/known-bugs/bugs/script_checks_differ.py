"""A transaction has a write and an unknown subcommand of SCRIPT. With --read-only, EVAL_RO gets a #!lua script without no-writes.

Right: both are refused, as by Valkey. --control has an unknown command instead, or a script that does write.
"""

import sys

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main


def case(lab, control):
    client = Connection(Cluster(lab, compute=1, mib=48, partitions=8).compute[0].any_key)
    if "--read-only" in sys.argv:
        result = "redis.call('SET', KEYS[1], 1)" if control else "1"
        reply = client.call("EVAL_RO", f"#!lua\nreturn {result}", 1, "key")
    else:
        unknown = ["NONSENSE"] if control else ["SCRIPT", "NONSENSE"]
        reply = client.pipeline([["MULTI"], ["SET", "key", 1], unknown, ["EXEC"]])[-1]
    value = client.call("GET", "key")
    return judge(isinstance(reply, Error) and value is None, f"the reply was {reply!r}, and the key has {value!r}")


main(case)
