"""In a script, PUBLISH returns 0 although its message reaches a subscriber.

Right: 1. --control publishes from a transaction.
"""

from harness.checks import check, judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    address = Cluster(lab, compute=1).compute[0].any_key
    with Connection(address) as subscriber, Connection(address) as publisher:
        subscriber.call("SUBSCRIBE", "news")
        if control:
            (count,) = publisher.pipeline([("MULTI",), ("PUBLISH", "news", "x"), ("EXEC",)])[-1]
        else:
            count = publisher.call("EVAL", "return redis.call('PUBLISH', 'news', 'x')", 0)
        check(subscriber.read_some(1), "the message arrives")
    return judge(count == 1, f"PUBLISH returned {count}")


main(case)
