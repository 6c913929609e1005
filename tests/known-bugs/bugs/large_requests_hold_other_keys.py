"""Six scripts of middling size make reads of other keys wait, and then get TRYAGAIN.

Six clients each run a script that holds 11 MB and works until its budget of 1 s ends. Another reads an unrelated value
of 300 KB, over and over. There is one node, and no fault.

Right outcome: the reads get the value, and none waits as long as 0.5 s.
--control has the scripts hold 1 KB, and work for as long.
"""

import collections
import threading
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main

SCRIPT = "local t = {} for i = 1, 110 do t[i] = i .. string.rep('x', ARGV[1]) end while true do end"


def case(lab, control):
    node, longest, errors = Cluster(lab, compute=1).compute[0], 0, collections.Counter()
    reader, runners = Connection(node.listen, 30), [Connection(node.listen, 30) for _ in range(6)]
    assert reader.call("SET", "other", b"x" * 300_000) == "OK"
    script = lambda n: runners[n].pipeline([("EVAL", SCRIPT, 1, f"key:{n}", 10 if control else 100_000)] * 2)  # noqa: E731
    threads = [threading.Thread(target=script, args=(n,)) for n in range(6)]
    for thread in threads:
        thread.start()
    while any(thread.is_alive() for thread in threads):
        start, reply = time.monotonic(), reader.call("GET", "other")
        longest = max(longest, time.monotonic() - start)
        errors.update([reply] if isinstance(reply, Error) else [])
        time.sleep(0.01)
    return judge(
        longest < 0.5 and not errors, f"the other key's longest wait was {longest:.2f} s, and its errors {dict(errors)}"
    )


main(case)
