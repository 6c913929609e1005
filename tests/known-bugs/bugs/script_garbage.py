"""A script that holds under 5 MiB is refused for needing "more than the limit of 32 MiB".

The script reads a hash of 4,000 fields (about 400 KB) and joins it into one string with `s = s .. piece`. Valkey
answers it in about 100 ms. What is alive at any moment is the fields and two copies of the string.

Right outcome: the length of the string, or on a very slow machine the error for the budget of 1 s.
--control joins the same pieces with table.concat, which leaves no garbage.
"""

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

FIELDS = 4000
PLAIN = """
local all, s = redis.call('HGETALL', KEYS[1]), ''
local rows = {}
for i = 1, #all, 2 do rows[#rows + 1] = cjson.decode(all[i + 1]) end
for i, row in ipairs(rows) do s = s .. row.id .. ',' .. row.note .. '\\n' end
return #s
"""
CONTROL = PLAIN.replace("s = s .. row.id", "rows[i] = row.id").replace("#s", "#table.concat(rows)")
MEASURE = CONTROL.replace("return #table.concat(rows)", "s = table.concat(rows) return collectgarbage('count')")


def case(lab, control):
    cluster = Cluster(lab, compute=1)
    with Connection(cluster.compute[0].listen) as connection:
        rows = {f"trip:{n}": '{"id":%d,"note":"%s"}' % (n, f"{n:08}" * 10) for n in range(FIELDS)}
        assert connection.call("HSET", "trips", *[word for row in rows.items() for word in row]) == FIELDS
        kib = connection.call("EVAL", MEASURE, 1, "trips")
        replies = [connection.call("EVAL", CONTROL if control else PLAIN, 1, "trips") for _ in range(10)]
    wanted = sum(len(str(n)) + 82 for n in range(FIELDS))
    wrong = [reply for reply in replies if reply != wanted and "longer than" not in str(reply)]
    return judge(
        not wrong, f"the data takes at most {kib} KiB of heap; {len(wrong)} of 10 runs failed: {(wrong or replies)[0]}"
    )


main(case)
