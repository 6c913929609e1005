"""Many Lua operations run between two pauses, so a thread is held for seconds, and with small data too.

Each script runs on a cluster of one node, while another client asks for another key:
- `grown` builds two strings of 10 MB in a few instructions, and then compares them 200 times;
- `insert` calls table.insert at the lowest position that the guard allows, on an empty table;
- `format` calls string.format with 7,000 numbers;
- `class` matches 100 bytes against a pattern whose one class has 8 million members.

Right outcome: the other client never waits as long as 0.5 s.
--control runs an endless loop of plain instructions in their place.
"""

import threading
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

SCRIPTS = {
    "grown": "local a = string.rep('\\0', 1000) redis.call('PING') "
    + "a = a..a..a..a..a..a..a..a..a..a " * 4
    + "local b = a .. 'x' "
    + "if a < b then end " * 200,
    "insert": "local t = {} for i = 1, 1000 do table.insert(t, -2^21, 1) end",
    "format": "local f, t = string.rep('%99.99f', 7000), {} for i = 1, 7000 do t[i] = 1e308 end "
    "for i = 1, 100 do string.format(f, unpack(t)) end",
    "class": "local p = '[' .. string.rep('b', 8e6) .. ']' for i = 1, 100 do string.rep('a', 100):find(p) end",
}


def case(lab, control):
    node, waits = Cluster(lab, compute=1).compute[0], {}
    for name, script in SCRIPTS.items():
        runner, other, waits[name] = Connection(node.listen, 60), Connection(node.listen, 60), 0
        thread = threading.Thread(target=runner.call, args=("EVAL", "while true do end" if control else script, 1, "a"))
        thread.start()
        while thread.is_alive():
            start = time.monotonic()
            other.call("GET", "b")
            waits[name] = max(waits[name], round(time.monotonic() - start, 2))
    return judge(max(waits.values()) < 0.5, f"another key's longest wait, in seconds: {waits}")


main(case)
