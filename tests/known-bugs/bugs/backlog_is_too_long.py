"""A script like BullMQ's `removeOnComplete` cannot delete a backlog of 135,000 jobs.

Right: it can. --control: there are 125,000.
"""

import time

from harness.checks import Bug, check
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

ADD = "for id = ARGV[1], ARGV[1] + 499 do redis.call('HSET', '{q}' .. id, 'data', id) redis.call('ZADD', '{q}', id, id) end"
CLEAR = """
for _, id in ipairs(redis.call('ZREVRANGE', '{q}', 1000, -1)) do
  local job = '{q}' .. id
  redis.call('HGET', job, 'parent')
  redis.call('DEL', job, job .. ':a', job .. ':b', job .. ':c', job .. ':d', job .. ':e')
end
return redis.call('ZREMRANGEBYRANK', '{q}', 0, -1001)
"""


def case(lab, control):
    address = Cluster(lab, compute=2, mib=256, partitions=4).start_gateway().listen
    client, count = Connection(address, 300), 125_000 if control else 135_000
    for first in range(0, count, 500):
        check(client.call("EVAL", ADD, 1, "{q}", first) is None, "jobs are added")
    began = time.monotonic()
    reply = client.call("EVAL", CLEAR, 1, "{q}")
    seen = f"with {count} jobs, the script gave {reply!r} after {time.monotonic() - began:.0f} s"
    if reply != count - 1000:
        raise Bug(seen)
    return seen


main(case)
