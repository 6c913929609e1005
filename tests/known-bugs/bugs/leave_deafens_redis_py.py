"""A planned leave ends a redis-py cluster client's subscription for good.

1. A `RedisCluster` client with default settings subscribes to a channel, and another client publishes ten times a second.
2. The compute node that the subscriber is connected to gets SIGTERM, as in any evening's shrink. Two others stay.
3. The subscriber goes on calling `get_message`, and ignores its errors, for 20 s after that node has exited.

Right: it hears messages again, or the manual lists this among the errors of a leave and gives a remedy.
With --control another node leaves. It needs redis-py.
"""

import re
import signal
import time
from pathlib import Path

import redis

import harness.script
from harness.checks import Crew, check, judge, now
from harness.cluster import Cluster
from harness.script import main


def case(lab, control):
    site = Cluster(lab, compute=3, mib=32, partitions=16)
    client, publisher = redis.RedisCluster(*site.compute[0].listen), redis.Redis(*site.start_gateway().listen)
    subscriber, heard, errors = client.pubsub(), [], []
    subscriber.subscribe("offers")
    leaver = next(it for it in site.compute if (it.listen[1] == subscriber.node.port) != control)

    def listen():
        try:
            message = subscriber.get_message(ignore_subscribe_messages=True, timeout=0.1)
            heard.extend([now()] * bool(message))
        except redis.RedisError as error:
            errors.append(f"{type(error).__name__}: {error}")
            time.sleep(0.1)

    with Crew() as crew:
        crew.repeat(listen)
        crew.repeat(lambda: (publisher.publish("offers", "trip"), client.get("key")), 0.1)
        time.sleep(2)
        check(heard, "the subscriber heard nothing before the leave")
        leaver.signal(signal.SIGTERM)
        leaver.process.wait(40)
        left = now()
        time.sleep(20)
    later = sum(at > left + 1 for at in heard)
    manual = (Path(harness.script.__file__).parents[3] / "docs/internals/connections.md").read_text()
    if re.search(r"(?m)^\| [^|]*redis-py[^|]*\|[^|]*subscri", manual):
        return "the manual lists it"
    return judge(later, f"after the leave it heard {later} of about 190 messages, and got {len(errors)} errors {errors[-1:]}")


main(case)
