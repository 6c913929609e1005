"""A program checks its server with `ping()` as it starts, and then runs a watched transaction. It uses redis-py in RESP3, with a
library name of its own and no maintenance notices. So it greets as coredis 6.9.0 does with its defaults.

Right: the transaction commits. --control: the library keeps its own name.
"""

import redis
from redis.maint_notifications import MaintNotificationsConfig

from harness.checks import Bug
from harness.cluster import Cluster
from harness.script import main


def case(lab, control):
    client = redis.Redis(
        *Cluster(lab, compute=1).compute[0].any_key,
        protocol=3,
        driver_info=redis.DriverInfo(name="redis-py" if control else "dispatch"),
        maint_notifications_config=MaintNotificationsConfig(enabled=False),
    )
    client.ping()

    def book(pipeline):
        pipeline.multi()
        pipeline.set("driver", "trip-1")

    try:
        return f"the transaction gave {client.transaction(book, 'driver')}"
    except redis.ResponseError as error:
        raise Bug(f"WATCH got: {error}") from None


main(case)
