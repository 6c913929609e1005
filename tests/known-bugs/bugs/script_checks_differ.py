"""A transaction has a write, and a SCRIPT with an unknown subcommand or the wrong number of arguments.

With --read-only, EVAL_RO and EVALSHA_RO get a #!lua script without no-writes.
Right: all are refused, as by Valkey. --control has an unknown command instead, or a script that does write.
"""

import sys

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main


def case(lab, control):
    client = Connection(Cluster(lab, compute=1, mib=48, partitions=8).compute[0].any_key)
    if "--read-only" in sys.argv:
        script = "#!lua\nreturn " + ("redis.call('SET', KEYS[1], 1)" if control else "1")
        name = client.call("SCRIPT", "LOAD", script)
        wrong = client.pipeline([["EVAL_RO", script, 1, "key"], ["EVALSHA_RO", name, 1, "key"]])
        sound = [client.call("EVAL_RO", f"{line}\nreturn 1", 1, "key") for line in ("", "#!lua flags=no-writes")]
    else:
        lines = ["NONSENSE"] if control else ["SCRIPT NONSENSE", "SCRIPT LOAD", "SCRIPT EXISTS", "SCRIPT KILL it"]
        wrong = [client.pipeline([["MULTI"], ["SET", "key", 1], line.split(), ["EXEC"]])[-1] for line in lines]
        sound = client.pipeline([["MULTI"], ["SCRIPT", "LOAD", "return 1"], ["SCRIPT", "FLUSH"], ["EXEC"]])
    value = client.call("GET", "key")
    is_right = all(isinstance(it, Error) for it in wrong) and not any(isinstance(it, Error) for it in sound)
    return judge(
        is_right and value is None, f"wrong requests got {wrong}, sound ones {sound}, and the key has {value!r}"
    )


main(case)
